package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.message.SetSummary;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * A set that {@code SetReconciler} can compare. Its items have uniformly distributed 64-bit keys.
 * Each range is inclusive, and consists of all keys with one prefix.
 */
public interface ReconciledSet<T> {
  /**
   * An item that the set lacks and is about to gain.
   *
   * @param hashDelta the change of its range's hash, with the removal of an item that it replaces
   */
  record ExpectedItem<T>(T item, long key, long hashDelta) {}

  SetSummary summarizeItems(long fromKey, long toKey);

  List<T> getItems(long fromKey, long toKey);

  /** Returns the approximate encoded size of {@code item}, at most 64 KiB. */
  int getItemBytes(T item);

  /**
   * Returns how much data this end has. It selects the end that lists its items, so a wrong value
   * costs only bytes.
   */
  default long getWeight() {
    return summarizeItems(0, -1).count();
  }

  default List<ExpectedItem<T>> listExpectedItems() {
    return List.of();
  }

  /** Selects the own items that are not returned to a peer which has listed {@code peerItems}. */
  default Predicate<T> selectCoveredItems(List<T> peerItems) {
    return new HashSet<>(peerItems)::contains;
  }
}
