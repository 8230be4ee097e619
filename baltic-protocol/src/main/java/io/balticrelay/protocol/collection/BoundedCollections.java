package io.balticrelay.protocol.collection;

import java.util.Map;
import java.util.Set;

/** Size limits for collections whose iteration starts at the eldest entry. */
public final class BoundedCollections {
  private BoundedCollections() {}

  /** Removes the eldest entries of {@code map} until it has at most {@code maxSize}. */
  public static void evictEldest(Map<?, ?> map, int maxSize) {
    evictEldest(map.keySet(), maxSize);
  }

  /** Removes the eldest elements of {@code set} until it has at most {@code maxSize}. */
  public static void evictEldest(Set<?> set, int maxSize) {
    while (set.size() > maxSize) {
      set.remove(set.iterator().next());
    }
  }
}
