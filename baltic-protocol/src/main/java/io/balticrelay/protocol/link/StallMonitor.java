package io.balticrelay.protocol.link;

import io.balticrelay.protocol.port.Scheduler;

/**
 * A periodic timer that measures its own lateness. It is late while the protocol thread is busy or
 * waits for a core, and never because of a peer or a link.
 */
public final class StallMonitor {
  private static final int TICK_MILLIS = 40;
  private static final int SMOOTHING_MILLIS = 2_000;
  private static final double MAX_STALLED_FRACTION = 0.2;

  private final Scheduler scheduler;
  private final Runnable onTick;
  private long dueMillis = Long.MAX_VALUE;
  private long totalStallMillis;
  private double recentStallMillis;
  private double stalledFraction;
  private double periodMillis = SMOOTHING_MILLIS / 8.0;

  public StallMonitor(Scheduler scheduler, Runnable onTick) {
    this.scheduler = scheduler;
    this.onTick = onTick;
  }

  /** Schedules one tick, unless one is pending. Stalls are measured only until that tick. */
  public void requestTick() {
    if (dueMillis == Long.MAX_VALUE) {
      dueMillis = scheduler.getTimeMillis() + TICK_MILLIS;
      scheduler.schedule(TICK_MILLIS, this::runTick);
    }
  }

  /** Returns a clock that stands still while the tick is overdue. */
  public long getRunningMillis() {
    return Math.min(scheduler.getTimeMillis(), dueMillis) - totalStallMillis;
  }

  /** Returns the decaying maximum of the stalls. */
  public int getStallMillis() {
    return (int) recentStallMillis;
  }

  public boolean isCpuLimited() {
    return stalledFraction > MAX_STALLED_FRACTION;
  }

  private void runTick() {
    long stallMillis = Math.max(0, scheduler.getTimeMillis() - dueMillis);
    dueMillis = Long.MAX_VALUE;
    totalStallMillis += stallMillis;
    double elapsedMillis = (double) (TICK_MILLIS + stallMillis);
    // A new process decides on its sources within a few ticks, so its first stalls weigh more.
    periodMillis = Math.min(SMOOTHING_MILLIS, periodMillis + elapsedMillis);
    double weight = elapsedMillis / Math.max(elapsedMillis, periodMillis);
    stalledFraction += weight * (stallMillis / elapsedMillis - stalledFraction);
    recentStallMillis =
        Math.max(
            (double) Math.min(stallMillis, SMOOTHING_MILLIS), recentStallMillis * (1 - weight));
    onTick.run();
  }
}
