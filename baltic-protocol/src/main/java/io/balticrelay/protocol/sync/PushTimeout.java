package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.AccessLinkMonitor;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayDeque;

/**
 * How long an announced message may take to arrive by push before it is requested. Large messages
 * and loaded trees need longer, so the timeout grows whenever a push shows that a request was
 * early, and shrinks again while pushes arrive in time.
 */
final class PushTimeout {
  private static final int MIN_MILLIS = 250;
  private static final int MAX_MILLIS = 4_000;
  private static final double GROWTH_FACTOR = 1.5;
  private static final double DECAY_FACTOR = 0.98;

  /** On a congested access link, an early request would only add a second copy to the queue. */
  private static final int CONGESTED_MILLIS = 3_000;

  /** Each member on the way sends a message to all its children before the last one has it. */
  private static final int TREE_BYTES_PER_MILLI = 20;

  private static final int MAX_REMEMBERED_COUNT = 32;

  private final AccessLinkMonitor accessLink;
  private final ArrayDeque<FeedPosition> repairedPositions = new ArrayDeque<>(0);
  private double timeoutMillis = MIN_MILLIS;

  PushTimeout(AccessLinkMonitor accessLink) {
    this.accessLink = accessLink;
  }

  /** Returns the timeout in a channel whose messages have {@code meanPayloadBytes}. */
  int getMillis(long meanPayloadBytes) {
    int millis = (int) Math.max(timeoutMillis, (double) meanPayloadBytes / TREE_BYTES_PER_MILLI);
    return accessLink.wasCongestedWithin(CONGESTED_MILLIS)
        ? Math.max(millis, CONGESTED_MILLIS)
        : millis;
  }

  /** Records that the message at {@code position} has been requested. */
  void recordRequest(FeedPosition position) {
    if (repairedPositions.size() == MAX_REMEMBERED_COUNT) {
      repairedPositions.removeFirst();
    }
    repairedPositions.add(position);
  }

  void recordPush(FeedPosition position) {
    timeoutMillis =
        !repairedPositions.isEmpty() && repairedPositions.remove(position)
            ? Math.min(MAX_MILLIS, timeoutMillis * GROWTH_FACTOR)
            : Math.max(MIN_MILLIS, timeoutMillis * DECAY_FACTOR);
  }
}
