package io.balticrelay.protocol.context;

import io.balticrelay.protocol.port.Scheduler;
import org.jspecify.annotations.Nullable;

/** A reusable one-shot timer that keeps the earliest of the deadlines it is given. */
public final class Timer {
  private final Scheduler scheduler;
  private final Runnable task;
  private Scheduler.@Nullable Cancellable scheduledTask;
  private long deadlineMillis;

  public Timer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Runs the task after at most {@code delayMillis}. */
  public void scheduleWithin(long delayMillis) {
    // An overflowed deadline would precede all others, and so suppress them for ever.
    long nowMillis = scheduler.getTimeMillis();
    long requestedMillis = nowMillis + Math.min(delayMillis, Long.MAX_VALUE - nowMillis);
    if (scheduledTask != null && deadlineMillis <= requestedMillis) {
      return;
    }
    cancel();
    deadlineMillis = requestedMillis;
    scheduledTask = scheduler.schedule(delayMillis, this::runTask);
  }

  public void cancel() {
    if (scheduledTask != null) {
      scheduledTask.cancel();
      scheduledTask = null;
    }
  }

  private void runTask() {
    scheduledTask = null;
    task.run();
  }
}
