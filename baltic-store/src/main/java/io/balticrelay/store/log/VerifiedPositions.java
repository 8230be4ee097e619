package io.balticrelay.store.log;

import io.balticrelay.protocol.message.FeedPosition;
import java.util.HashSet;
import java.util.Set;

/**
 * The positions whose records a log has written or read in the last seconds. Announcements and
 * requests for acknowledgements name them repeatedly, and the index has only their short hashes.
 */
final class VerifiedPositions {
  /** A position stays for one to two generations, and so for at least one heartbeat interval. */
  private static final int GENERATION_TICK_COUNT = 3;

  private static final int MAX_GENERATION_SIZE = 1_024;

  private Set<FeedPosition> current = new HashSet<>();
  private Set<FeedPosition> previous = Set.of();
  private int tickCount;

  void add(FeedPosition position) {
    if (current.size() == MAX_GENERATION_SIZE) {
      startGeneration();
    }
    current.add(position);
  }

  boolean contains(FeedPosition position) {
    return current.contains(position) || previous.contains(position);
  }

  /** Called once a second. */
  void advanceTick() {
    if (++tickCount == GENERATION_TICK_COUNT) {
      startGeneration();
    }
  }

  private void startGeneration() {
    previous = current;
    current = new HashSet<>();
    tickCount = 0;
  }
}
