package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.Cursor;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.firewall.Placement;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.PayloadKind;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a shard asks of one device of its child process. Channels are workload indexes. */
public sealed interface Command {
  /**
   * Starts the device's node.
   *
   * @param isConnected false if the application has disconnected
   * @param isSilent whether the device's network has vanished
   * @param sharesThreads whether the node runs on the process's shared threads
   * @param blocked the addresses beyond a partition, or null without one
   * @param vanished the addresses of the silent public devices
   * @param priorityChannel the channel on the screen, or -1
   * @param deviceStreamCursor null if the application does not read the device stream
   * @param unsavedPosts the earlier posts whose {@code saved} the client has not seen
   */
  record Start(
      Path dataDirectory,
      InetSocketAddress listenAddress,
      Placement placement,
      int mtuBytes,
      NatType natType,
      LocalNetwork network,
      List<InetSocketAddress> contacts,
      AccessLink link,
      PayloadKind payloadKind,
      boolean isConnected,
      boolean isSilent,
      boolean sharesThreads,
      @Nullable AddressSet blocked,
      AddressSet vanished,
      List<Follow> channels,
      int priorityChannel,
      @Nullable Cursor deviceStreamCursor,
      List<Post> unsavedPosts)
      implements Command {}

  /** Posts the seeded payload of {@code postId}. */
  record Post(int channel, long postId, int size) implements Command {}

  /** Puts the seeded content of {@code postId}, whose post follows. */
  record Put(int channel, long postId, int size) implements Command {}

  /** Gets an attachment. {@code reference} is empty if no earlier process has read its post. */
  record Open(long postId, int size, String reference) implements Command {}

  /** Waits until an attachment that an earlier process has put is saved. */
  record AwaitAttachment(long postId, String reference) implements Command {}

  /** Follows a channel and reads it after {@code afterOffset}. */
  record Follow(int channel, String name, long afterOffset) implements Command {}

  /** Gives a channel the high fetch priority, and the others the normal one. */
  record SetPriority(int channel) implements Command {}

  /** Stops following a channel. */
  record Unfollow(int channel) implements Command {}

  /** Changes the access link. */
  record SetLink(AccessLink link) implements Command {}

  /** Starts a partition, or with null ends it. */
  record SetPartition(@Nullable AddressSet blocked) implements Command {}

  /** Replaces the addresses of the silent public devices. */
  record SetVanished(AddressSet vanished) implements Command {}

  /** The commands without arguments. The last three replace signals in a shared process. */
  enum Action implements Command {
    DISCONNECT,
    DROP_NETWORK,
    GO_ONLINE,
    REBIND,
    SUSPEND,
    WAKE,
    REPORT_FIRST_STATUS,
    PAUSE,
    RESUME,
    ABORT
  }
}
