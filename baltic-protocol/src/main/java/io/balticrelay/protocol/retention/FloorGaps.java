package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StateStore;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Decides which pruned floors readers are told of. A pruned message is at least a day old, so a
 * recent gap covers further feeds too, and so does a recent first opening of a channel of which no
 * reader can have a cursor. A cache skips messages of any age, so each of its polls that adds
 * floors adds a gap.
 */
final class FloorGaps {
  private static final String OPENED_KEY = "opened";

  private static final long COVER_MILLIS = RetentionPolicy.DAY_MILLIS / 2;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final RetentionProof proof;

  /** The value of {@link StoreUpgrade#timeMillis}. */
  private final long upgradeMillis;

  /** The wall time of the last gap or of the first opening, or -1. */
  private long lastGapMillis = -1;

  /** The offset of that gap, or -1 once its poll has ended. */
  private long lastGapOffset = -1;

  /** The log's end, if only floors follow the last gap within a known feed, or else -1. */
  private long innerGapPosition = -1;

  FloorGaps(Channel channel, RetentionProof proof) {
    this.proof = proof;
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    StateStore state = context.getStore().getChannelState(channel.getId());
    StoreUpgrade upgrade =
        StoreUpgrade.loadUpgrade(
            context.getStore(), List.of(channel.getId()), context.getWallTimeMillis());
    upgradeMillis = upgrade.timeMillis();
    boolean isUpgrade = upgrade.followedChannels().contains(channel.getId());
    if (channel.getRole() == Channel.Role.FOLLOWER
        && log.getAppendPosition() == 0
        && state.readValue(OPENED_KEY) == null) {
      boolean mayHaveReaders = isUpgrade || context.wasChannelRead(channel.getId());
      lastGapMillis = mayHaveReaders ? -1 : context.getWallTimeMillis();
      context.tryStoreOperation(() -> state.writeValue(OPENED_KEY, new byte[1]));
    }
  }

  /** Forgets the last gap, which the log may have lost. */
  void reset() {
    lastGapMillis = -1;
    lastGapOffset = -1;
  }

  /** Readers may now pass the last gap, before the next skipped message is even posted. */
  void onPollEnded() {
    lastGapOffset = -1;
  }

  /** Returns whether peers may have pruned messages that the log lacks, and no gap covers them. */
  boolean mayNeedGap() {
    MessageHeader newest = log.getNewestHeader();
    return (channel.isCache() || !isRecent(lastGapMillis))
        && (newest == null || !isRecent(newest.clock()));
  }

  private boolean isRecent(long wallTimeMillis) {
    return wallTimeMillis >= 0
        && Math.abs(context.getWallTimeMillis() - wallTimeMillis) < COVER_MILLIS;
  }

  /**
   * Runs {@code writer}, which adds {@code floor} with the two gap arguments of {@link
   * ChannelLog#addFloor}.
   *
   * @param isFeedEnd whether no peer is known to have a successor of the floor
   */
  void addFloor(FeedFloor floor, boolean isFeedEnd, BiConsumer<Boolean, Boolean> writer) {
    MemberId author = floor.credential().getMemberId();
    boolean isKnownFeed = log.countBranches(author) > 0;
    boolean followsMessage = log.hasHeldMessages(author);
    // A feed that has only lower floors is as new to readers as an unknown one.
    boolean isWithinFeed = followsMessage || floor.sequence() <= channel.getFeedEnd(author);
    boolean isInner = isWithinFeed && !isFeedEnd;
    boolean isRecent =
        channel.isCache() ? log.getLastOffset() == lastGapOffset : isRecent(lastGapMillis);
    boolean followsInnerGap = isRecent && innerGapPosition == log.getAppendPosition();
    boolean isUnread =
        floor.isPruned() && isUnread(floor) && (isKnownFeed || !precedesUpgradedLog(floor));
    boolean isGap = isUnread && !(isInner ? followsInnerGap : isRecent);
    long previousOffset = log.getLastOffset();
    writer.accept(isGap, isUnread && isWithinFeed && isFeedEnd);
    boolean isAdded = log.getLastOffset() > previousOffset;
    lastGapMillis = isAdded ? context.getWallTimeMillis() : lastGapMillis;
    lastGapOffset = isAdded ? log.getLastOffset() : lastGapOffset;
    // A reader from the start skips a gap that follows no message, so that covers no other feed.
    innerGapPosition =
        followsInnerGap || (isAdded && isInner && followsMessage) ? log.getAppendPosition() : -1;
  }

  /**
   * Returns whether retention had ended {@code floor} before an earlier release began the log. That
   * release stored no floor of a feed without messages.
   */
  private boolean precedesUpgradedLog(FeedFloor floor) {
    long firstClock = upgradeMillis == 0 ? 0 : log.getFirstClock();
    return firstClock <= upgradeMillis && proof.hadEnded(floor, firstClock);
  }

  /**
   * Below a known floor, readers have had the messages or have been told, unless none followed it.
   */
  private boolean isUnread(FeedFloor floor) {
    MemberId author = floor.credential().getMemberId();
    FeedFloor known = channel.findHighestFloor(author);
    return known == null
        || floor.sequence() > known.sequence()
        || (floor.sequence() == known.sequence() && !floor.hash().equals(known.hash()))
        || !known.coversTimes(floor.clock(), floor.timestampMillis())
        || channel.getFeedLength(author) <= known.sequence();
  }
}
