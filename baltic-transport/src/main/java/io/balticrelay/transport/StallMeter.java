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

  private static final long SAMPLE_MICROS = 50_000;

  private final Network network;
  private long sampleDueMicros = DeadlineTimer.NEVER;
  private long samplingEndMicros = Long.MIN_VALUE;
  private long periodIndex;
  private long periodMaxMicros;
  private long previousMaxMicros;
  private long longStallEndMicros = Long.MIN_VALUE;

  StallMeter(Network network) {
    this.network = network;
  }

  /**
   * Runs a timer until {@code endMicros}. A process whose packets need no prompt acknowledgement
   * has no other timer whose lateness would show a stall.
   */
  void sampleUntil(long endMicros) {
    samplingEndMicros = Math.max(samplingEndMicros, endMicros);
    if (sampleDueMicros == DeadlineTimer.NEVER) {
      takeSample();
    }
  }

  /** Records a stall whose end other events have seen before the sampling timer. */
  void recordOverdueSample(long nowMicros) {
    recordLateness(nowMicros - sampleDueMicros, nowMicros);
  }

  private void takeSample() {
    long nowMicros = network.getTimeMicros();
    recordOverdueSample(nowMicros);
    sampleDueMicros = DeadlineTimer.NEVER;
    if (nowMicros < samplingEndMicros) {
      sampleDueMicros = nowMicros + SAMPLE_MICROS;
      network.scheduleTask(SAMPLE_MICROS, this::takeSample);
    }
  }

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
