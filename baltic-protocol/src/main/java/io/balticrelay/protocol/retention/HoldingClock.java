package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StoredValue;
import io.balticrelay.protocol.message.MessageHeader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Measures lower bounds on elapsed time, across restarts. Uptime always counts. The wall clock,
 * which also covers the time for which the device was off, counts only between two readings that
 * its neighbors' clocks have confirmed.
 */
final class HoldingClock {
  /** The largest difference between two wall clocks that agree. */
  private static final long TOLERANCE_MILLIS = 600_000;

  private static final int MAX_WITNESS_COUNT = 5;

  private final NodeContext context;
  private final StoredValue storedUptime;
  private long uptimeOffsetMillis;
  private final Set<Link> askedLinks = new HashSet<>();

  /** Each answering neighbor's wall time, less this device's monotonic time. */
  private final List<Long> witnessOffsetsMillis = new ArrayList<>();

  /**
   * A moment, by both clocks.
   *
   * @param uptimeMillis the total for which the processes on this store have run
   * @param wallTimeMillis 0 unless it is confirmed
   */
  record Reading(long uptimeMillis, long wallTimeMillis) {
    /** Returns a lower bound on the time from {@code earlier} to this reading. */
    long getMillisSince(Reading earlier) {
      boolean isConfirmed = wallTimeMillis > 0 && earlier.wallTimeMillis > 0;
      return Math.max(
          uptimeMillis - earlier.uptimeMillis,
          isConfirmed ? wallTimeMillis - earlier.wallTimeMillis - 2 * TOLERANCE_MILLIS : 0);
    }
  }

  HoldingClock(NodeContext context) {
    this.context = context;
    uptimeOffsetMillis = -context.getTimeMillis();
    storedUptime =
        new StoredValue(context, "uptime", writer -> writer.writeVarint(getUptimeMillis()));
    storedUptime.readEntries(reader -> uptimeOffsetMillis += reader.readVarint());
  }

  /** Asks some neighbors for their clocks, for the next {@link #takeReading}. */
  void askNeighbors() {
    askedLinks.clear();
    witnessOffsetsMillis.clear();
    for (Link link : context.getLinks()) {
      if (askedLinks.size() < MAX_WITNESS_COUNT && !link.isLiveLaneFull()) {
        askedLinks.add(link);
        link.sendFrame(new ClockFrame(true, 0));
      }
    }
  }

  void onClock(Link link, ClockFrame frame) {
    if (!frame.isRequest()) {
      if (askedLinks.remove(link)) {
        witnessOffsetsMillis.add(frame.wallTimeMillis() - context.getTimeMillis());
      }
    } else if (!link.isLiveLaneFull()) {
      link.sendFrame(new ClockFrame(false, getWallTimeMillis()));
    }
  }

  /**
   * The wall time is confirmed if at least two neighbors, and most that answered, agree with it.
   */
  Reading takeReading() {
    long wallTimeMillis = getWallTimeMillis();
    int agreeingCount = 0;
    for (long offsetMillis : witnessOffsetsMillis) {
      long errorMillis = context.getTimeMillis() + offsetMillis - wallTimeMillis;
      agreeingCount += Math.abs(errorMillis) <= TOLERANCE_MILLIS ? 1 : 0;
    }
    boolean isConfirmed = agreeingCount >= 2 && 2 * agreeingCount > witnessOffsetsMillis.size();
    askedLinks.clear();
    storedUptime.markDirty();
    storedUptime.flush();
    return new Reading(getUptimeMillis(), isConfirmed ? wallTimeMillis : 0);
  }

  private long getWallTimeMillis() {
    return MessageHeader.clampTimestamp(context.getWallTimeMillis());
  }

  private long getUptimeMillis() {
    return context.getTimeMillis() + uptimeOffsetMillis;
  }
}
