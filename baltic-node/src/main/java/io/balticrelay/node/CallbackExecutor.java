package io.balticrelay.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks that may block for any time, so that no task waits for another. While a task is
 * queued, one worker is starting; unlike a cached pool, a burst of short tasks thus needs few
 * threads. Idle threads end by themselves, and no task is ever rejected.
 */
final class CallbackExecutor implements Executor {
  private static final int IDLE_TIMEOUT_SECONDS = 2;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final Executor threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("baltic-callback", true));

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startWorker();
  }

  private void startWorker() {
    if (!tasks.isEmpty() && isWorkerStarting.compareAndSet(false, true)) {
      threads.execute(this::runTasks);
    }
  }

  private void runTasks() {
    isWorkerStarting.set(false);
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      startWorker();
      task.run();
      // One callback's interrupt flag must not reach the next.
      Thread.interrupted();
    }
  }
}
