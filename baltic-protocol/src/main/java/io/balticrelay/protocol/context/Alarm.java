package io.balticrelay.protocol.context;

import io.balticrelay.protocol.port.Scheduler;
import org.jspecify.annotations.Nullable;

/** A reusable one-shot timer that keeps the earliest of the deadlines it is given. */
public final class Alarm {
  private final Scheduler scheduler;
  private final Runnable task;
  private Scheduler.@Nullable Timer timer;
  private long deadlineMillis;

  public Alarm(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  /** Runs the task after at most {@code delayMillis}. */
  public void scheduleWithin(long delayMillis) {
    // An overflowed deadline would precede all others, and so suppress them for ever.
    long nowMillis = scheduler.getTimeMillis();
    long requestedMillis = nowMillis + Math.min(delayMillis, Long.MAX_VALUE - nowMillis);
    if (timer != null && deadlineMillis <= requestedMillis) {
      return;
    }
    cancel();
    deadlineMillis = requestedMillis;
    timer = scheduler.schedule(delayMillis, this::runTask);
  }

  public void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runTask() {
    timer = null;
    task.run();
  }
}
