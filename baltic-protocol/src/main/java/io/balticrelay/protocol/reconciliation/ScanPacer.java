package io.balticrelay.protocol.reconciliation;

/**
 * Spaces the scans that a tick makes of all feeds of a backlog. Their cost does not fall with the
 * process's share of a core, and would otherwise displace the fetch that ends them.
 */
final class ScanPacer {
  private static final int FEEDS_PER_TICK = 128;
  private static final int MAX_SKIPPED_TICK_COUNT = 7;

  private int skippedTickCount = MAX_SKIPPED_TICK_COUNT;

  /** Returns whether this tick may scan {@code feedCount} feeds. Called once for each tick. */
  boolean tryScan(int feedCount) {
    boolean isDue =
        skippedTickCount >= Math.min(MAX_SKIPPED_TICK_COUNT, feedCount / FEEDS_PER_TICK);
    skippedTickCount = isDue ? 0 : skippedTickCount + 1;
    return isDue;
  }
}
