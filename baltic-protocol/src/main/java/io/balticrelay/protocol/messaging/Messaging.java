package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.budget.PageFetcher;
import io.balticrelay.protocol.budget.PageQuery;
import io.balticrelay.protocol.budget.PeerPage;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.reconciliation.RequestedComparison;
import io.balticrelay.protocol.replication.CopyProbe;
import io.balticrelay.protocol.replication.UnsavedPost;
import io.balticrelay.protocol.sync.Digest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The application's control of channels and posts. Use it on the protocol thread only. */
public interface Messaging {
  /**
   * Follows {@code channel}, whose history is then fetched. The caller persists the followed set
   * and repeats the calls after a restart.
   */
  void followChannel(ChannelId channel);

  /** Sets the policy for private channels. Call it before the first post or connection. */
  void setPrivacyPolicy(PrivacyPolicy policy);

  /** Returns false if {@link #followChannel} would exceed the limit on carried channels. */
  boolean canFollow(ChannelId channel);

  /** Stops following. The device keeps the log, and serves it. */
  void unfollowChannel(ChannelId channel);

  /**
   * Adds {@code post} to the outbox, unless its id is known already, and retries until it is saved.
   *
   * @param onStored runs when the post is durable on this device, or the write has failed
   * @return false if the store has refused the post
   * @throws IllegalStateException if {@code channel} is not followed
   */
  boolean postMessage(ChannelId channel, Post post, MessageStore.SyncCallback onStored);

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

  /** Returns the statements of {@code channel}. They spread only while the channel is carried. */
  StatementSet getStatements(ChannelId channel);

  /**
   * Returns the holders of an own post (empty until it is saved), or null if it is unknown. It may
   * block to open a log, unless a task of {@link #prepareHolders} calls it.
   *
   * @throws StoreException if a read fails
   */
  @Nullable List<MemberId> getHolders(ChannelId channel, long postId);

  /** Runs {@code task}, at once or later, when {@link #getHolders} need not wait for a log. */
  void prepareHolders(ChannelId channel, long postId, Runnable task);

  /** Returns the channels whose logs the next post reads, for the device's order across them. */
  List<ChannelId> getUnrecordedChannels();

  /** Returns a new map with the positive numbers of own posts that are not saved. */
  Map<ChannelId, Long> getUnsavedCounts();

  /**
   * Returns the open channels with own roster changes, grants or applied statements that fewer than
   * three other members have acknowledged. {@link #checkClosedLogs} has the closed ones.
   */
  List<ChannelId> getChannelsWithUnsavedStatements();

  /** Finds three holders for a statement of the authority that the caller has just added. */
  void saveAppliedStatement(ChannelId channel);

  /**
   * Signs the lengths of saved own feeds that still wait for a post to carry them, and finds three
   * holders for those signed since the last call. Without them, the loss of the store would release
   * saved posts.
   */
  void saveLengths();

  /** Starts a pruning by retention if one is due. Returns whether the connection may end. */
  boolean advancePruning();

  /** Returns whether only more time online keeps this device from releasing a lost own post. */
  boolean hasDueRelease();

  /** Closes the unfollowed channels that have nothing left to save, ahead of the next tick. */
  void closeUnfollowedChannels();

  /** Starts a new comparison with the peers, or returns null if {@code channel} is not open. */
  @Nullable RequestedComparison requestComparison(ChannelId channel);

  /**
   * Returns the closed logs that may have unsaved own posts which {@link #getUnsavedCounts} omits,
   * and starts to open them.
   */
  List<ChannelId> checkClosedLogs();

  /** Opens one of {@link #checkClosedLogs}, and runs {@code onChecked} even if that fails. */
  void checkClosedLog(ChannelId channel, Runnable onChecked);

  /**
   * Passes the unsaved own posts of {@code channel} to {@code consumer}, oldest first, until it
   * returns false. Of a closed or unreadable log it passes only the posts in the outbox.
   *
   * @param afterPostId the post after which to start, if it is still unsaved
   * @return false if {@code consumer} has returned false
   */
  boolean readUnsavedPosts(
      ChannelId channel, @Nullable Long afterPostId, Predicate<UnsavedPost> consumer);

  /** Returns the last {@code postCount} posts of {@code channel} in the outbox, oldest first. */
  List<UnsavedPost> getNewestPendingPosts(ChannelId channel, int postCount);

  /**
   * Returns -1 unless {@code author} has declared {@code dependency} lost. Otherwise it counts as
   * delivered once the author's feed in that channel is delivered through the returned sequence
   * number.
   */
  long findRelease(MemberId author, Dependency dependency);

  /** Returns the messages on any branch that a released {@code dependency} also stands for. */
  List<Dependency> findSurvivingHeads(MemberId author, Dependency dependency);

