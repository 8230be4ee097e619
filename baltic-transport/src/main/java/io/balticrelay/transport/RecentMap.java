package io.balticrelay.transport;

import java.util.LinkedHashMap;
import java.util.Map;

/** A map from connection ids that forgets its oldest entry beyond a capacity. */
final class RecentMap<V> extends LinkedHashMap<Long, V> {
  private static final long serialVersionUID = 1;

  private final int capacity;

  RecentMap(int capacity) {
    this.capacity = capacity;
  }

  @Override
  protected boolean removeEldestEntry(Map.Entry<Long, V> eldest) {
    return size() > capacity;
  }
}
