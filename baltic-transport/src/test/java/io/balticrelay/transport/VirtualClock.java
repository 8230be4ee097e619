package io.balticrelay.transport;

import io.balticrelay.protocol.port.Scheduler;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Virtual time, and the hosts that share it. */
final class VirtualClock {
  final Map<InetSocketAddress, VirtualHost> hosts = new HashMap<>();
  final Random random;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::sequence));
  private long eventCount;
  long nowMicros = 1_000_000;

  private record Event(long timeMicros, long sequence, Runnable task) {}

  VirtualClock(long seed) {
    random = new Random(seed);
  }

  Scheduler.Cancellable scheduleTask(long delayMicros, Runnable task) {
    boolean[] isCancelled = {false};
    events.add(
        new Event(
            nowMicros + delayMicros,
            eventCount++,
            () -> {
              if (!isCancelled[0]) {
                task.run();
              }
            }));
    return () -> isCancelled[0] = true;
  }

  void repeatTask(long intervalMillis, Runnable task) {
    scheduleTask(
        1000 * intervalMillis,
        () -> {
          task.run();
          repeatTask(intervalMillis, task);
        });
  }

  void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Returns the milliseconds until {@code condition} held, or {@code timeoutMillis}. */
  long runUntil(BooleanSupplier condition, long timeoutMillis) {
    long startMicros = nowMicros;
    long endMicros = nowMicros + 1000 * timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().timeMicros() > endMicros) {
        nowMicros = endMicros;
        break;
      }
      Event event = events.remove();
      nowMicros = event.timeMicros();
      event.task().run();
    }
    return (nowMicros - startMicros) / 1000;
  }
}
