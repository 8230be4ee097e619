package io.balticrelay.testbed.simulator.engine;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One device's events, in an order that does not depend on the thread count. Only the thread that
 * runs the loop, or the controlling thread between two windows, may call it.
 */
public final class EventLoop {
  private static final int SEQUENCE_BITS = 40;

  private final Engine engine;
  private final int index;
  private final String name;
  private final EventQueue queue = new EventQueue();
  private final AtomicReference<@Nullable Event> inbox = new AtomicReference<>();
  private long nextOrder;
  private long timeMicros = Long.MIN_VALUE;

  EventLoop(Engine engine, int index, String name) {
    this.engine = engine;
    this.index = index;
    this.name = name;
    this.nextOrder = (long) index << SEQUENCE_BITS;
  }

  public long getTimeMicros() {
    return Math.max(timeMicros, engine.getTimeMicros());
  }

  /**
   * Schedules {@code event} on this loop, at {@code eventTimeMicros} or now, whichever is later.
   */
  public void schedule(long eventTimeMicros, Event event) {
    event.timeMicros = Math.max(eventTimeMicros, getTimeMicros());
    event.order = nextOrder++;
    queue.add(event);
    if (!engine.isInWindow()) {
      engine.lowerWakeTime(index, event.timeMicros);
    }
  }

  public void schedule(long eventTimeMicros, Runnable task) {
    schedule(
        eventTimeMicros,
        new Event() {
          @Override
          protected void run() {
            task.run();
          }
        });
  }

  /** Schedules {@code event} on {@code target}, at least the engine's lookahead from now. */
  public void sendEvent(EventLoop target, long eventTimeMicros, Event event) {
    event.timeMicros = Math.max(eventTimeMicros, getTimeMicros() + engine.getLookaheadMicros());
    event.order = nextOrder++;
    long wakeTimeMicros = event.timeMicros;
    do {
      event.nextInInbox = target.inbox.get();
    } while (!target.inbox.compareAndSet(event.nextInInbox, event));
    engine.lowerWakeTime(target.index, wakeTimeMicros);
  }

  /** Runs the events before {@code endMicros}, and returns the time of the next one. */
  long runUntil(long endMicros) {
    Event received = inbox.getAndSet(null);
    while (received != null) {
      Event next = received.nextInInbox;
      received.nextInInbox = null;
      queue.add(received);
      received = next;
    }
    try {
      while (queue.getFirstTimeMicros() < endMicros) {
        Event event = queue.removeFirst();
        timeMicros = event.timeMicros;
        event.run();
      }
    } catch (RuntimeException | AssertionError e) {
      throw new SimulationException(name, timeMicros, e);
    }
    return queue.getFirstTimeMicros();
  }
}
