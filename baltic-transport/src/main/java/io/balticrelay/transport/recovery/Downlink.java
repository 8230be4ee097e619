package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Acknowledgement;

/** What the receiving halves of one device's connections share. */
public final class Downlink {
  private static final long PERIOD_MICROS = 200_000;

  /** The sources' own bursts leave shorter gaps. */
  private static final long MIN_BATCH_GAP_MICROS = 20_000;

  /** The memory of the chunks that wait behind a gap. */
  long bufferedBytes;

  private long period;
  private int sourceCount;
  private int previousSourceCount;
  private long arrivalMicros;
  private long gapMicros;
  private long previousGapMicros;

  /** The length of a gap that has occurred in each of the last two periods. */
  private long recurringGapMicros;

  /**
   * Counts a connection that has received bulk data, once in each period, and measures the gaps
   * between such packets.
   *
   * @param countedPeriod the result of that connection's last call
   */
  long countSource(long countedPeriod, long nowMicros) {
    long current = nowMicros / PERIOD_MICROS;
    if (current != period) {
      previousSourceCount = current == period + 1 ? sourceCount : 0;
      recurringGapMicros = current == period + 1 ? Math.min(gapMicros, previousGapMicros) : 0;
      previousGapMicros = current == period + 1 ? gapMicros : 0;
      sourceCount = 0;
      gapMicros = 0;
      period = current;
    }
    sourceCount += countedPeriod == current ? 0 : 1;
    if (nowMicros - arrivalMicros < PERIOD_MICROS) {
      gapMicros = Math.max(gapMicros, nowMicros - arrivalMicros);
    }
    arrivalMicros = nowMicros;
    return current;
  }

  /**
   * Returns the part of {@code delayMicros} that is a queue. A link that delivers in batches, as
   * Wi-Fi does, delays packets by the gaps between them, and yet is idle if it has no more.
   */
  public long subtractBatchDelay(long delayMicros, long nowMicros) {
    boolean hasBatches =
        recurringGapMicros >= MIN_BATCH_GAP_MICROS && nowMicros - arrivalMicros < PERIOD_MICROS;
    return hasBatches ? Math.max(0, delayMicros - recurringGapMicros) : delayMicros;
  }

  int getSourceCount() {
    return Math.max(
        1, Math.min(Acknowledgement.MAX_SOURCE_COUNT, Math.max(sourceCount, previousSourceCount)));
  }
}
