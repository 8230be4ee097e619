package io.balticrelay.node.internal.execution;

import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.port.Scheduler;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One node's protocol thread. The event loop may be shared, and may outlive the node. */
public final class EventLoopScheduler implements Scheduler, Executor {
  private final EventLoop eventLoop;
  private final LongSupplier monotonicClock;
  private final NodeEnvironment environment;
  private final long originNanos;
  private volatile boolean isStopped;

  public EventLoopScheduler(
      EventLoop eventLoop, LongSupplier monotonicClock, NodeEnvironment environment) {
    this.environment = environment;
    this.eventLoop = eventLoop;
    this.monotonicClock = monotonicClock;
    this.originNanos = monotonicClock.getAsLong();
  }

  @Override
  public long getWallTimeMillis() {
    return environment.getWallTimeMillis();
  }

  @Override
  public BootTime readBootTime() {
    return environment.readBootTime();
  }

  @Override
  public long getTimeMillis() {
    return (monotonicClock.getAsLong() - originNanos) / 1_000_000;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    ScheduledTask scheduledTask = new ScheduledTask(task);
    if (isStopped) {
      return scheduledTask;
    }
    if (delayMillis <= 0) {
      eventLoop.execute(scheduledTask);
    } else {
      scheduledTask.armTimer(
          monotonicClock.getAsLong(), TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
    return scheduledTask;
  }

  /** Runs {@code task} on the protocol thread, unless the node has stopped. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(new ScheduledTask(task));
    } catch (RejectedExecutionException e) {
      if (!isStopped) {
        throw e;
      }
    }
  }

  public boolean isProtocolThread() {
    return eventLoop.inEventLoop();
  }

  /** Discards all present and future tasks. */
  public void discardTasks() {
    isStopped = true;
  }

  private final class ScheduledTask implements Runnable, Cancellable {
    private final Runnable task;
    private @Nullable Future<?> future;
    private boolean isCancelled;

    ScheduledTask(Runnable task) {
      this.task = task;
    }

    /** Arms the timer again if {@link #monotonicClock} has stopped while the event loop's ran. */
    void armTimer(long startNanos, long delayNanos) {
      long remainingNanos = delayNanos - (monotonicClock.getAsLong() - startNanos);
      if (remainingNanos <= 0) {
        // A task of its own, so that the event loop logs its exception.
        eventLoop.execute(this);
      } else if (!isStopped) {
        future =
            eventLoop.schedule(
                () -> armTimer(startNanos, delayNanos), remainingNanos, TimeUnit.NANOSECONDS);
      }
    }

    @Override
    public void run() {
      if (!isCancelled && !isStopped) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      if (future != null) {
        future.cancel(false);
      }
    }
  }
}
