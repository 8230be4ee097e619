package io.balticrelay.store.context;

import io.balticrelay.store.file.WriteAheadLog;

/**
 * Sizes that tests reduce.
 *
 * @param segmentBytes the size after which a log starts a new segment
 * @param memtableBytes the weight of a memtable after which its log writes a checkpoint
 * @param heapShareBytes the limit on the rows of one index that a full disk leaves in memory
 */
public record StoreLimits(
    int segmentBytes, int memtableBytes, long heapShareBytes, WriteAheadLog.Limits wal) {
  public static final StoreLimits DEFAULT =
      new StoreLimits(32 << 20, 3 << 20).withWal(WriteAheadLog.Limits.DEFAULT);

  public StoreLimits(int segmentBytes, int memtableBytes) {
    this(segmentBytes, memtableBytes, Runtime.getRuntime().maxMemory() / 4);
  }

  /** Creates limits without a write-ahead log. */
  public StoreLimits(int segmentBytes, int memtableBytes, long heapShareBytes) {
    this(segmentBytes, memtableBytes, heapShareBytes, WriteAheadLog.Limits.DISABLED);
  }

  public StoreLimits withWal(WriteAheadLog.Limits limits) {
    return new StoreLimits(segmentBytes, memtableBytes, heapShareBytes, limits);
  }

  /** Returns the size of the {@code SpaceReserve}. A checkpoint of one memtable is smaller. */
  public int getReserveBytes() {
    return Math.min(segmentBytes, memtableBytes / 3);
  }

  /** Returns the free space that only own posts may take. */
  public int getHeadroomBytes() {
    return segmentBytes / 8;
  }

  /** Returns the limit on all memtables of a store together. */
  public long getTotalMemtableBytes() {
    return 3L * memtableBytes;
  }

  /**
   * Returns {@code limitBytes}, a limit on memtables, as it applies during a catch-up. Checkpoints
   * then wait for its end, unless it is long.
   */
  public static long extendLimit(long limitBytes, boolean isUpkeepPostponed) {
    return isUpkeepPostponed ? limitBytes * 3 / 2 : limitBytes;
  }

  /**
   * A store must open on a full disk, so it keeps the rows that it cannot write up to this limit.
   */
  public boolean exceedsHeapShare(long weight) {
    return weight > heapShareBytes;
  }
}
