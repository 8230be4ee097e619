package io.balticrelay.transport;

import io.balticrelay.protocol.port.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task at a deadline that moves with most packets, or before it. The timer stays unless it
 * is early by more than half of the delay; replacing it then costs less than its wake-up.
 */
final class DeadlineTimer {
  static final long NEVER = Long.MAX_VALUE;

  private final Network network;
  private final StallMeter stalls;
  private final Runnable task;
  private Scheduler.@Nullable Cancellable timer;
  private long timerMicros = NEVER;

  DeadlineTimer(Network network, StallMeter stalls, Runnable task) {
    this.network = network;
    this.stalls = stalls;
    this.task = task;
  }

  void setDeadline(long deadlineMicros, long nowMicros) {
    stalls.recordLateness(nowMicros - timerMicros, nowMicros);
    if (deadlineMicros < timerMicros || deadlineMicros - timerMicros > timerMicros - nowMicros) {
      cancel();
      if (deadlineMicros != NEVER) {
        timerMicros = deadlineMicros;
        timer = network.scheduleTask(Math.max(1, deadlineMicros - nowMicros), this::runTask);
      }
    }
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    timerMicros = NEVER;
  }

  private void runTask() {
    long nowMicros = network.getTimeMicros();
    stalls.recordLateness(nowMicros - timerMicros, nowMicros);
    timer = null;
    timerMicros = NEVER;
    task.run();
  }
}
