package io.balticrelay.testbed.simulator.engine;

import java.util.Arrays;

/** A binary min-heap of events. The times are kept beside it, so that sifting reads few events. */
final class EventQueue {
  private static final int INITIAL_CAPACITY = 8;

  private long[] times = new long[INITIAL_CAPACITY];
  private Event[] events = new Event[INITIAL_CAPACITY];
  private int size;

  /** Returns the time of the first event, or {@link Long#MAX_VALUE} if there is none. */
  long getFirstTimeMicros() {
    return size == 0 ? Long.MAX_VALUE : times[0];
  }

  void add(Event event) {
    if (size == events.length) {
      times = Arrays.copyOf(times, size * 2);
      events = Arrays.copyOf(events, size * 2);
    }
    int index = size++;
    while (index > 0 && !isBefore((index - 1) / 2, event.timeMicros, event)) {
      moveEvent((index - 1) / 2, index);
      index = (index - 1) / 2;
    }
    times[index] = event.timeMicros;
    events[index] = event;
  }

  Event removeFirst() {
    Event first = events[0];
    int last = --size;
    int index = 0;
    for (int child = 1; child < last; child = 2 * index + 1) {
      if (child + 1 < last && isBefore(child + 1, times[child], events[child])) {
        child++;
      }
      if (!isBefore(child, times[last], events[last])) {
        break;
      }
      moveEvent(child, index);
      index = child;
    }
    moveEvent(last, index);
    events[last] = null;
    return first;
  }

  private boolean isBefore(int index, long timeMicros, Event event) {
    return times[index] != timeMicros
        ? times[index] < timeMicros
        : events[index].order < event.order;
  }

  private void moveEvent(int sourceIndex, int targetIndex) {
    times[targetIndex] = times[sourceIndex];
    events[targetIndex] = events[sourceIndex];
  }
}
