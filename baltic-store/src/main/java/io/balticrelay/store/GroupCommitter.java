package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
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
import java.util.function.Predicate;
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
  private final Deque<Request> requests = new ArrayDeque<>();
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

  /** Withdraws {@link #markModified}. */
  void discardFile(Syncable file) {
    modifiedFiles.remove(file);
  }

  /** With a {@code channel}, the callback gets no failure of another channel's files. */
  void requestSync(@Nullable ChannelId channel, SyncCallback callback) {
    requestFilteredSync(other -> channel == null || channel.equals(other), callback);
  }

  /**
   * The callback gets the failures of the device's files, and of the channels that pass {@code
   * isCovered}.
   */
  void requestFilteredSync(Predicate<ChannelId> isCovered, SyncCallback callback) {
    requests.add(new Request(isCovered, callback));
    startRoundIfIdle();
  }

  void requestCommit(Syncable file) {
    markModified(file);
    requestSync(null, failure -> {});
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
    if (isRoundRunning || isClosed || requests.isEmpty()) {
      return;
    }
    isRoundRunning = true;
    int requestCount = requests.size();
    List<FileSync> syncs = new ArrayList<>();
    for (Syncable file : modifiedFiles) {
      syncs.add(new FileSync(file));
    }
    modifiedFiles.clear();
    Supplier<Runnable> round =
        () -> {
          syncs.forEach(FileSync::syncFile);
          StoreException storeLoss = checkStore();
          return () -> finishRound(syncs, requestCount, storeLoss);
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
      List<FileSync> syncs, int requestCount, @Nullable StoreException storeLoss) {
    try {
      List<FileSync> failedSyncs = new ArrayList<>(0);
      for (FileSync sync : syncs) {
        boolean isDurable = sync.failure == null && storeLoss == null;
        if (!isDurable) {
          failedSyncs.add(sync);
          modifiedFiles.add(sync.file);
        }
        sync.commit.finishCommit(isDurable);
      }
      StoreException anyFailure =
          storeLoss != null ? storeLoss : findFailure(failedSyncs, channel -> true);
      if (anyFailure != null) {
        failureListener.accept(anyFailure);
      }
      // A failure also discards the writes that later requests cover.
      for (Request request : anyFailure == null ? List.<Request>of() : requests) {
        if (request.failure == null) {
          request.failure =
              storeLoss != null ? storeLoss : findFailure(failedSyncs, request.isCovered);
        }
      }
      for (int index = 0; index < requestCount; index++) {
        Request request = requests.remove();
        request.callback.onResult(request.failure);
      }
    } finally {
      isRoundRunning = false;
      startRoundIfIdle();
    }
  }

  private static @Nullable StoreException findFailure(
      List<FileSync> failedSyncs, Predicate<ChannelId> isCovered) {
    for (FileSync sync : failedSyncs) {
      ChannelId channel = sync.file.getChannel();
      if (channel == null || isCovered.test(channel)) {
        return sync.failure;
      }
    }
    return null;
  }

  private static final class Request {
    final Predicate<ChannelId> isCovered;
    final SyncCallback callback;
    @Nullable StoreException failure;

    Request(Predicate<ChannelId> isCovered, SyncCallback callback) {
      this.isCovered = isCovered;
      this.callback = callback;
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
