package io.balticrelay.store;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the seconds for which a store has been maintained. Thread-safe. */
final class TickClock {
  private final AtomicLong tickCount = new AtomicLong();

  void advanceTick() {
    tickCount.incrementAndGet();
  }

  long getTickCount() {
    return tickCount.get();
  }
}
