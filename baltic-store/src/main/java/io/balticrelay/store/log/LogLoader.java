package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.index.IndexDamagedException;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Opens a store's logs, each on one thread at a time. A log is either absent or complete, since a
 * partly indexed one would look like an old disk. An opening that replays more records than a
 * memtable holds is a <i>rebuild</i>, for which no reader waits. Thread-safe, except where noted.
 */
public final class LogLoader {
  private final StoreContext context;
  private final Map<ChannelId, DiskChannelLog> logs;
  private final Set<ChannelId> rebuildingChannels = ConcurrentHashMap.newKeySet();

  /** The channels whose last opening has failed. Their readers wait for a delivery. */
  private final Set<ChannelId> failedChannels = ConcurrentHashMap.newKeySet();

  private final Lock lock = new ReentrantLock();
  private final Condition loadingChanged = lock.newCondition();

  /** Guarded by {@link #lock}. */
  private final Set<ChannelId> loadingChannels = new HashSet<>();

  /**
   * The failures of background openings, while their tasks run. They keep those tasks from opening
   * the log on the protocol thread. Another thread makes its own attempt.
   */
  private final Map<ChannelId, Failure> failures = new ConcurrentHashMap<>();

  /** Confined to the protocol thread. */
  private final Map<ChannelId, Queue<Runnable>> waitingTasks = new HashMap<>();

  private volatile boolean isClosed;

  private record Failure(StoreException exception, Thread taskThread) {}

  /** Adds each log that it opens to {@code logs}. */
  public LogLoader(StoreContext context, Map<ChannelId, DiskChannelLog> logs) {
    this.context = context;
    this.logs = logs;
  }

  /** Returns the log, and blocks for its rebuild if it needs one. */
  public DiskChannelLog awaitLog(ChannelId channel) {
    DiskChannelLog log = logs.get(channel);
    return log != null ? log : loadLog(channel, true);
  }

  /**
   * Returns the log, or else leaves its rebuild to a disk thread and throws as for index damage.
   */
  public DiskChannelLog getLog(ChannelId channel) {
    DiskChannelLog log = logs.get(channel);
    return log != null ? log : loadLog(channel, false);
  }

  public boolean isRebuilding(ChannelId channel) {
    return rebuildingChannels.contains(channel);
  }

  public boolean hasOpeningFailed(ChannelId channel) {
    return failedChannels.contains(channel);
  }

  /** Implements {@link MessageStore#prepareLog}, on the protocol thread. */
  public void prepareLog(ChannelId channel, Runnable task) {
    Queue<Runnable> earlierTasks = waitingTasks.get(channel);
    if (earlierTasks != null) {
      earlierTasks.add(task);
      if (logs.containsKey(channel)) {
        runTasks(channel, earlierTasks, Integer.MAX_VALUE, null);
      }
    } else if (logs.containsKey(channel) || Files.notExists(getPath(channel))) {
      task.run();
    } else {
      Queue<Runnable> tasks = new ArrayDeque<>();
      tasks.add(task);
      waitingTasks.put(channel, tasks);
      startOpening(channel, tasks);
    }
  }

  /** A failure reaches only the tasks that wait now, since its cause may end before a later one. */
  private void startOpening(ChannelId channel, Queue<Runnable> tasks) {
    int taskCount = tasks.size();
    context
        .committer()
        .runInBackground(
            () -> {
              try {
                awaitLog(channel);
                return () -> runTasks(channel, tasks, Integer.MAX_VALUE, null);
              } catch (StoreException e) {
                return () -> runTasks(channel, tasks, taskCount, e);
              }
            });
  }

  /** Aborts the openings, and waits for them, because they write files. */
  public void close() {
    isClosed = true;
    lock.lock();
    try {
      while (!loadingChannels.isEmpty()) {
        loadingChanged.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Runs the first {@code taskCount} tasks, and starts another opening for the rest. */
  private void runTasks(
      ChannelId channel, Queue<Runnable> tasks, int taskCount, @Nullable StoreException failure) {
    if (failure != null) {
      failures.put(channel, new Failure(failure, Thread.currentThread()));
    }
    int startedCount = 0;
    try {
      while (startedCount < taskCount && !tasks.isEmpty()) {
        startedCount++;
        tasks.remove().run();
      }
    } finally {
      failures.remove(channel);
      int remainingCount = taskCount - startedCount;
      if (tasks.isEmpty()) {
        waitingTasks.remove(channel, tasks);
      } else if (remainingCount == 0) {
        startOpening(channel, tasks);
      } else {
        // A task that throws must not block those behind it.
        context.committer().scheduleTask(() -> runTasks(channel, tasks, remainingCount, failure));
      }
    }
  }

  private DiskChannelLog loadLog(ChannelId channel, boolean awaitsRebuild) {
    beginLoading(channel, awaitsRebuild);
    try {
      DiskChannelLog log = logs.get(channel);
      if (log == null) {
        log = new DiskChannelLog(channel, context, unused -> onProgress(channel, awaitsRebuild));
        logs.put(channel, log);
        if (log.getOpenLog().getRetainedWeight() > 0) {
          context.committer().scheduleTask(context.listener()::onMemtableGrowth);
        }
        boolean hasFailed = failedChannels.remove(channel);
        if (rebuildingChannels.remove(channel) || hasFailed) {
          context.committer().scheduleTask(() -> context.listener().onDelivery(channel));
        }
      }
      return log;
    } catch (IOException e) {
      if (failedChannels.add(channel)) {
        context.committer().scheduleTask(() -> context.listener().onDelivery(channel));
      }
      throw context.reportFailure("open the log of channel " + channel, context.getDirectory(), e);
    } catch (CancellationException e) {
      context.committer().scheduleTask(() -> prepareLog(channel, () -> {}));
      throw createRefusal(channel);
    } finally {
      notifyWaiters(() -> loadingChannels.remove(channel));
    }
  }

  private void beginLoading(ChannelId channel, boolean awaitsRebuild) {
    Failure failure = failures.get(channel);
    if (failure != null && failure.taskThread().equals(Thread.currentThread())) {
      throw failure.exception();
    }
    lock.lock();
    try {
      while (true) {
        if (isClosed || (!awaitsRebuild && isRebuilding(channel))) {
          throw createRefusal(channel);
        }
        if (loadingChannels.add(channel)) {
          return;
        }
        loadingChanged.awaitUninterruptibly();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Follows each checkpoint of a rebuild, from which another thread or process can continue. */
  private void onProgress(ChannelId channel, boolean awaitsRebuild) {
    notifyWaiters(() -> rebuildingChannels.add(channel));
    if (isClosed || !awaitsRebuild) {
      throw new CancellationException();
    }
  }

  private void notifyWaiters(Runnable change) {
    lock.lock();
    try {
      change.run();
      loadingChanged.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private StoreException createRefusal(ChannelId channel) {
    return isClosed
        ? new StoreException("the store in " + context.getDirectory() + " is closed", false, null)
        : new StoreException(
            "the index in " + getPath(channel) + " is being rebuilt",
            false,
            new IndexDamagedException("it was missing or damaged when the log was opened"));
  }

  private Path getPath(ChannelId channel) {
    return SegmentDirectory.getChannelPath(context.getDirectory(), channel);
  }
}
