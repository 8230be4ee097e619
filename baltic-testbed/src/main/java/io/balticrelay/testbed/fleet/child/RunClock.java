package io.balticrelay.testbed.fleet.child;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Workload time in microseconds since {@code t} = 0. It reads the wall clock once, which is what
 * aligns processes and machines, and then follows the monotonic clock.
 */
public final class RunClock {
  private static final long NANOS_PER_MICRO = 1_000;

  private final long startEpochMicros;
  private final long originNanos;

  public RunClock(long startEpochMicros) {
    this.startEpochMicros = startEpochMicros;
    long nowMicros = readEpochMicros() - startEpochMicros;
    originNanos = System.nanoTime() - nowMicros * NANOS_PER_MICRO;
  }

  /** Returns the wall clock's time. */
  public static long readEpochMicros() {
    Instant now = Instant.now();
    return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.getNano() / NANOS_PER_MICRO;
  }

  public long getStartEpochMicros() {
    return startEpochMicros;
  }

  public long getNowMicros() {
    return (System.nanoTime() - originNanos) / NANOS_PER_MICRO;
  }

  public void sleepUntil(long timeMicros) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(timeMicros - getNowMicros());
  }
}
