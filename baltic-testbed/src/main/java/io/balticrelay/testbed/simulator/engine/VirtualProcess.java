package io.balticrelay.testbed.simulator.engine;

import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a device's program: its timers, and whether it is running, paused, suspended or dead.
 */
public final class VirtualProcess implements Scheduler {
  /** The wall-clock time of virtual time 0. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private final EventLoop loop;

  private final List<Event> deferredEvents = new ArrayList<>();
  private boolean isAlive = true;
  private boolean isPaused;
  private boolean isSuspended;
  private long throttledUntilMicros = Long.MIN_VALUE;
  private long suspensionStartMicros;
  private long clockOriginMicros;
  private long lastEventMicros = -1;
  private long wakeUpCount;
  private long bootWallTimeMillis;
  private Runnable wakeUpListener = () -> {};

  /** Creates a process whose monotonic clock now shows {@code initialTimeMillis}. */
  public VirtualProcess(EventLoop loop, long initialTimeMillis) {
    this.loop = loop;
    this.clockOriginMicros = loop.getTimeMicros() - initialTimeMillis * 1000;
  }

  @Override
  public long getWallTimeMillis() {
    return EPOCH_MILLIS + Math.floorDiv(getVirtualTimeMicros(), 1000);
  }

  /** Sets the wall time of the machine's boot, which is also that boot's id. */
  public void setBootWallTime(long bootWallTimeMillis) {
    this.bootWallTimeMillis = bootWallTimeMillis;
  }

  @Override
  public BootTime readBootTime() {
    return new BootTime(bootWallTimeMillis, getWallTimeMillis() - bootWallTimeMillis);
  }

  @Override
  public long getTimeMillis() {
    return getClockMicros() / 1000;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    return scheduleMicros(delayMillis * 1000, task);
  }

  public Cancellable scheduleMicros(long delayMicros, Runnable task) {
    TimerEvent timer = new TimerEvent(task, getClockMicros() + delayMicros);
    loop.schedule(loop.getTimeMicros() + delayMicros, timer);
    return timer;
  }

  /** Returns the virtual time, which the protocol cannot see. */
  public long getVirtualTimeMicros() {
    return loop.getTimeMicros();
  }

  /**
   * Returns whether {@code event} may run now. While the process is frozen, the event is kept, and
   * scheduled again afterwards.
   */
  public boolean admitEvent(Event event) {
    if (isAlive && isFrozen()) {
      deferredEvents.add(event);
    }
    if (!isAlive || isFrozen()) {
      return false;
    }
    if (loop.getTimeMicros() != lastEventMicros) {
      wakeUpCount++;
      lastEventMicros = loop.getTimeMicros();
      wakeUpListener.run();
    }
    return true;
  }

  /** Calls {@code listener} before the first event of each instant. */
  public void setWakeUpListener(Runnable listener) {
    wakeUpListener = listener;
  }

  /** Returns the number of distinct instants at which the process has run. */
  public long getWakeUpCount() {
    return wakeUpCount;
  }

  /** Returns whether the process is paused, suspended or throttled. */
  public boolean isFrozen() {
    return isPaused || isSuspended || throttledUntilMicros != Long.MIN_VALUE;
  }

  /** Freezes the process, whose clocks run on, until the virtual time {@code endMicros}. */
  public void throttleUntil(long endMicros) {
    if (endMicros > throttledUntilMicros) {
      throttledUntilMicros = endMicros;
      loop.schedule(
          endMicros,
          () -> {
            if (throttledUntilMicros == endMicros) {
              throttledUntilMicros = Long.MIN_VALUE;
              scheduleDeferredEvents();
            }
          });
    }
  }

  /**
   * If the process is throttled, runs {@code task} at the present end of that throttle, even if the
   * throttle is extended. A dead, paused or suspended process skips it.
   */
  public void scheduleAtThrottleEnd(Runnable task) {
    if (throttledUntilMicros != Long.MIN_VALUE) {
      loop.schedule(
          throttledUntilMicros,
          () -> {
            if (isAlive && !isPaused && !isSuspended) {
              task.run();
            }
          });
    }
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Freezes the process and stops its monotonic clock. */
  public void suspendProcess() {
    isSuspended = true;
    suspensionStartMicros = loop.getTimeMicros();
  }

  public void wakeProcess() {
    isSuspended = false;
    clockOriginMicros += loop.getTimeMicros() - suspensionStartMicros;
    scheduleDeferredEvents();
  }

  public void pauseProcess() {
    isPaused = true;
  }

  public void resumeProcess() {
    isPaused = false;
    scheduleDeferredEvents();
  }

  /** Returns the monotonic clock. */
  public long getClockMicros() {
    return (isSuspended ? suspensionStartMicros : loop.getTimeMicros()) - clockOriginMicros;
  }

  private void scheduleDeferredEvents() {
    for (Event event : deferredEvents) {
      loop.schedule(loop.getTimeMicros(), event);
    }
    deferredEvents.clear();
  }

  /** Ends the process. Deferred packets run again, so that their senders see them as lost. */
  public void killProcess() {
    isAlive = false;
    resumeProcess();
  }

  private final class TimerEvent extends Event implements Cancellable {
    private final long dueClockMicros;
    private @Nullable Runnable task;

    TimerEvent(Runnable task, long dueClockMicros) {
      this.dueClockMicros = dueClockMicros;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    protected void run() {
      if (task != null && admitEvent(this)) {
        long remainingMicros = dueClockMicros - getClockMicros();
        if (remainingMicros > 0) {
          loop.schedule(loop.getTimeMicros() + remainingMicros, this);
        } else {
          task.run();
        }
      }
    }
  }
}
