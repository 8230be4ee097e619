package io.balticrelay.protocol.link;

/**
 * Selects the ticks in which a component runs its periodic scans: each tick while it has pending
 * work or has had a recent event, and otherwise every {@link #IDLE_TICK_COUNT}th. The latter are
 * the retry of failed writes, and the fallback for changes that no event reports.
 */
public final class MaintenancePacer {
  /** Shorter than the 10 s for which a scan retains a link. */
  public static final int IDLE_TICK_COUNT = 6;

  /** Covers the round trip that follows an event, and the write of its result. */
  private static final int ACTIVE_TICK_COUNT = 3;

  private int activeTickCount = ACTIVE_TICK_COUNT;
  private boolean isDue = true;

  /** Makes the next ticks due. */
  public void recordEvent() {
    activeTickCount = ACTIVE_TICK_COUNT;
  }

  /**
   * Starts a tick, and returns {@link #isDue}.
   *
   * @param tickCount the same for all components, so that their idle scans share one tick
   */
  public boolean startTick(long tickCount, boolean hasPendingWork) {
    if (hasPendingWork) {
      recordEvent();
    }
    isDue = activeTickCount > 0 || tickCount % IDLE_TICK_COUNT == 0;
    activeTickCount = Math.max(0, activeTickCount - 1);
    return isDue;
  }

  /** Returns whether the next tick is due for an event, or for the last tick's pending work. */
  public boolean hasRecentEvent() {
    return activeTickCount > 0;
  }

  /** Returns whether the scans run in the current tick. */
  public boolean isDue() {
    return isDue;
  }
}
