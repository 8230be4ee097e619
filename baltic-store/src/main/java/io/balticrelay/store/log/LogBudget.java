package io.balticrelay.store.log;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.record.LogPrefix;
import java.io.File;
import java.util.Arrays;

/** Measures the files of one channel, and decides how much of a cache to evict. */
final class LogBudget {
  /**
   * What a held message takes outside the directory: its device-stream record and served offset.
   */
  private static final int EXTERNAL_MESSAGE_BYTES = 48;

  /** Clients poll the status, and a measurement reads the size of every file. */
  private static final int MAX_ESTIMATED_TICK_COUNT = 10;

  private final StoreContext context;
  private long storedBytes;
  private long measuredTickCount = -1;
  private long measuredEndPosition = -1;
  private long measuredFloorPosition;
  private long measuredHeaderBytes;

  LogBudget(StoreContext context) {
    this.context = context;
  }

  /**
   * Returns the bytes that a limit covers. Lists the directory at most once a second, and only if
   * the log has changed.
   */
  long getStoredBytes(OpenLog log) {
    long endPosition = log.getDurableEnd().position();
    long floorPosition = log.getIndex().getView().getFloor().position();
    long headerBytes = log.getDurableEnd().headerBytes();
    if (measuredTickCount != context.clock().getTickCount()
        && (endPosition != measuredEndPosition || floorPosition != measuredFloorPosition)) {
      File[] files = log.getDirectory().getPath().toFile().listFiles();
      long fileBytes = files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
      storedBytes = Math.max(0, fileBytes - log.getTombstones().countExemptBytes());
      measuredTickCount = context.clock().getTickCount();
      // A pruning deletes its files after it has raised the floor.
      measuredEndPosition = log.isPruning() ? -1 : endPosition;
      measuredFloorPosition = floorPosition;
      measuredHeaderBytes = headerBytes;
    }
    return storedBytes;
  }

  /**
   * Like {@link #getStoredBytes}, but for a few seconds only adds the appends of a log that is no
   * cache. Checkpoints and compression count after that.
   */
  long estimateStoredBytes(OpenLog log) {
    LogPrefix end = log.getDurableEnd();
    boolean isRecent =
        measuredEndPosition > 0
            && measuredEndPosition <= end.position()
            && measuredFloorPosition == log.getIndex().getView().getFloor().position()
            && context.clock().getTickCount() - measuredTickCount < MAX_ESTIMATED_TICK_COUNT;
    return isRecent && !log.getDirectory().isCache()
        ? storedBytes
            + end.position()
            - measuredEndPosition
            + Math.max(0, end.headerBytes() - measuredHeaderBytes)
        : getStoredBytes(log);
  }

  /**
   * Returns the end of the oldest segments without which the channel takes at most 95% of {@code
   * maxBytes}, or 0 if it does now. The rest is for the appends until the next call.
   */
  long findEvictionPosition(OpenLog log, long maxBytes) {
    long totalBytes =
        getStoredBytes(log) + EXTERNAL_MESSAGE_BYTES * log.getIndex().getAvailableCount();
    double excessShare = 1 - 0.95 * maxBytes / Math.max(1, totalBytes);
    if (excessShare <= 0
        || measuredFloorPosition != log.getIndex().getView().getFloor().position()
        || measuredEndPosition <= measuredFloorPosition) {
      return 0;
    }
    long position =
        measuredFloorPosition
            + (long) (excessShare * (measuredEndPosition - measuredFloorPosition));
    return Math.min(
        measuredEndPosition,
        log.getDirectory().findEndPosition(Math.min(position, measuredEndPosition - 1)));
  }
}
