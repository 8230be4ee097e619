package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;

/**
 * Holds posts back until the log is known to have the whole own feed, which a restore or damage may
 * have cut short. Posting before that would fork the feed.
 */
final class OwnFeedGuard {
  /** With a link but no conclusive comparison, posts get their sequence numbers after this time. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 10_000;

  /**
   * The time online for which posts wait for own messages that only a peer's digest has shown. A
   * digest is unsigned, so it must not block the author for ever.
   */
  private static final int FETCH_TIMEOUT_MILLIS = 300_000;

  private final Channel channel;
  private final NodeContext context;
  private final OwnFeed ownFeed;
  private final OwnFeedWatermark watermark;
  private boolean isCompared;
  private long announcedLength;
  private long comparisonWaitMillis;
  private long fetchWaitMillis;

  /** The time of the previous check, or -1 if there was no link then. */
  private long lastCheckMillis = -1;

  OwnFeedGuard(Channel channel, OwnFeed ownFeed, OwnFeedWatermark watermark) {
    this.watermark = watermark;
    this.channel = channel;
    this.context = channel.getContext();
    this.ownFeed = ownFeed;
  }

  /** Records that a peer has announced the own feed up to {@code sequence}. */
  void recordAnnouncement(long sequence) {
    announcedLength = Math.max(announcedLength, sequence);
  }

  /** Requires a new comparison, after the log has lost messages. */
  void resetComparison() {
    isCompared = false;
    comparisonWaitMillis = 0;
    watermark.checkLog();
  }

  /** Returns whether posts may be appended. Called at least once a second while online. */
  boolean checkFeed() {
    boolean isUndamaged = watermark.checkLog();
    if (context.getLinks().isEmpty()) {
      lastCheckMillis = -1;
      comparisonWaitMillis = 0;
      return false;
    }
    long nowMillis = context.getTimeMillis();
    long elapsedMillis = lastCheckMillis < 0 ? 0 : nowMillis - lastCheckMillis;
    lastCheckMillis = nowMillis;
    comparisonWaitMillis += elapsedMillis;
    boolean isFetched = ownFeed.getLength() >= announcedLength;
    fetchWaitMillis = isFetched ? 0 : fetchWaitMillis + elapsedMillis;
    isCompared =
        isCompared
            || channel.isCaughtUp()
            || channel.countPeers(peer -> peer.isCompared() && peer.isCaughtUp()) > 0
            || (channel.isSettled() && channel.countPeers() == 0)
            || comparisonWaitMillis > COMPARISON_TIMEOUT_MILLIS;
    return isCompared && isUndamaged && (isFetched || fetchWaitMillis > FETCH_TIMEOUT_MILLIS);
  }
}
