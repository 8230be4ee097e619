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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a store's modified files on a sync thread. One round runs at a time, and all requests that
 * arrive during it share the next. Confined to the protocol thread.
 */
final class GroupCommitter {
  private final Executor protocolExecutor;
  private final Executor diskExecutor;
  private final StoreLock lock;
  private final Consumer<StoreException> failureListener;
  private final Set<Syncable> modifiedFiles = new LinkedHashSet<>();
  private final Deque<SyncCallback> callbacks = new ArrayDeque<>();
  private boolean isRoundRunning;
  private volatile boolean isClosed;

  GroupCommitter(
      Executor protocolExecutor,
      Executor diskExecutor,
      StoreLock lock,
      Consumer<StoreException> failureListener) {
    this.protocolExecutor = protocolExecutor;
    this.diskExecutor = diskExecutor;
    this.lock = lock;
    this.failureListener = failureListener;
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

  /** Runs {@code task} on a disk thread, and its result on the protocol thread. */
  void runInBackground(Supplier<Runnable> task) {
    if (!isClosed) {
      diskExecutor.execute(() -> scheduleTask(task.get()));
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
    Supplier<Runnable> round =
        () -> {
          for (FileSync sync : syncs) {
            sync.syncFile();
          }
          StoreException storeLoss = checkStore();
          return () -> finishRound(syncs, callbackCount, storeLoss);
        };
    if (syncs.isEmpty()) {
      scheduleTask(round.get());
    } else {
      runInBackground(round);
    }
  }

  /**
   * A round without writes needs this too, since an acknowledgement of older messages follows it.
   */
  private @Nullable StoreException checkStore() {
    try {
      lock.requireIntactStore();
      return null;
    } catch (IOException e) {
      return Disk.createFailure("sync", lock.getDirectory(), e);
    }
  }

  private void finishRound(
      List<FileSync> syncs, int callbackCount, @Nullable StoreException storeLoss) {
    try {
      StoreException failure = storeLoss;
      for (FileSync sync : syncs) {
        boolean isDurable = sync.failure == null && storeLoss == null;
        if (!isDurable) {
          failure = failure != null ? failure : sync.failure;
          modifiedFiles.add(sync.file);
        }
        sync.commit.finishCommit(isDurable);
      }
      if (failure != null) {
        failureListener.accept(failure);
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
