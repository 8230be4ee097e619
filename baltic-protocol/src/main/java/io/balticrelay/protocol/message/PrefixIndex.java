package io.balticrelay.protocol.message;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A set whose items have uniformly distributed 64-bit keys. It summarizes the items under any key
 * prefix in constant time. Keys are ordered as unsigned values, and items with equal keys by
 * insertion. Each range is inclusive, and must consist of all keys with one prefix.
 */
public class PrefixIndex<T> {
  private static final int MAX_MEAN_BUCKET_SIZE = 16;

  private final ToLongFunction<T> keyFunction;
  private final ToLongFunction<T> fingerprintFunction;
  private final List<List<T>> buckets = new ArrayList<>();
  private int bucketBitCount;

  // Binary trees over the buckets: node n has the children 2n and 2n + 1, and the root is node 1.
  private int[] counts = new int[2];
  private long[] hashes = new long[2];

  public PrefixIndex(ToLongFunction<T> keyFunction, ToLongFunction<T> fingerprintFunction) {
    this.keyFunction = keyFunction;
    this.fingerprintFunction = fingerprintFunction;
    buckets.add(new ArrayList<>());
  }

  /** Adds an item that the set lacks. */
  public void addItem(T item) {
    if (counts[1] >= MAX_MEAN_BUCKET_SIZE * buckets.size()) {
      doubleBuckets();
    }
    long key = keyFunction.applyAsLong(item);
    List<T> bucket = buckets.get(getBucketIndex(key));
    int index = bucket.size();
    while (index > 0
        && Long.compareUnsigned(keyFunction.applyAsLong(bucket.get(index - 1)), key) > 0) {
      index--;
    }
    bucket.add(index, item);
    updateTotals(item, 1);
  }

  public void removeItem(T item) {
    if (buckets.get(getBucketIndex(keyFunction.applyAsLong(item))).remove(item)) {
      updateTotals(item, -1);
    }
  }

  public List<T> getItems(long fromKey, long toKey) {
    List<T> items = new ArrayList<>();
    for (int index = getBucketIndex(fromKey); index <= getBucketIndex(toKey); index++) {
      for (T item : buckets.get(index)) {
        if (Long.compareUnsigned(keyFunction.applyAsLong(item) - fromKey, toKey - fromKey) <= 0) {
          items.add(item);
        }
      }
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

  private void updateTotals(T item, int sign) {
    long fingerprint = fingerprintFunction.applyAsLong(item);
    for (int node = buckets.size() + getBucketIndex(keyFunction.applyAsLong(item));
        node > 0;
        node /= 2) {
      counts[node] += sign;
      hashes[node] += sign * fingerprint;
    }
  }

  private void doubleBuckets() {
    List<T> items = getItems(0, -1);
    bucketBitCount++;
    buckets.clear();
    while (buckets.size() < 1 << bucketBitCount) {
      buckets.add(new ArrayList<>());
    }
    counts = new int[2 * buckets.size()];
    hashes = new long[2 * buckets.size()];
    items.forEach(this::addItem);
  }
}
