package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayDeque;
import java.util.TreeMap;

/** Runs tasks in virtual time. */
final class VirtualScheduler implements Scheduler {
  private final TreeMap<Long, ArrayDeque<Runnable>> tasks = new TreeMap<>();
  private long nowMillis;

  @Override
  public long getWallTimeMillis() {
    return getTimeMillis();
  }

  @Override
  public long getTimeMillis() {
    return nowMillis;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    boolean[] isCancelled = {false};
    tasks
        .computeIfAbsent(nowMillis + delayMillis, unused -> new ArrayDeque<>())
        .add(
            () -> {
              if (!isCancelled[0]) {
                task.run();
              }
            });
    return () -> isCancelled[0] = true;
  }

  /** Advances the clocks and postpones all tasks, as in a suspension that both clocks count. */
  void skipTime(long millis) {
    TreeMap<Long, ArrayDeque<Runnable>> postponed = new TreeMap<>(tasks);
    tasks.clear();
    postponed.forEach((dueMillis, queue) -> tasks.put(dueMillis + millis, queue));
    nowMillis += millis;
  }

  void advanceTime(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.firstKey() <= endMillis) {
      nowMillis = tasks.firstKey();
      tasks.pollFirstEntry().getValue().forEach(Runnable::run);
    }
    nowMillis = endMillis;
  }
}
