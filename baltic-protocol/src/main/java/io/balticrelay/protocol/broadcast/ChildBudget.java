package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.wire.Lane;

/**
 * Limits a device's eager children across all channels. A device is not told its link speed, so the
 * limit grows while it is in use and halves when most links queue at once, which points at the
 * device's own access link and not at one slow neighbor.
 */
public final class ChildBudget {
  private static final int INITIAL_LAPTOP_LIMIT = 48;
  private static final int INITIAL_PHONE_LIMIT = 12;
  private static final int MAX_GROWTH_FACTOR = 5;
  private static final int CONGESTED_DELAY_MILLIS = 300;
  private static final int CONGESTED_QUEUE_BYTES = 96 * 1024;
  private static final int CONGESTION_MEMORY_MILLIS = 15_000;

  private final NodeContext context;
  private final int maxLimit;
  private int limit;
  private int childCount;
  private long congestedUntilMillis;

  public ChildBudget(NodeContext context) {
    this.context = context;
    this.limit = context.isLaptop() ? INITIAL_LAPTOP_LIMIT : INITIAL_PHONE_LIMIT;
    this.maxLimit = limit * MAX_GROWTH_FACTOR;
  }

  /** Adjusts the limit. Called once a second. */
  public void updateLimit() {
    int queueingLinkCount = 0;
    for (Link link : context.getLinks()) {
      if (link.getQueueingDelayMillis() > CONGESTED_DELAY_MILLIS
          || link.getNeighbor().getQueuedBytes(Lane.LIVE) > CONGESTED_QUEUE_BYTES) {
        queueingLinkCount++;
      }
    }
    if (queueingLinkCount > 1 && 2 * queueingLinkCount > context.getLinks().size()) {
      congestedUntilMillis = context.getTimeMillis() + CONGESTION_MEMORY_MILLIS;
      limit = Math.max(1, Math.min(limit, childCount) / 2);
    } else if (limit < maxLimit / MAX_GROWTH_FACTOR || childCount >= limit) {
      limit = Math.min(maxLimit, limit + 1 + limit / 8);
    }
  }

  public int getLimit() {
    return limit;
  }

  public int getChildCount() {
    return childCount;
  }

  boolean isCongested() {
    return context.getTimeMillis() < congestedUntilMillis;
  }

  boolean isExceeded() {
    return childCount > limit;
  }

  boolean tryAcquireSlot() {
    if (childCount >= limit) {
      return false;
    }
    childCount++;
    return true;
  }

  void releaseSlot() {
    childCount--;
  }
}
