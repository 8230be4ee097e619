package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.FeedPosition;
import org.jspecify.annotations.Nullable;

/**
 * Holds posts back until the log is known to have the whole own feed, which a restore or damage may
 * have cut short. Posting before that would fork the feed.
 */
final class OwnFeedGuard {
  /** With a link but no conclusive comparison, posts get their sequence numbers after this time. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 10_000;

  /** The time online for which posts wait for own messages that are known to exist elsewhere. */
  private static final int REPAIR_TIMEOUT_MILLIS = 300_000;

  private final Channel channel;
  private final NodeContext context;
  private final OwnFeed ownFeed;
  private boolean isCompared;
  private long knownLength;
  private @Nullable FeedPosition lastSaved;
  private long comparisonWaitMillis;
  private long repairWaitMillis;

  /** The time of the previous check, or -1 if there was no link then. */
  private long lastCheckMillis = -1;

  OwnFeedGuard(Channel channel, OwnFeed ownFeed) {
    this.channel = channel;
    this.context = channel.getContext();
    this.ownFeed = ownFeed;
  }

  /** Records that another member has held the own feed up to {@code sequence}. */
  void recordLength(long sequence) {
    knownLength = Math.max(knownLength, sequence);
  }

  /** Records a saved post, whose branch need not be the longest. */
  void recordSaved(FeedPosition position) {
    lastSaved = position;
    recordLength(position.sequence());
  }

  /** Requires a new comparison, after the log has lost messages. */
  void resetComparison() {
    isCompared = false;
    comparisonWaitMillis = 0;
  }

  /** Returns whether posts may be appended. Called at least once a second while online. */
  boolean checkFeed() {
    if (context.getLinks().isEmpty()) {
      lastCheckMillis = -1;
      comparisonWaitMillis = 0;
      return false;
    }
    long nowMillis = context.getTimeMillis();
    long elapsedMillis = lastCheckMillis < 0 ? 0 : nowMillis - lastCheckMillis;
    lastCheckMillis = nowMillis;
    comparisonWaitMillis += elapsedMillis;
    boolean isIncomplete =
        ownFeed.getLength() < knownLength
            || (lastSaved != null && !channel.getLog().contains(lastSaved));
    repairWaitMillis = isIncomplete ? repairWaitMillis + elapsedMillis : 0;
    isCompared =
        isCompared
            || channel.isCaughtUp()
            || channel.countPeers(peer -> peer.isCompared() && peer.isCaughtUp()) > 0
            || (channel.isSettled() && channel.getPeers().isEmpty())
            || comparisonWaitMillis > COMPARISON_TIMEOUT_MILLIS;
    return isCompared && (!isIncomplete || repairWaitMillis > REPAIR_TIMEOUT_MILLIS);
  }
}
