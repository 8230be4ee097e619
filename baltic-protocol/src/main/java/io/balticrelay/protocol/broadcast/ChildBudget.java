package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.NodeContext;

/**
 * Limits a device's eager children across all channels. The limit grows while it is in use, and
 * halves each second in which the access link is overloaded.
 */
public final class ChildBudget {
  private static final int INITIAL_LAPTOP_LIMIT = 48;
  private static final int INITIAL_PHONE_LIMIT = 12;
  private static final int MAX_GROWTH_FACTOR = 5;

  private final NodeContext context;
  private final int initialLimit;
  private int limit;
  private int childCount;

  public ChildBudget(NodeContext context) {
    this.context = context;
    this.initialLimit = context.isLaptop() ? INITIAL_LAPTOP_LIMIT : INITIAL_PHONE_LIMIT;
    this.limit = initialLimit;
  }

  /** Adjusts the limit. Called once a second. */
  public void updateLimit() {
    context.raiseCounter(Counter.MAX_EAGER_CHILDREN, childCount);
    context.raiseCounter(Counter.MAX_CHILDREN_OVER_BUDGET, childCount - limit);
    if (context.getAccessLink().isOverloaded()) {
      limit = Math.max(1, Math.min(limit, childCount) / 2);
    } else if (limit < initialLimit || childCount >= limit) {
      limit = Math.min(initialLimit * MAX_GROWTH_FACTOR, limit + 1 + limit / 8);
    }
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
