package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Acknowledgement;

/** What the receiving halves of one device's connections share. */
public final class Downlink {
  private static final long PERIOD_MICROS = 200_000;

  /** The memory of the chunks that wait behind a gap. */
  long bufferedBytes;

  private long period;
  private int sourceCount;
  private int previousSourceCount;

  /**
   * Counts a connection that has received bulk data, once in each period.
   *
   * @param countedPeriod the result of that connection's last call
   */
  long countSource(long countedPeriod, long nowMicros) {
    long current = nowMicros / PERIOD_MICROS;
    if (current != period) {
      previousSourceCount = current == period + 1 ? sourceCount : 0;
      sourceCount = 0;
      period = current;
    }
    sourceCount += countedPeriod == current ? 0 : 1;
    return current;
  }

  int getSourceCount() {
    return Math.max(
        1, Math.min(Acknowledgement.MAX_SOURCE_COUNT, Math.max(sourceCount, previousSourceCount)));
  }
}
