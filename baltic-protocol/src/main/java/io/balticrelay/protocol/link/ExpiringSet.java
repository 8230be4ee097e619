package io.balticrelay.protocol.link;

import io.balticrelay.protocol.port.Scheduler;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** A bounded set whose members expire. When it is full, the oldest insertion is dropped. */
public final class ExpiringSet<T> {
  private final Map<T, Long> deadlines = new LinkedHashMap<>();
  private final Scheduler scheduler;
  private final int capacity;

  public ExpiringSet(Scheduler scheduler, int capacity) {
    this.scheduler = scheduler;
    this.capacity = capacity;
  }

  /** Keeps {@code item} for at least {@code lifetimeMillis}. */
  public void add(T item, long lifetimeMillis) {
    long nowMillis = scheduler.getTimeMillis();
    Long previous = deadlines.remove(item);
    Iterator<Long> oldest = deadlines.values().iterator();
    while (oldest.hasNext() && (oldest.next() <= nowMillis || deadlines.size() >= capacity)) {
      oldest.remove();
    }
    deadlines.put(item, Math.max(nowMillis + lifetimeMillis, previous == null ? 0 : previous));
  }

  public boolean contains(T item) {
    Long deadline = deadlines.get(item);
    return deadline != null && deadline > scheduler.getTimeMillis();
  }

  public void clear() {
    deadlines.clear();
  }
}
