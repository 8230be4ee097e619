package io.balticrelay.store.context;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the seconds for which a store has been maintained. Thread-safe. */
public final class TickClock {
  private final AtomicLong tickCount = new AtomicLong();

  /** For each file whose last use has failed, the tick of the first such failure. */
  private final Map<Path, Long> failureTicks = new ConcurrentHashMap<>();

  /** Records a failure of {@code file}, and returns for how many ticks it has been failing. */
  public long recordFailure(Path file) {
    long now = tickCount.get();
    return now - failureTicks.merge(file, now, Math::min);
  }

  public void recordSuccess(Path file) {
    failureTicks.remove(file);
  }

  public void advanceTick() {
    tickCount.incrementAndGet();
  }

  public long getTickCount() {
    return tickCount.get();
  }
}
