package io.balticrelay.store;

import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a store's modified files on a sync thread. One round runs at a time, and all requests that
 * arrive during it share the next. Confined to the protocol thread.
 */
final class GroupCommitter {
  private final Executor protocolExecutor;
  private final Executor syncExecutor;
  private final Set<Syncable> modifiedFiles = new LinkedHashSet<>();
  private final Deque<SyncCallback> callbacks = new ArrayDeque<>();
  private boolean isRoundRunning;
  private volatile boolean isClosed;

  GroupCommitter(Executor protocolExecutor, Executor syncExecutor) {
    this.protocolExecutor = protocolExecutor;
    this.syncExecutor = syncExecutor;
  }

  void markModified(Syncable file) {
    modifiedFiles.add(file);
  }

  void requestSync(SyncCallback callback) {
    callbacks.add(callback);
    startRoundIfIdle();
  }

  /** Runs {@code task} later on the protocol thread, unless the store is closed. Thread-safe. */
  void scheduleTask(Runnable task) {
    if (!isClosed) {
      protocolExecutor.execute(
          () -> {
            if (!isClosed) {
              task.run();
            }
          });
    }
  }

  void close() {
    isClosed = true;
  }

  private void startRoundIfIdle() {
    if (isRoundRunning || isClosed || callbacks.isEmpty()) {
      return;
    }
    isRoundRunning = true;
    int callbackCount = callbacks.size();
    List<FileSync> syncs = new ArrayList<>();
    for (Syncable file : modifiedFiles) {
      syncs.add(new FileSync(file));
    }
    modifiedFiles.clear();
    Runnable completion = () -> finishRound(syncs, callbackCount);
    if (syncs.isEmpty()) {
      scheduleTask(completion);
      return;
    }
    syncExecutor.execute(
        () -> {
          for (FileSync sync : syncs) {
            sync.syncFile();
          }
          scheduleTask(completion);
        });
  }

  private void finishRound(List<FileSync> syncs, int callbackCount) {
    try {
      StoreException failure = null;
      for (FileSync sync : syncs) {
        if (sync.failure != null) {
          failure = sync.failure;
          modifiedFiles.add(sync.file);
        }
        sync.commit.finishCommit(sync.failure == null);
      }
      // A failure also discards the writes that later requests cover.
      int finishedCount = failure == null ? callbackCount : callbacks.size();
      for (int index = 0; index < finishedCount; index++) {
        callbacks.remove().onResult(failure);
      }
    } finally {
      isRoundRunning = false;
      startRoundIfIdle();
    }
  }

  private static final class FileSync {
    final Syncable file;
    final Syncable.Commit commit;
    @Nullable StoreException failure;

    FileSync(Syncable file) {
      this.file = file;
      this.commit = file.prepareCommit();
    }

    void syncFile() {
      try {
        commit.syncWrites();
      } catch (IOException e) {
        failure = Disk.createFailure("sync", file.getDirectory(), e);
      }
    }
  }
}
