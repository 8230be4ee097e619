package io.balticrelay.protocol.message;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A set whose items have uniformly distributed 64-bit keys. It summarizes the items under any key
 * prefix in constant time. Keys are ordered as unsigned values, and items with equal keys by
 * insertion. Each range is inclusive, and must consist of all keys with one prefix.
 */
public class PrefixIndex<T> {
  private static final int MAX_MEAN_BUCKET_SIZE = 16;

  private final ToLongFunction<T> keyFunction;
  private final ToLongFunction<T> fingerprintFunction;
  private final List<Bucket<T>> buckets = new ArrayList<>();
  private int bucketBitCount;

  // Binary trees over the buckets: node n has the children 2n and 2n + 1, and the root is node 1.
  private int[] counts = new int[2];
  private long[] hashes = new long[2];

  public PrefixIndex(ToLongFunction<T> keyFunction, ToLongFunction<T> fingerprintFunction) {
    this.keyFunction = keyFunction;
    this.fingerprintFunction = fingerprintFunction;
    buckets.add(new Bucket<>());
  }

  /** Saves the reorganizations of a growth to {@code itemCount} items. */
  public void ensureCapacity(int itemCount) {
    while (itemCount > MAX_MEAN_BUCKET_SIZE << bucketBitCount) {
      doubleBuckets();
    }
  }

  /** Adds an item that the set lacks. */
  public void addItem(T item) {
    ensureCapacity(counts[1] + 1);
    long key = keyFunction.applyAsLong(item);
    buckets.get(getBucketIndex(key)).addItem(key, item);
    updateTotals(key, item, 1);
  }

  public void removeItem(T item) {
    long key = keyFunction.applyAsLong(item);
    if (buckets.get(getBucketIndex(key)).removeItem(key, item)) {
      updateTotals(key, item, -1);
    }
  }

  /** Removes all items with {@code key}. */
  public void removeItems(long key) {
    Bucket<T> bucket = buckets.get(getBucketIndex(key));
    for (T item = bucket.pollItem(key); item != null; item = bucket.pollItem(key)) {
      updateTotals(key, item, -1);
    }
  }

  /** Returns a list that later changes do not affect, and that may be immutable. */
  public List<T> getItems(long fromKey, long toKey) {
    List<T> items = Collections.emptyList();
    for (int index = getBucketIndex(fromKey), last = getBucketIndex(toKey);
        index <= last;
        index++) {
      items = buckets.get(index).collectItems(fromKey, toKey, items);
    }
    return items;
  }

  public SetSummary summarizeItems(long fromKey, long toKey) {
    int prefixBitCount = Long.numberOfLeadingZeros(fromKey ^ toKey);
    if (prefixBitCount <= bucketBitCount) {
      int node = (buckets.size() + getBucketIndex(fromKey)) >>> (bucketBitCount - prefixBitCount);
      return new SetSummary(counts[node], hashes[node]);
    }
    List<T> items = getItems(fromKey, toKey);
    long hash = 0;
    for (T item : items) {
      hash += fingerprintFunction.applyAsLong(item);
    }
    return new SetSummary(items.size(), hash);
  }

  /** Summarizes the whole set. */
  public SetSummary summarizeItems() {
    return new SetSummary(counts[1], hashes[1]);
  }

  private int getBucketIndex(long key) {
    return bucketBitCount == 0 ? 0 : (int) (key >>> (Long.SIZE - bucketBitCount));
  }

  private void updateTotals(long key, T item, int sign) {
    long fingerprint = fingerprintFunction.applyAsLong(item);
    for (int node = buckets.size() + getBucketIndex(key); node > 0; node /= 2) {
      counts[node] += sign;
      hashes[node] += sign * fingerprint;
    }
  }

  private void doubleBuckets() {
    List<T> items = getItems(0, -1);
    bucketBitCount++;
    buckets.clear();
    while (buckets.size() < 1 << bucketBitCount) {
      buckets.add(new Bucket<>());
    }
    counts = new int[2 * buckets.size()];
    hashes = new long[2 * buckets.size()];
    items.forEach(this::addItem);
  }

  /** Items in the order of their keys, which are copied so that a search touches no item. */
  private static final class Bucket<T> {
    private final ArrayList<T> items = new ArrayList<>();
    private long[] keys = new long[0];

    /** Returns the index of the first item whose key is at least {@code key}. */
    private int findIndex(long key) {
      int index = 0;
      for (int count = items.size(); index < count; index++) {
        if (keys[index] + Long.MIN_VALUE >= key + Long.MIN_VALUE) {
          break;
        }
      }
      return index;
    }

    void addItem(long key, T item) {
      int count = items.size();
      int index = findIndex(key);
      while (index < count && keys[index] == key) {
        index++;
      }
      keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count + 2);
      System.arraycopy(keys, index, keys, index + 1, count - index);
      keys[index] = key;
      items.add(index, item);
    }

    boolean removeItem(long key, T item) {
      for (int index = findIndex(key); index < items.size() && keys[index] == key; index++) {
        if (items.get(index).equals(item)) {
          removeItemAt(index);
          return true;
        }
      }
      return false;
    }

    /** Removes and returns the first item with {@code key}, or returns null. */
    @Nullable T pollItem(long key) {
      int index = findIndex(key);
      return index < items.size() && keys[index] == key ? removeItemAt(index) : null;
    }

    private T removeItemAt(int index) {
      System.arraycopy(keys, index + 1, keys, index, items.size() - index - 1);
      return items.remove(index);
    }

    /**
     * Returns {@code found}, or a new list if that has at most one item, with the items of the
     * range added.
     */
    List<T> collectItems(long fromKey, long toKey, List<T> found) {
      List<T> result = found;
      for (int index = findIndex(fromKey);
          index < items.size() && keys[index] + Long.MIN_VALUE <= toKey + Long.MIN_VALUE;
          index++) {
        if (result.isEmpty()) {
          result = Collections.singletonList(items.get(index));
        } else {
          result = result.size() == 1 ? new ArrayList<>(result) : result;
          result.add(items.get(index));
        }
      }
      return result;
    }
  }
}
