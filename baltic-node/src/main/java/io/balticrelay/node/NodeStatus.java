package io.balticrelay.node;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.overlay.NatType;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a node.
 *
 * @param addresses the addresses of the local UDP socket
 * @param contacts the configured and learned contacts
 * @param links the active view
 * @param channels the progress of each followed channel, by name
 * @param counters monotonic since the node started, by snake_case name
 * @param isRevoked whether the node knows that the authority has revoked this device
 * @param duplicateIdentityReporter a peer that has recently seen this identity in two processes
 * @param networkProblems what is known to impair the connections; {@code docs/networks.md} lists
 *     the causes
 * @param unfollowedUnsavedCounts the positive numbers of unsaved own posts in the channels that are
 *     no longer followed
 * @param uncountedChannels the channels whose logs are yet to be opened or have unreadable own
 *     posts, so that their numbers of unsaved own posts may be too low
 * @param isRetiring whether {@link BalticNode#startRetirement} has been called
 * @param unconfirmedChannels the channels, followed or not, of which this device may have the only
 *     copy; while it is retiring, those that fewer than three other members have acknowledged
 */
public record NodeStatus(
    MemberId id,
    DeviceClass deviceClass,
    Membership.State state,
    NatType natType,
    List<InetSocketAddress> addresses,
    List<InetSocketAddress> contacts,
    List<Membership.LinkStatus> links,
    int pendingHandshakeCount,
    Map<String, ChannelProgress> channels,
    Map<String, Long> counters,
    StorageStatus storage,
    boolean isMetered,
    boolean isRevoked,
    @Nullable MemberId duplicateIdentityReporter,
    List<NetworkProblem> networkProblems,
    Map<ChannelId, Long> unfollowedUnsavedCounts,
    List<ChannelId> uncountedChannels,
    boolean isRetiring,
    List<ChannelId> unconfirmedChannels,
    Traffic traffic) {

  /**
   * The IP bytes since the node started, and those of them while it was metered. The headers of TCP
   * are estimated.
   */
  public record Traffic(
      long receivedBytes, long sentBytes, long meteredReceivedBytes, long meteredSentBytes) {
    public static final Traffic NONE = new Traffic(0, 0, 0, 0);
  }
}
