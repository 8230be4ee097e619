package io.balticrelay.transport.recovery;

/**
 * Separates the loss of a policer or a full queue from random loss. Random loss does not fall when
 * the sender slows down, so a rate that persists through the last samples is taken as the
 * background.
 */
final class LossMonitor {
  private static final int MIN_SAMPLE_PACKETS = 24;
  private static final double TOLERATED_LOSS = 0.08;
  private static final long SUSPENSION_MICROS = 5_000_000;
  private static final int TOLERATED_PACKETS = 3;
  private static final double MAX_BACKGROUND_LOSS = 0.3;

  /** A short outage loses a whole sample, and must not leave a rate near zero. */
  private static final double MIN_FIRST_FACTOR = 0.35;

  private final double[] recentLosses = new double[4];
  private int sampleCount;
  private double backgroundLoss;
  private long suspensionEndMicros;

  /** How many losses of the last congested sample must prove spurious to refute it. */
  private int refutingCount;

  /** Whether the last sample lost too much to pass for background. */
  private boolean hadSevereLoss;

  private long ignoredUntilMicros = Long.MIN_VALUE;
  private long startMicros;
  private long deliveredBytes;
  private int deliveredCount;
  private int lostCount;

  void onDelivered(SentPacket packet, long nowMicros) {
    if (packet.sentMicros < ignoredUntilMicros) {
      startMicros = nowMicros;
    } else {
      deliveredCount++;
      deliveredBytes += packet.byteCount;
    }
  }

  void onLost(SentPacket packet) {
    lostCount += packet.sentMicros < ignoredUntilMicros ? 0 : 1;
  }

  double getBackgroundLoss() {
    return backgroundLoss;
  }

  /** Takes no loss for random for a while, because sending more has not delivered more. */
  void suspendBackground(long nowMicros) {
    suspensionEndMicros = nowMicros + SUSPENSION_MICROS;
  }

  /** Returns true if the last report of congestion was due to reordering. */
  boolean onSpuriousLoss() {
    lostCount = Math.max(0, lostCount - 1);
    return refutingCount > 0 && --refutingCount == 0;
  }

  /** Discards the current sample, and the fate of all packets that have been sent. */
  void ignoreSentPackets(long nowMicros) {
    ignoredUntilMicros = nowMicros;
    startSample(nowMicros);
  }

  /**
   * Ends the sample if it is large enough.
   *
   * @return the bytes per second that the path sustains, or 0 if the loss shows no congestion
   */
  long evaluateSample(long bandwidth, long nowMicros) {
    int packetCount = deliveredCount + lostCount;
    if (packetCount < MIN_SAMPLE_PACKETS) {
      return 0;
    }
    double background = backgroundLoss;
    double loss = (double) lostCount / packetCount;
    double minFactor = hadSevereLoss ? 0 : MIN_FIRST_FACTOR;
    hadSevereLoss = loss > 1.5 * MAX_BACKGROUND_LOSS;
    recentLosses[sampleCount++ & (recentLosses.length - 1)] =
        hadSevereLoss || nowMicros < suspensionEndMicros ? 0 : loss;
    updateBackgroundLoss();
    if (lostCount < (TOLERATED_LOSS + 1.25 * background) * packetCount + TOLERATED_PACKETS) {
      startSample(nowMicros);
      refutingCount = 0;
      return 0;
    }
    // The average is too low if the sender paused, and the product if it sent above bandwidth.
    double averageRate =
        1e6 * (double) deliveredBytes / (double) Math.max(1, nowMicros - startMicros);
    refutingCount = Math.min(lostCount, LossDetector.MAX_REMEMBERED_LOSS_COUNT) / 2;
    ignoreSentPackets(nowMicros);
    return 1
        + (long)
            (Math.max(averageRate, (double) bandwidth * Math.max(minFactor, 1 - loss))
                / (1 - background));
  }

  /** The samples are small, so their minimum alone would be far too low. */
  private void updateBackgroundLoss() {
    double sum = 0;
    double limit = MAX_BACKGROUND_LOSS;
    for (double loss : recentLosses) {
      sum += loss;
      limit = Math.min(limit, 2 * loss);
    }
    backgroundLoss = Math.min(limit, sum / recentLosses.length);
  }

  private void startSample(long nowMicros) {
    startMicros = nowMicros;
    deliveredBytes = 0;
    deliveredCount = 0;
    lostCount = 0;
  }
}
