package io.balticrelay.transport;

/**
 * The longest recent lateness of the transport's timers, for which the thread was busy or had no
 * core. Packets then wait or overflow in the host, which says nothing about the access link.
 */
final class StallMeter {
  /** Shorter delays are a timer's usual jitter. */
  private static final long MIN_STALL_MICROS = 10_000;

  /** After this, a socket's buffer may have overflowed, and a measured rate is too low. */
  private static final long LONG_STALL_MICROS = 50_000;

  /** A stall counts in its own period and in the next. */
  private static final long PERIOD_MICROS = 2_000_000;

  private long periodIndex;
  private long periodMaxMicros;
  private long previousMaxMicros;
  private long longStallEndMicros = Long.MIN_VALUE;

  void recordLateness(long latenessMicros, long nowMicros) {
    if (latenessMicros >= MIN_STALL_MICROS) {
      advancePeriod(nowMicros);
      periodMaxMicros = Math.max(periodMaxMicros, latenessMicros);
      longStallEndMicros = latenessMicros >= LONG_STALL_MICROS ? nowMicros : longStallEndMicros;
    }
  }

  /** Returns the longest stall of the last 2 to 4 s, or 0. */
  long getStallMicros(long nowMicros) {
    advancePeriod(nowMicros);
    return Math.max(periodMaxMicros, previousMaxMicros);
  }

  boolean hasLongStallSince(long timeMicros) {
    return longStallEndMicros >= timeMicros;
  }

  private void advancePeriod(long nowMicros) {
    long index = nowMicros / PERIOD_MICROS;
    if (index != periodIndex) {
      previousMaxMicros = index == periodIndex + 1 ? periodMaxMicros : 0;
      periodMaxMicros = 0;
      periodIndex = index;
    }
  }
}
