package io.balticrelay.store.file;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a store's modified files concurrently, on disk threads. One round runs at a time, and all
 * requests that arrive during it share the next. A channel whose sync hangs leaves the rounds until
 * that ends, and only the requests that cover it wait. The device's files leave them likewise;
 * every request but {@link #requestChannelSync} waits for those, and readers still get the
 * channels' messages. Confined to the protocol thread.
 */
public final class GroupCommitter {
  private static final int HUNG_TICK_COUNT = 6;
  private static final int REPORT_INTERVAL_TICK_COUNT = 30;

  /** Each blocks a thread. If more hang, the whole disk probably does. */
  private static final int MAX_HUNG_SYNC_COUNT = 8;

  /** Concurrent syncs overlap their latency, and share the commits of a file system's journal. */
  private static final int MAX_WORKER_COUNT = 8;

  private static final Syncable[] NO_FILES = {};
  private static final Request[] NO_REQUESTS = {};

  private final Executor protocolExecutor;
  private final Executor diskExecutor;
  private final StoreLock lock;
  private final WriteAheadLog wal;
  private final Consumer<StoreException> failureListener;
  private final Set<Syncable> modifiedFiles = new LinkedHashSet<>();
  private final Deque<Request> requests = new ArrayDeque<>();
  private final Deque<Runnable> deferredWriters = new ArrayDeque<>();

  /** Has one element for each hung sync: null for a file of the device. */
  private final List<@Nullable ChannelId> hungChannels = new ArrayList<>();

  private final List<FileSync> hungSyncs = new ArrayList<>();
  private @Nullable Round runningRound;

  /** Whether a round is due without a request, since its usual requester waits for a hung sync. */
  private boolean hasUnrequestedWrites;

  private volatile boolean isClosed;

  public GroupCommitter(
      Executor protocolExecutor,
      Executor diskExecutor,
      StoreLock lock,
      WriteAheadLog wal,
      Consumer<StoreException> failureListener) {
    this.wal = wal;
    this.protocolExecutor = protocolExecutor;
    this.diskExecutor = diskExecutor;
    this.lock = lock;
    this.failureListener = failureListener;
    wal.setBackgroundExecutor(this::runInBackground);
  }

  public void markModified(Syncable file) {
    if (lock.isReadOnly()) {
      return; // No file has changed, and a failed commit would close its log for a recovery.
    }
    modifiedFiles.add(file);
    if (!hungChannels.isEmpty() && !hasUnrequestedWrites) {
      hasUnrequestedWrites = true;
      scheduleTask(this::startRoundIfIdle);
    }
  }

  /** Withdraws {@link #markModified}. */
  public void discardFile(Syncable file) {
    modifiedFiles.remove(file);
  }

  /** With a {@code channel}, the callback gets no failure of another channel's files. */
  public void requestSync(@Nullable ChannelId channel, SyncCallback callback) {
    requestFilteredSync(other -> channel == null || channel.equals(other), callback);
  }

  /**
   * The callback gets the failures of the device's files, and of the channels that pass {@code
   * isCovered}.
   */
  public void requestFilteredSync(Predicate<ChannelId> isCovered, SyncCallback callback) {
    requests.add(new Request(isCovered, true, callback));
    startRoundIfIdle();
  }

  /** Like {@link #requestSync}, but does not wait for a hung sync of the device's files. */
  public void requestChannelSync(ChannelId channel, SyncCallback callback) {
    requests.add(new Request(channel::equals, false, callback));
    startRoundIfIdle();
  }

  /** Runs {@code writer} at the start of the next round, which then covers its writes. */
  public void writeBeforeRound(Runnable writer) {
    deferredWriters.add(writer);
  }

  public void requestCommit(Syncable file) {
    markModified(file);
    // It covers no channel, so that such requests do not accumulate during a hung sync.
    requestFilteredSync(channel -> false, failure -> {});
  }

  /** Runs {@code task} later on the protocol thread, unless the store is closed. Thread-safe. */
  public void scheduleTask(Runnable task) {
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
  public void runInBackground(Supplier<Runnable> task) {
    if (!isClosed) {
      diskExecutor.execute(() -> scheduleTask(task.get()));
    }
  }

  public void close() {
    isClosed = true;
    wal.close();
  }

  public boolean isSyncHung(ChannelId channel) {

    // A hung sync that the round cannot leave, or of a device's file, delays every channel.
    return hungChannels.contains(channel)
        || isDeviceSyncHung()
        || (runningRound != null && runningRound.isStalled());
  }

  private boolean isDeviceSyncHung() {
    return hungChannels.contains(null);
  }

  /** Called once a second. Lets the running round continue without a file whose sync hangs. */
  public void runMaintenance() {
    wal.runMaintenance();
    for (FileSync hung : hungSyncs) {
      if (++hung.tickCount % REPORT_INTERVAL_TICK_COUNT == 0) {
        reportHungSync(hung);
      }
    }
    Round round = runningRound;
    for (FileSync sync : round == null ? List.<FileSync>of() : round.syncs) {
      if (sync.isRunning()) {
        advanceTick(Objects.requireNonNull(round), sync);
      }
    }
  }

  private void advanceTick(Round round, FileSync sync) {
    if (++sync.tickCount % REPORT_INTERVAL_TICK_COUNT == HUNG_TICK_COUNT) {
      reportHungSync(sync);
    }
    ChannelId channel = sync.file.getChannel();
    if (sync.tickCount >= HUNG_TICK_COUNT
        && hungChannels.size() < MAX_HUNG_SYNC_COUNT
        && sync.isSettled.compareAndSet(false, true)) {
      sync.isDetached = true;
      hungChannels.add(channel);
      round.skippedChannels.add(channel);
      hasUnrequestedWrites = true;
      hungSyncs.add(sync);
      round.startWorker();
    } else if (sync.tickCount == HUNG_TICK_COUNT) {
      round.overdueSyncs.add(sync);
    }
  }

  private void reportHungSync(FileSync sync) {
    failureListener.accept(
        Disk.createFailure(
            "sync",
            sync.file.getDirectory(),
            new IOException("a sync has not ended within " + (sync.tickCount - 1) + " s")));
  }

  private void startRoundIfIdle() {
    if (runningRound != null || isClosed || !(hasUnrequestedWrites || hasAnswerableRequest())) {
      return;
    }
    hasUnrequestedWrites = false;
    Round round = new Round();
    runningRound = round;
    while (!deferredWriters.isEmpty()) {
      deferredWriters.remove().run();
    }
    List<Syncable.Commit> commits = new ArrayList<>(modifiedFiles.size());
    for (Syncable file : modifiedFiles.toArray(NO_FILES)) {
      if (hungChannels.isEmpty() || !hungChannels.contains(file.getChannel())) {
        modifiedFiles.remove(file);
        FileSync sync = new FileSync(file);
        round.syncs.add(sync);
        commits.add(sync.commit);
      }
    }
    boolean hasWrites = !commits.isEmpty();
    round.batch = hasWrites ? wal.beginBatch(commits) : null;
    if (round.batch != null) {
      round.syncs.add(0, new FileSync(round.batch));
    }
    if (hasWrites) {
      diskExecutor.execute(round::syncFiles);
    } else {
      round.runWorker();
    }
  }

  private boolean hasAnswerableRequest() {
    return !requests.isEmpty()
        && (hungChannels.isEmpty()
            || requests.stream().anyMatch(request -> !request.coversAny(hungChannels)));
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

  private void finishRound(Round round, @Nullable StoreException storeLoss) {
    try {
      finishSyncs(round.listAttachedSyncs(), storeLoss);
      for (Request request : round.coveredRequests) {
        if (!request.coversAny(round.skippedChannels)) {
          requests.remove(request);
          request.callback.onResult(request.failure);
        }
      }
    } finally {
      runningRound = null;
      startRoundIfIdle();
    }
  }

  /** The requests that have waited for {@code sync} are answered by the next round. */
  private void finishHungSync(FileSync sync, @Nullable StoreException storeLoss) {
    try {
      finishSyncs(List.of(sync), storeLoss);
    } finally {
      hungChannels.remove(sync.file.getChannel());
      hungSyncs.remove(sync);
      hasUnrequestedWrites = true;
      startRoundIfIdle();
    }
  }

  private void finishSyncs(List<FileSync> syncs, @Nullable StoreException storeLoss) {
    List<FileSync> failedSyncs = new ArrayList<>(0);
    for (FileSync sync : syncs) {
      boolean isDurable = sync.failure == null && storeLoss == null;
      if (!isDurable) {
        failedSyncs.add(sync);
        modifiedFiles.add(sync.file);
      }
      sync.commit.finishCommit(isDurable);
    }
    if (failedSyncs.isEmpty() && storeLoss == null) {
      return;
    }
    failureListener.accept(
        storeLoss != null ? storeLoss : Objects.requireNonNull(failedSyncs.get(0).failure));
    // A failure also discards the writes that later requests cover.
    for (Request request : requests) {
      if (request.failure == null) {
        request.failure =
            storeLoss != null ? storeLoss : findFailure(failedSyncs, request.isCovered);
      }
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

  private final class Round {
    final Request[] coveredRequests = requests.toArray(NO_REQUESTS);
    final List<@Nullable ChannelId> skippedChannels = new ArrayList<>(hungChannels);
    final List<FileSync> syncs = new ArrayList<>();
    final AtomicInteger nextIndex = new AtomicInteger();

    /** A worker whose sync hangs leaves its share of this count to its replacement. */
    final AtomicInteger workerCount = new AtomicInteger(1);

    /** The hung syncs that the round cannot leave. */
    final List<FileSync> overdueSyncs = new ArrayList<>(0);

    /** The first of {@link #syncs}, if the round uses the write-ahead log. */
    WriteAheadLog.@Nullable Batch batch;

    /** A sync is detached only together with its channel. */
    List<FileSync> listAttachedSyncs() {
      if (skippedChannels.isEmpty()) {
        return syncs;
      }
      List<FileSync> attached = new ArrayList<>(syncs);
      attached.removeIf(sync -> sync.isDetached);
      return attached;
    }

    boolean isStalled() {
      return !overdueSyncs.isEmpty() && overdueSyncs.stream().anyMatch(FileSync::isRunning);
    }

    /** Runs as the first worker, and starts the others. */
    void syncFiles() {
      int fileCount = syncs.size();
      if (batch != null) {
        if (!runSync(nextIndex.getAndIncrement())) {
          return;
        }
        fileCount -= 1 + batch.getCoveredCount();
      }
      int helperCount = Math.max(0, Math.min(fileCount, MAX_WORKER_COUNT) - 1);
      workerCount.addAndGet(helperCount);
      for (int index = 0; index < helperCount; index++) {
        startWorker();
      }
      runWorker();
    }

    void startWorker() {
      if (!isClosed) {
        diskExecutor.execute(this::runWorker);
      }
    }

    /** Returns false if the sync has hung, so that another worker has replaced the caller. */
    private boolean runSync(int index) {
      FileSync sync = syncs.get(index);
      sync.syncFile();
      if (sync.isSettled.compareAndSet(false, true)) {
        return true;
      }
      StoreException storeLoss = checkStore();
      scheduleTask(() -> finishHungSync(sync, storeLoss));
      return false;
    }

    /** The last worker to end finishes the round. */
    void runWorker() {
      for (int index = nextIndex.getAndIncrement();
          index < syncs.size();
          index = nextIndex.getAndIncrement()) {
        if (!runSync(index)) {
          return;
        }
      }
      if (workerCount.decrementAndGet() == 0) {
        StoreException storeLoss = checkStore();
        scheduleTask(() -> finishRound(this, storeLoss));
      }
    }
  }

  private static final class Request {
    final Predicate<ChannelId> isCovered;
    final boolean awaitsDevice;
    final SyncCallback callback;
    @Nullable StoreException failure;

    Request(Predicate<ChannelId> isCovered, boolean awaitsDevice, SyncCallback callback) {
      this.awaitsDevice = awaitsDevice;
      this.isCovered = isCovered;
      this.callback = callback;
    }

    boolean coversAny(Collection<@Nullable ChannelId> channels) {
      return !channels.isEmpty()
          && channels.stream()
              .anyMatch(channel -> channel == null ? awaitsDevice : isCovered.test(channel));
    }
  }

  private static final class FileSync {
    final Syncable file;
    final Syncable.Commit commit;

    /** Set by the sync's end or by its timeout, whichever comes first. */
    final AtomicBoolean isSettled = new AtomicBoolean();

    @Nullable StoreException failure;
    int tickCount;
    boolean isDetached;
    volatile boolean isStarted;

    FileSync(Syncable file) {
      this.file = file;
      this.commit = file.prepareCommit();
    }

    boolean isRunning() {
      return isStarted && !isSettled.get();
    }

    void syncFile() {
      isStarted = true;
      try {
        commit.syncWrites();
      } catch (IOException e) {
        failure = Disk.createFailure("sync", file.getDirectory(), e);
      }
    }
  }
}
