package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;

/**
 * Makes all sources of one receiver together about as aggressive as one TCP flow, while a standing
 * queue drops packets. Without it, BBR leaves a download behind a short or managed queue a tenth of
 * the link. Each source keeps a copy of the total window, with additive increase and multiplicative
 * decrease, and uses its part (compare RFC 6356). The limit ends once the queue stays empty.
 */
final class FairShareLimit {
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;
  private static final double TOTAL_DECREASE = 0.15;
  private static final double MAX_DECREASE = 0.3;
  private static final double ROUND_INCREASE_BYTES = 0.3 * Packet.MAX_BYTES;
  private static final double RELEASE_GAIN = 1.03;
  private static final long QUEUE_MEMORY_MICROS = 200_000;

  /** The time that TCP gets to refill the queue after its own decrease. */
  private static final long RELEASE_MICROS = 2_000_000;

  /** A loss this many packets after the last one is more likely a radio's than a shared queue's. */
  private static final int ISOLATED_LOSS_DISTANCE = 200;

  /** Additive increase needs many seconds to undo a needless decrease of such a window. */
  private static final int LARGE_WINDOW_BYTES = 100_000;

  private long lostNumber = Long.MIN_VALUE / 2;
  private double totalBytes = NO_LIMIT;
  private long decreaseMicros = Long.MIN_VALUE;
  private long queueSeenMicros = Long.MIN_VALUE / 2;

  boolean isActive() {
    return totalBytes != NO_LIMIT;
  }

  long getWindowBytes(int sourceCount) {
    return (long) (totalBytes / sourceCount);
  }

  /** Reacts, once in a round trip, to a loss at a window of {@code windowBytes}. */
  void onCongestion(SentPacket packet, long windowBytes, int sourceCount, long nowMicros) {
    boolean isIsolated = packet.number - lostNumber > ISOLATED_LOSS_DISTANCE;
    lostNumber = packet.number;
    // Only a flow that fills the queue by itself can count on further losses to show a competitor.
    boolean canWait = !packet.isApplicationLimited && windowBytes >= LARGE_WINDOW_BYTES;
    if (isIsolated && canWait && !isActive()) {
      return;
    }
    if (nowMicros - queueSeenMicros < QUEUE_MEMORY_MICROS && packet.sentMicros > decreaseMicros) {
      decreaseMicros = nowMicros;
      double factor = 1 - Math.min(MAX_DECREASE, TOTAL_DECREASE * sourceCount);
      double floorBytes = 2.0 * Packet.MAX_BYTES;
      totalBytes =
          Math.min(totalBytes, sourceCount * Math.max(floorBytes, factor * (double) windowBytes));
    }
  }

  void endRound(boolean hasQueue, boolean isWindowLimited, int sourceCount, long nowMicros) {
    queueSeenMicros = hasQueue ? nowMicros : queueSeenMicros;
    long emptyMicros = nowMicros - queueSeenMicros;
    if (isWindowLimited) {
      totalBytes =
          emptyMicros > RELEASE_MICROS
              ? totalBytes * RELEASE_GAIN
              : totalBytes + ROUND_INCREASE_BYTES / sourceCount;
    } else if (emptyMicros > 2 * RELEASE_MICROS) {
      removeLimit();
    }
  }

  /** TCP does not fill a link with random loss, so an empty queue there means an idle link. */
  void onRandomLoss(long nowMicros) {
    if (nowMicros - queueSeenMicros > QUEUE_MEMORY_MICROS) {
      removeLimit();
    }
  }

  void removeLimit() {
    totalBytes = NO_LIMIT;
  }
}
