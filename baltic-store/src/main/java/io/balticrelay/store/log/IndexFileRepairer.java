package io.balticrelay.store.log;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.segment.ActiveSegment;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;

/**
 * Repeats the failed writes of a log's {@code .index} files. Until then the segment has the only
 * copy of some headers, and damage to one of them would change the offsets of later messages.
 */
final class IndexFileRepairer {
  private static final int RETRY_TICK_COUNT = 10;

  private final StoreContext context;
  private final SegmentDirectory directory;
  private volatile boolean isCancelled;

  /** Confined to the protocol thread. */
  private boolean isRunning;

  IndexFileRepairer(StoreContext context, SegmentDirectory directory) {
    this.context = context;
    this.directory = directory;
  }

  /** Called once a second, with the log's last {@code segment}. */
  void runMaintenance(ActiveSegment segment) {
    if (context.clock().getTickCount() % RETRY_TICK_COUNT != 0
        || (!segment.hasDelayedEntries() && directory.getUnindexedSegments().isEmpty())
        || isRunning
        || context.lock().isReadOnly()) {
      return;
    }
    isRunning = true;
    context
        .committer()
        .runInBackground(
            () -> {
              segment.writeDelayedEntries();
              repairSealedSegments();
              return () -> isRunning = false;
            });
  }

  /** Waits for the repair in progress, and prevents further ones. */
  void cancelWrites() {
    isCancelled = true;
    synchronized (this) {
      directory.getUnindexedSegments().clear();
    }
  }

  private synchronized void repairSealedSegments() {
    for (long start : directory.getUnindexedSegments()) {
      if (isCancelled) {
        return;
      }
      try {
        if (directory.getStartPositions().contains(start)) {
          LogRecovery.repairIndexFile(context, directory, start);
        }
      } catch (IOException e) {
        return; // A full disk would fail the other segments too.
      }
      directory.getUnindexedSegments().remove(start);
      if (!directory.getStartPositions().contains(start)) {
        context.files().deleteFile(directory.getIndexPath(start)); // It was pruned meanwhile.
      }
    }
  }
}
