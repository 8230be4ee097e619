package io.balticrelay.transport.recovery;

/**
 * Separates congestion from the random loss of a radio link, which BBR would leave half empty.
 * Random loss is as frequent without a queue as with one, and is ignored up to a token bucket's
 * rate. Beyond that rate, loss without a queue is a policer's, unless it persists at lower rates.
 */
final class LossMonitor {
  private static final double TOLERATED_LOSS = 0.08;
  private static final double TOLERATED_QUEUE_LOSS = 0.005;
  private static final int BURST_LOSS_COUNT = 7;
  private static final double MAX_BACKGROUND_LOSS = 0.3;

  /** Up to this many loss events without a queue may be bursts that overflowed an empty one. */
  private static final int ACCIDENTAL_EVENT_COUNT = 2;

  private static final int MIN_SAMPLE_PACKETS = 24;
  private static final int MAX_SAMPLE_PACKETS = 400;
  private static final int SAMPLE_LOSS_COUNT = 3;

  /** Recent packets and loss events. The losses that one acknowledgement shows are one event. */
  private static final class EventRate {
    private static final int MAX_EVENT_COUNT = 16;
    private static final int MAX_PACKET_COUNT = 8000;

    double eventCount;
    double packetCount = MIN_SAMPLE_PACKETS;

    void addPackets(int count) {
      packetCount += count;
      if (eventCount > MAX_EVENT_COUNT || packetCount > MAX_PACKET_COUNT) {
        eventCount /= 2;
        packetCount /= 2;
      }
    }
  }

  private final EventRate withQueue = new EventRate();
  private final EventRate withoutQueue = new EventRate();
  private int eventLossCount;
  private double deepQueueTokens = SAMPLE_LOSS_COUNT;
  private double tokens = BURST_LOSS_COUNT;

  // The loss rates of the last samples of packets that met no queue.
  private final double[] recentLosses = new double[4];
  private final long[] recentRates = new long[recentLosses.length];
  private int sampleIndex;
  private int samplePacketCount;
  private int sampleLostCount;
  private double backgroundLoss;

  double getBackgroundLoss() {
    return backgroundLoss;
  }

  boolean isLossRandom() {
    if (backgroundLoss >= TOLERATED_LOSS) {
      return true;
    }
    double eventCount = withoutQueue.eventCount - ACCIDENTAL_EVENT_COUNT;
    return eventCount > 0
        && 2 * eventCount * withQueue.packetCount
            >= withQueue.eventCount * withoutQueue.packetCount;
  }

  void onDelivered(int packetCount, boolean hasQueue) {
    double rate = Math.max(TOLERATED_LOSS, 1.5 * backgroundLoss / (1 - backgroundLoss));
    tokens = Math.min(BURST_LOSS_COUNT + MIN_SAMPLE_PACKETS * rate, tokens + rate * packetCount);
    (hasQueue ? withQueue : withoutQueue).addPackets(packetCount);
    samplePacketCount += hasQueue ? 0 : packetCount;
    eventLossCount = 0;
    deepQueueTokens =
        Math.min(SAMPLE_LOSS_COUNT, deepQueueTokens + TOLERATED_QUEUE_LOSS * packetCount);
  }

  /** Records a loss, and returns whether it shows congestion. */
  boolean onLost(boolean hasQueue, boolean isQueueDeep) {
    if (++eventLossCount == 1) {
      (hasQueue ? withQueue : withoutQueue).eventCount++;
    } else if (eventLossCount == SAMPLE_LOSS_COUNT && !hasQueue) {
      withoutQueue.eventCount--; // A burst has overflowed a short queue.
    }
    samplePacketCount += hasQueue ? 0 : 1;
    sampleLostCount += hasQueue ? 0 : 1;
    if (isQueueDeep && deepQueueTokens >= 1) {
      deepQueueTokens--;
      return false;
    }
    boolean isTolerated = tokens >= 1 && (!hasQueue || isLossRandom());
    tokens -= isTolerated ? 1 : 0;
    return !isTolerated;
  }

  void onSpuriousLoss() {
    sampleLostCount = Math.max(0, sampleLostCount - 1);
  }

  /** Returns true if the loss that passed for a policer's has turned out to be random. */
  boolean endRound(long rate) {
    if (samplePacketCount
        < (sampleLostCount < SAMPLE_LOSS_COUNT ? MAX_SAMPLE_PACKETS : MIN_SAMPLE_PACKETS)) {
      return false;
    }
    double loss = (double) sampleLostCount / samplePacketCount;
    sampleIndex = (sampleIndex + 1) % recentLosses.length;
    recentLosses[sampleIndex] = loss > 1.5 * MAX_BACKGROUND_LOSS ? 0 : loss;
    // The flows behind one policer also lose steadily, but not after they have all slowed down.
    boolean hasSlowedDown = rate < recentRates[sampleIndex] * 0.6;
    recentRates[sampleIndex] = rate;
    samplePacketCount = 0;
    sampleLostCount = 0;
    // The samples are small, so their minimum alone would be far too low.
    double sum = 0;
    double limit = MAX_BACKGROUND_LOSS;
    for (double recent : recentLosses) {
      sum += recent;
      limit = Math.min(limit, 2 * recent);
    }
    boolean wasTolerated = backgroundLoss < TOLERATED_LOSS;
    backgroundLoss = Math.min(limit, sum / recentLosses.length);
    if (wasTolerated && !hasSlowedDown && backgroundLoss >= TOLERATED_LOSS) {
      backgroundLoss = 0;
    }
    return wasTolerated && backgroundLoss >= TOLERATED_LOSS;
  }
}