  /**
   * Sets the timestamp of the oldest history to fetch in a followed channel, or 0 for all. A lower
   * value extends the history, and a higher one deletes nothing. The caller persists it.
   */
  void setSince(ChannelId channel, long sinceMillis);

  /**
   * Stores and spreads the retention policy of a followed channel.
   *
   * @throws IllegalArgumentException unless the authority has signed it and it is the latest
   */
  void applyRetention(ChannelId channel, Statement policy);

  /**
   * Runs {@code onConfirmed} for each present peer of a followed channel, once that peer has
   * received the statements that this device has now. Returns false if there is no peer.
   */
  boolean confirmStatements(ChannelId channel, Runnable onConfirmed);

  /**
   * Reports that a reader waits for {@code dependency}. If peers have pruned that message, its feed
   * gets a floor. Repeated calls are cheap.
   */
  void requestFloor(MemberId author, Dependency dependency);

  ChannelStatus getChannelStatus(ChannelId channel);

  /**
   * Sets the fetch order of {@code channel}. The caller persists it and repeats the call after a
   * restart, before it connects.
   *
   * @throws IllegalStateException if {@code channel} is not followed
   */
  void setPriority(ChannelId channel, FetchPriority priority);

  /**
   * Limits the files of a followed channel, or removes the limit with 0. The device is then no
   * holder, and evicts once three other members have acknowledged its log. After that it never is a
   * holder of the channel again. The caller persists the value.
   */
  void setMaxBytes(ChannelId channel, long maxBytes);

  /**
   * Starts to hand over and evict all messages of a channel, as {@link #setMaxBytes} does. Returns
   * true once none is left. Does nothing while {@code channel} is followed.
   */
  boolean deleteMessages(ChannelId channel);

  /** Applies {@link PageFetcher#fetchPage} to a followed channel. */
  void fetchPage(ChannelId channel, PageQuery query, Consumer<@Nullable PeerPage> callback);

  /**
   * Until the process ends, pauses all channels, acknowledges nothing, and has three other members
   * acknowledge each log.
   */
  void startRetirement();

  boolean isRetiring();

  /**
   * Returns the logs that no linked member is known to hold in full or, after {@link
   * #startRetirement}, that fewer than three members have acknowledged.
   */
  List<ChannelId> listUnconfirmedLogs();

  /**
   * Like {@link #listUnconfirmedLogs()}, but a peer's copy counts once it answers {@code probe}.
   */
  List<ChannelId> listUnconfirmedLogs(CopyProbe probe);

  /** On a metered network, the device serves a backlog only to peers that have no other source. */
  void setMetered(boolean isMetered);

  /**
   * Returns the newest verified ranges that the log lacks because their predecessors have not
   * arrived. They may overlap each other and the log.
   */
  List<VerifiedRange> getPreview(ChannelId channel);

  /**
   * Erases the stored evidence that {@code channel} is behind. An operator does this when all
   * holders of the missing messages are lost.
   *
   * @throws IllegalStateException if {@code channel} is not followed
   */
  void forgetBacklog(ChannelId channel);

  /**
   * A channel's progress and tree.
   *
   * @param missingCount the messages that neighbors have announced and the log lacks
   * @param expiredOfferCount the feeds with an announced message that is missing and no longer
   *     awaited
   * @param confirmedAgeMillis the age of the last comparison, or -1 if none has finished since a
   *     start or resume
   */
  record ChannelStatus(
      long messageCount,
      long missingCount,
      int expiredOfferCount,
      SyncState syncState,
      long confirmedAgeMillis,
      List<MemberId> eagerPeers,
      List<MemberId> lazyPeers,
      boolean isLimited,
      boolean isHandingOver,
      int limitedPeerCount) {

    public boolean isCaughtUp() {
      return syncState == SyncState.CURRENT;
    }
  }

  /** Receives events on the protocol thread. The store delivers the messages themselves. */
  interface Listener {
    /** Reports that three other members have synced an own post and its predecessors. */
    default void onSaved(ChannelId channel, long postId, List<MemberId> holders) {}

    /** Reports a release by {@code author}: a new one, or a stored one on following the channel. */
    default void onReleased(ChannelId channel, MemberId author) {}

    /** Reports that a feed now starts above pruned or excluded messages, before any is appended. */
    default void onFloorAdded() {}

    /** Returns whether the application has had a message of {@code channel}, from any store. */
    default boolean wasChannelRead(ChannelId channel) {
      return false;
    }

    /** Returns whether the application follows {@code channel} with a limit, or on demand. */
    default boolean isChannelLimited(ChannelId channel) {
      return false;
    }

    default void onCaughtUpChanged(ChannelId channel, boolean isCaughtUp) {}

    /** Reports that {@link #getPreview} has gained a range. */
    default void onPreviewChanged(ChannelId channel) {}

    /** Reports the first failure of an attached digest. Later ones are only counted. */
    default void onDigestFailed(ChannelId channel, RuntimeException failure) {}
  }
}
