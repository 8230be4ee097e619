package io.balticrelay.node.internal.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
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
 * Runs tasks that may block for any time. Idle threads end by themselves, and no task is rejected.
 *
 * <p>Each of several queues has its own workers, so the backlog of one delays no other. One queue
 * has the ordinary tasks, and one those that a thread waits for. A future that a task creates
 * completes in the next queue, since that task may wait for it in a way that marks nothing.
 */
public final class CallbackExecutor implements Executor {
  private static final int IDLE_TIMEOUT_SECONDS = 2;

  /** The workers of one queue that start without a stall. */
  private static final int MIN_WORKER_COUNT = 4;

  // The stall that adds a worker grows with their number, so tasks that share a lock limit it.
  private static final long STALL_MICROS_PER_WORKER = 250;
  private static final long MAX_STALL_MICROS = 50_000;

  /** The length of the ring of queues after each of the two first queues. */
  private static final int NESTED_QUEUE_COUNT = 8;

  @SuppressWarnings("ThreadLocalUsage") // A thread is a worker of only one executor.
  private final ThreadLocal<TaskQueue> currentQueue = new ThreadLocal<>();

  private final List<TaskQueue> queues = new ArrayList<>();
  private final TaskQueue awaitedQueue = createQueues();
  private final TaskQueue ordinaryQueue = createQueues();
  private final Executor threads;

  /** A task that a thread waits for. That thread may be a worker. */
  public interface AwaitedTask extends Runnable {}

  CallbackExecutor() {
    this(new DefaultThreadFactory("baltic-callback", true));
  }

  public CallbackExecutor(ThreadFactory threadFactory) {
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            threadFactory);
  }

  /** Creates a queue and the ring after it, and returns that queue. */
  private TaskQueue createQueues() {
    int firstIndex = queues.size();
    for (int depth = 0; depth <= NESTED_QUEUE_COUNT; depth++) {
      queues.add(new TaskQueue(firstIndex + 1 + depth % NESTED_QUEUE_COUNT));
    }
    return queues.get(firstIndex);
  }

  @Override
  public void execute(Runnable task) {
    ordinaryQueue.execute(task);
  }

  /** Returns the executor that completes a future which the calling thread creates. */
  public Executor selectExecutor() {
    TaskQueue queue = currentQueue.get();
    return queue == null ? ordinaryQueue : queues.get(queue.nextIndex);
  }

  /**
   * While a task is queued, one further worker is starting. It joins the others only once they have
   * stopped taking tasks, so blocked tasks delay no other for long, and slow ones need few threads.
   */
  private final class TaskQueue implements Executor {
    private final int nextIndex;
    private final Deque<Runnable> tasks = new ConcurrentLinkedDeque<>();
    private final AtomicInteger workerCount = new AtomicInteger();
    private final AtomicLong takenTaskCount = new AtomicLong();
    private final AtomicBoolean isWorkerStarting = new AtomicBoolean();

    /** Whether the last start of a worker has failed. The workers of all queues then help. */
    private volatile boolean hasStartFailed;

    TaskQueue(int nextIndex) {
      this.nextIndex = nextIndex;
    }

    @Override
    public void execute(Runnable task) {
      TaskQueue queue = task instanceof AwaitedTask ? awaitedQueue : this;
      queue.tasks.add(task);
      queue.startWorker();
    }

    private @Nullable Runnable pollTask() {
      for (TaskQueue queue : queues) {
        Runnable task = queue.hasStartFailed ? queue.tasks.poll() : null;
        if (task != null) {
          return task;
        }
      }
      return tasks.poll();
    }

    private void startWorker() {
      if (!tasks.isEmpty() && isWorkerStarting.compareAndSet(false, true)) {
        try {
          threads.execute(this::runWorker);
        } catch (OutOfMemoryError e) {
          // The running workers take the tasks, and the next task or worker tries again.
          hasStartFailed = true;
          isWorkerStarting.set(false);
          LoggerFactory.getLogger(CallbackExecutor.class)
              .warn("cannot start a thread for callbacks: {}", e.getMessage());
        }
      }
    }

    private void runWorker() {
      hasStartFailed = false;
      currentQueue.set(this);
      awaitStall();
      int workerNumber = workerCount.incrementAndGet();
      isWorkerStarting.set(false);
      try {
        // Every second added worker begins with the newest task, so that a backlog of blocking
        // tasks delays no later one for long.
        Runnable newest =
            workerNumber > MIN_WORKER_COUNT && workerNumber % 2 == 0 ? tasks.pollLast() : null;
        for (Runnable task = newest == null ? pollTask() : newest;
            task != null;
            task = pollTask()) {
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
          && !tasks.isEmpty()
          && takenTaskCount.get() != previousCount) {
        previousCount = takenTaskCount.get();
        LockSupport.parkNanos(
            TimeUnit.MICROSECONDS.toNanos(
                Math.min(MAX_STALL_MICROS, STALL_MICROS_PER_WORKER * workerCount.get())));
      }
    }
  }
}
