package io.balticrelay.testbed.fleet.child;

import java.util.function.LongSupplier;

/** A monotonic clock in nanoseconds that stands still during a suspension. Thread-safe. */
final class SuspendableClock implements LongSupplier {
  private long suspendedNanos;
  private long stopTimeNanos;
  private boolean isStopped;

  @Override
  public synchronized long getAsLong() {
    return isStopped ? stopTimeNanos : System.nanoTime() - suspendedNanos;
  }

  synchronized void stopClock() {
    stopTimeNanos = getAsLong();
    isStopped = true;
  }

  synchronized void resumeClock() {
    suspendedNanos = System.nanoTime() - stopTimeNanos;
    isStopped = false;
  }
}
