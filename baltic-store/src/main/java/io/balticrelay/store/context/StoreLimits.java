package io.balticrelay.store.context;

/**
 * Sizes that tests reduce.
 *
 * @param segmentBytes the size after which a log starts a new segment
 * @param memtableBytes the weight of a memtable after which its log writes a checkpoint
 * @param heapShareBytes the limit on the rows of one index that a full disk leaves in memory
 */
public record StoreLimits(int segmentBytes, int memtableBytes, long heapShareBytes) {
  public static final StoreLimits DEFAULT = new StoreLimits(32 << 20, 3 << 20);

  public StoreLimits(int segmentBytes, int memtableBytes) {
    this(segmentBytes, memtableBytes, Runtime.getRuntime().maxMemory() / 4);
  }

  /** Returns the size of the {@code SpaceReserve}. A checkpoint of one memtable is smaller. */
  public int getReserveBytes() {
    return Math.min(segmentBytes, memtableBytes / 3);
  }

  /** Returns the limit on all memtables of a store together. */
  public long getTotalMemtableBytes() {
    return 3L * memtableBytes;
  }

  /**
   * A store must open on a full disk, so it keeps the rows that it cannot write up to this limit.
   */
  public boolean exceedsHeapShare(long weight) {
    return weight > heapShareBytes;
  }
}
