package io.balticrelay.node.internal.execution;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.StorageStatus;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.DiskUsage;
import io.balticrelay.store.ReadOnlyStores;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Counts and logs the store's failures and the progress of its migration. Thread-safe. */
public final class StoreMonitor {
  private static final int LOG_INTERVAL_MILLIS = 10_000;
  private static final int RECENT_FAILURE_MILLIS = 60_000;

  private final Scheduler scheduler;
  private long failureCount;
  private @Nullable StoreException lastFailure;
  private long lastFailureMillis;
  private long nextLogMillis;
  private long loggedMigrationPercent = -1;

  public StoreMonitor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The store and a reader may both report {@code failure}; it counts once. */
  public synchronized void recordFailure(StoreException failure) {
    if (failure.equals(lastFailure)) {
      return;
    }
    failureCount++;
    lastFailure = failure;
    lastFailureMillis = scheduler.getTimeMillis();
    if (lastFailureMillis >= nextLogMillis) {
      nextLogMillis = lastFailureMillis + LOG_INTERVAL_MILLIS;
      LoggerFactory.getLogger(BalticNode.class)
          .error("{} (store failure {})", failure.getMessage(), failureCount);
    }
  }

  public synchronized void recordMigrationProgress(long doneBytes, long totalBytes) {
    long percent = totalBytes == 0 ? 100 : 100 * doneBytes / totalBytes;
    if (percent > loggedMigrationPercent) {
      loggedMigrationPercent = percent;
      LoggerFactory.getLogger(BalticNode.class)
          .info("migrating the store: {}% of {} MiB", percent, totalBytes >> 20);
    }
  }

  /** Reports {@code notice} as the recent failure if there is no other. */
  public synchronized StorageStatus createStatus(DiskUsage usage, @Nullable String notice) {
    // A read-only store causes further failures, which must not hide it.
    boolean isRecent =
        scheduler.getTimeMillis() - lastFailureMillis < RECENT_FAILURE_MILLIS
            && !ReadOnlyStores.isReadOnlyReason(notice);
    return new StorageStatus(
        usage.storeBytes(),
        usage.usableBytes(),
        usage.growthBytesPerDay(),
        failureCount,
        lastFailure != null && isRecent ? lastFailure.getMessage() : notice);
  }
}
