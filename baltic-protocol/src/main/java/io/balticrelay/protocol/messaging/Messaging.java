package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.sync.Digest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The application's control of channels and posts. Use it on the protocol thread only. */
public interface Messaging {
  /**
   * Follows {@code channel}, whose history is then fetched. The caller persists the followed set
   * and repeats the calls after a restart.
   */
  void followChannel(ChannelId channel);

  /** Returns false if {@link #followChannel} would exceed the limit on carried channels. */
  boolean canFollow(ChannelId channel);

  /** Stops following. The device stays a replica while others may depend on its copy. */
  void unfollowChannel(ChannelId channel);

  /**
   * Adds {@code post} to the outbox, unless its id is known already, and retries until it is saved.
   *
   * @param onStored runs when the post is durable on this device, or the write has failed
   * @throws IllegalStateException if {@code channel} is not followed
   */
  void postMessage(ChannelId channel, Post post, MessageStore.SyncCallback onStored);

  /**
   * Reconciles {@code digest} with the other followers of {@code channel} that have attached one,
   * until the channel is unfollowed. It replaces an earlier digest.
   *
   * @throws IllegalStateException if {@code channel} is not followed
   */
  void attachDigest(ChannelId channel, Digest digest);

  /**
   * Tells the neighbors that the state behind the attached digest has changed locally.
   *
   * @throws IllegalStateException if {@code channel} is not followed
   */
  void announceDigest(ChannelId channel);

  /** Returns the holders of an own post (empty until it is saved), or null if it is unknown. */
  @Nullable List<MemberId> getHolders(ChannelId channel, long postId);

  ChannelStatus getChannelStatus(ChannelId channel);

  /** Returns monotonic counters, by snake_case name, in a stable order. */
  Map<String, Long> getCounters();

  /**
   * A channel's progress and tree.
   *
   * @param missingCount the messages that neighbors have announced and the log lacks
   */
  record ChannelStatus(
      long messageCount,
      long missingCount,
      boolean isCaughtUp,
      List<MemberId> eagerPeers,
      List<MemberId> lazyPeers) {}

  /** Receives events on the protocol thread. The store delivers the messages themselves. */
  interface Listener {
    /** Reports that three other members have synced an own post and its predecessors. */
    default void onSaved(ChannelId channel, long postId, List<MemberId> holders) {}

    default void onCaughtUpChanged(ChannelId channel, boolean isCaughtUp) {}

    /** Reports the first failure of an attached digest. Later ones are only counted. */
    default void onDigestFailed(ChannelId channel, RuntimeException failure) {}
  }
}
