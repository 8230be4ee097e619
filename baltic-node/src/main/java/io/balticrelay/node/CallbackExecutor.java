package io.balticrelay.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks that may block for any time. While a task is queued, one further worker is starting.
 * It joins the others only once they have stopped taking tasks, so blocked tasks delay no other for
 * long, and slow ones need few threads. Idle threads end by themselves, and no task is rejected.
 */
final class CallbackExecutor implements Executor {
  private static final int IDLE_TIMEOUT_SECONDS = 2;

  /** The workers that start without a stall. */
  private static final int MIN_WORKER_COUNT = 4;

  // The stall that adds a worker grows with their number, so tasks that share a lock limit it.
  private static final long STALL_MICROS_PER_WORKER = 250;
  private static final long MAX_STALL_MICROS = 50_000;

  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicLong takenTaskCount = new AtomicLong();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> awaitedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final Executor threads;

  /** A task that a thread waits for. It runs first, because that thread may be a worker. */
  interface AwaitedTask extends Runnable {}

  CallbackExecutor() {
    this(new DefaultThreadFactory("baltic-callback", true));
  }

  CallbackExecutor(ThreadFactory threadFactory) {
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            threadFactory);
  }

  @Override
  public void execute(Runnable task) {
    (task instanceof AwaitedTask ? awaitedTasks : tasks).add(task);
    startWorker();
  }

  private boolean hasTasks() {
    return !awaitedTasks.isEmpty() || !tasks.isEmpty();
  }

  private @Nullable Runnable pollTask() {
    Runnable task = awaitedTasks.poll();
    return task != null ? task : tasks.poll();
  }

  private void startWorker() {
    if (hasTasks() && isWorkerStarting.compareAndSet(false, true)) {
      try {
        threads.execute(this::runWorker);
      } catch (OutOfMemoryError e) {
        // The running workers take the tasks, and the next task or worker tries again.
        isWorkerStarting.set(false);
        LoggerFactory.getLogger(BalticNode.class)
            .warn("cannot start a thread for callbacks: {}", e.getMessage());
      }
    }
  }

  private void runWorker() {
    awaitStall();
    workerCount.incrementAndGet();
    isWorkerStarting.set(false);
    try {
      for (Runnable task = pollTask(); task != null; task = pollTask()) {
        takenTaskCount.incrementAndGet();
        startWorker();
        task.run();
        // One callback's interrupt flag must not reach the next.
        Thread.interrupted();
      }
    } finally {
      workerCount.decrementAndGet();
    }
  }

  /** Returns once the queue is empty, or the present workers do not suffice for it. */
  private void awaitStall() {
    long previousCount = -1;
    while (workerCount.get() >= MIN_WORKER_COUNT
        && hasTasks()
        && takenTaskCount.get() != previousCount) {
      previousCount = takenTaskCount.get();
      LockSupport.parkNanos(
          TimeUnit.MICROSECONDS.toNanos(
              Math.min(MAX_STALL_MICROS, STALL_MICROS_PER_WORKER * workerCount.get())));
    }
  }
}
