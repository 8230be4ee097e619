package io.balticrelay.node.internal.execution;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs a limited number of tasks at once on another executor, and queues the rest. Thread-safe. */
public final class LimitedExecutor implements Executor {
  private final Executor delegate;
  private final int maxWorkerCount;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private int workerCount;

  /** A task with an optional continuation. */
  public interface Task {
    /** Returns the continuation, which runs on the same thread outside the limit, and may block. */
    @Nullable Runnable run();
  }

  public LimitedExecutor(Executor delegate, int maxWorkerCount) {
    this.delegate = delegate;
    this.maxWorkerCount = maxWorkerCount;
  }

  @Override
  public void execute(Runnable task) {
    submitTask(
        () -> {
          task.run();
          return null;
        });
  }

  /** Throws the delegate's failure to start a worker only if no other would run {@code task}. */
  public synchronized void submitTask(Task task) {
    tasks.add(task);
    try {
      startWorker();
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      if (workerCount == 0) {
        tasks.remove(task);
        throw e;
      }
    }
  }

  private synchronized void startWorker() {
    if (tryAddWorker()) {
      try {
        delegate.execute(this::runWorker);
      } catch (RejectedExecutionException | OutOfMemoryError e) {
        workerCount--;
        throw e;
      }
    }
  }

  private synchronized boolean tryAddWorker() {
    if (tasks.isEmpty() || workerCount == maxWorkerCount) {
      return false;
    }
    workerCount++;
    return true;
  }

  private void runWorker() {
    do {
      Runnable continuation = null;
      try {
        for (Task task; continuation == null && (task = pollTask()) != null; ) {
          continuation = task.run();
        }
      } finally {
        replaceWorker();
      }
      if (continuation != null) {
        continuation.run();
        // A continuation's interrupt flag would close the files that the next task reads.
        Thread.interrupted();
      }
    } while (tryAddWorker());
  }

  private synchronized @Nullable Task pollTask() {
    return tasks.poll();
  }

  private synchronized void replaceWorker() {
    workerCount--;
    try {
      startWorker();
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      // The calling thread takes the queued tasks after its continuation.
    }
  }
}
