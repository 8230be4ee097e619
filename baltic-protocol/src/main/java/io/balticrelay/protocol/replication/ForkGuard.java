package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.link.ProcessClock;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.Counter;

/**
 * Delays posts until the log is known to have the whole own feed, which a restore or damage may
 * have truncated. Appending before that would fork the feed.
 *
 * <p>The {@link Watermark} is this device's own record, so posts wait for it without a timeout. A
 * peer's digest is unsigned, so it delays them only for a bounded time.
 */
final class ForkGuard {
  /** With a link but no conclusive comparison, posts get their sequence numbers after this time. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 10_000;

  /** The total time online for which unverified claims delay posts, since one last came true. */
  private static final int CLAIM_TIMEOUT_MILLIS = 40_000;

  /** The time within which a new neighbor advertises its archives. */
  private static final int ADVERTISEMENT_MILLIS = 500;

  private final Channel channel;
  private final NodeContext context;
  private final OwnFeed ownFeed;
  private final Watermark watermark;
  private final ArchiveClient archives;
  private boolean isCompared;
  private long comparisonWaitMillis;
  private long offeredSequence;

  /** The highest own sequence number that was on offer when a peer left. */
  private long departedSequence;

  private long claimWaitMillis;

  /** The total time with a link, over all connections. */
  private long onlineMillis;

  /** The time of the previous check, or -1 if there was no link then. */
  private long lastCheckMillis = -1;

  ForkGuard(Channel channel, OwnFeed ownFeed, Watermark watermark, ArchiveClient archives) {
    this.channel = channel;
    this.context = channel.getContext();
    this.ownFeed = ownFeed;
    this.watermark = watermark;
    this.archives = archives;
  }

  boolean isCompared() {
    return isCompared;
  }

  /** Keeps the current claim, which its peer had no time to prove. */
  void onPeerRemoved() {
    departedSequence = Math.max(departedSequence, offeredSequence);
  }

  void onOwnMessagesFetched() {
    claimWaitMillis = 0;
  }

  /** Requires a new comparison. */
  void onLogDamaged() {
    isCompared = false;
    comparisonWaitMillis = 0;
    claimWaitMillis = 0;
    checkWatermark();
  }

  /**
   * Returns whether posts may be appended. Called in each tick while posts wait.
   *
   * @param missingSequence the highest own sequence number that a peer offers and the log lacks
   */
  boolean checkFeed(long missingSequence) {
    offeredSequence = missingSequence;
    checkWatermark();
    if (context.getLinks().isEmpty()) {
      lastCheckMillis = -1;
      comparisonWaitMillis = 0;
      return false;
    }
    long nowMillis = context.getRunningMillis();
    long elapsedMillis =
        lastCheckMillis < 0 ? 0 : Math.min(nowMillis - lastCheckMillis, ProcessClock.TICK_MILLIS);
    lastCheckMillis = nowMillis;
    boolean isClaimed = offeredSequence > 0 || departedSequence > ownFeed.getLength();
    comparisonWaitMillis += elapsedMillis;
    onlineMillis += elapsedMillis;
    claimWaitMillis += isClaimed ? elapsedMillis : 0;
    isCompared =
        isCompared || isComparisonConclusive() || comparisonWaitMillis > COMPARISON_TIMEOUT_MILLIS;
    return isCompared
        && !channel.isOwnFeedIncomplete()
        && (!isClaimed || claimWaitMillis > CLAIM_TIMEOUT_MILLIS);
  }

  /**
   * Returns whether peers may be about to supply own messages, as of the last {@link #checkFeed}.
   * It is false after the timeouts, and once every carrier in reach is compared and offers none.
   */
  boolean isRecovering() {
    boolean hasUncomparedCarrier =
        !channel.isSettled()
            || channel.countPeers(peer -> !peer.isCompared()) > 0
            || archives.hasUncomparedArchive();
    return (!isCompared && hasUncomparedCarrier && onlineMillis <= COMPARISON_TIMEOUT_MILLIS)
        || (offeredSequence > 0 && claimWaitMillis <= CLAIM_TIMEOUT_MILLIS);
  }

  boolean isComparisonConclusive() {
    return !archives.hasUncomparedArchive()
        && (channel.isCaughtUp()
            || channel.countPeers(peer -> peer.isCompared() && peer.isCaughtUp() && peer.isHolder())
                > 0
            || (channel.isSettled()
                && channel.countPeers() == 0
                && comparisonWaitMillis >= ADVERTISEMENT_MILLIS));
  }

  boolean isBelowWatermark() {
    FeedPosition position = watermark.getPosition();
    return ownFeed.getLength() < watermark.getLength()
        || (position != null && !ownFeed.isStoredOrPruned(position));
  }

  private void checkWatermark() {
    boolean isIncomplete = isBelowWatermark();
    if (isIncomplete && !channel.isOwnFeedIncomplete()) {
      context.incrementCounter(Counter.OWN_FEED_LOSSES);
      watermark.flush();
    }
    channel.setOwnFeedIncomplete(isIncomplete);
  }
}
