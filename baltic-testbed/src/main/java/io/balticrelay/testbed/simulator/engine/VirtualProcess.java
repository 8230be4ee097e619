package io.balticrelay.testbed.simulator.engine;

import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a device's program: its timers, and whether it is running, paused or dead. */
public final class VirtualProcess implements Scheduler {
  /** The wall-clock time of virtual time 0. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private final EventLoop loop;
  private final long clockOriginMicros;
  private final List<Event> deferredEvents = new ArrayList<>();
  private boolean isAlive = true;
  private boolean isPaused;

  /** Creates a process whose monotonic clock now shows {@code initialTimeMillis}. */
  public VirtualProcess(EventLoop loop, long initialTimeMillis) {
    this.loop = loop;
    this.clockOriginMicros = loop.getTimeMicros() - initialTimeMillis * 1000;
  }

  @Override
  public long getWallTimeMillis() {
    return EPOCH_MILLIS + Math.floorDiv(getVirtualTimeMicros(), 1000);
  }

  @Override
  public long getTimeMillis() {
    return (loop.getTimeMicros() - clockOriginMicros) / 1000;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return scheduleMicros(delayMillis * 1000, task);
  }

  public Timer scheduleMicros(long delayMicros, Runnable task) {
    TimerEvent timer = new TimerEvent(task);
    loop.schedule(loop.getTimeMicros() + delayMicros, timer);
    return timer;
  }

  /** Returns the virtual time, which the protocol cannot see. */
  public long getVirtualTimeMicros() {
    return loop.getTimeMicros();
  }

  /**
   * Returns whether {@code event} may run now. While the process is paused, the event is kept and
   * scheduled again by {@link #resumeProcess}.
   */
  public boolean admitEvent(Event event) {
    if (isAlive && isPaused) {
      deferredEvents.add(event);
    }
    return isAlive && !isPaused;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void pauseProcess() {
    isPaused = true;
  }

  public void resumeProcess() {
    isPaused = false;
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

  private final class TimerEvent extends Event implements Timer {
    private @Nullable Runnable task;

    TimerEvent(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    protected void run() {
      if (task != null && admitEvent(this)) {
        task.run();
      }
    }
  }
}
