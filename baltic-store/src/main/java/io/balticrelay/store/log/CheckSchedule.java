package io.balticrelay.store.log;

import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.index.SegmentCheck.LostSpan;
import io.balticrelay.store.segment.SegmentDirectory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a log's segments are checked: all after the opening and then daily, and each again
 * after a read error. A tick is one second. Confined to the log's owner.
 */
public final class CheckSchedule {
  /** For this long after the opening, every unreadable segment delays acknowledgements. */
  public static final int MAX_OPENING_TICK_COUNT = 15;

  public static final int MAX_RETRY_TICK_COUNT = 16;
  public static final int PASS_INTERVAL_TICK_COUNT = 86_400;
  static final long NO_SEGMENT = -1;

  private final SegmentDirectory directory;

  /** The segments whose last check has failed, by start position. */
  private final Map<Long, Retry> retries = new TreeMap<>();

  private long tickCount;

  // The records that the pass over all segments has yet to check.
  private long passPosition;
  private long passEndPosition;

  /** The end of the records that have been checked at least once. */
  private long checkedPosition;

  private final long openingEndPosition;

  /** Begins a pass over a log that ends at {@code endPosition}. */
  CheckSchedule(SegmentDirectory directory, long endPosition) {
    this.directory = directory;
    passEndPosition = endPosition;
    openingEndPosition = endPosition;
  }

  /** Counts a tick, in a log that ends at {@code endPosition}. */
  void advanceTick(long endPosition) {
    if (++tickCount % PASS_INTERVAL_TICK_COUNT == 0 && passPosition >= passEndPosition) {
      passPosition = 0;
      passEndPosition = endPosition;
    }
  }

  /** Returns the start of a segment that the caller must check, or {@link #NO_SEGMENT}. */
  long takeDueSegment() {
    for (Map.Entry<Long, Retry> retry : retries.entrySet()) {
      if (retry.getValue().dueTick <= tickCount) {
        retry.getValue().dueTick = Long.MAX_VALUE;
        return retry.getKey();
      }
    }
    if (passPosition >= passEndPosition) {
      return NO_SEGMENT;
    }
    long startPosition = directory.findStartPosition(passPosition);
    passPosition = directory.findEndPosition(startPosition);
    return startPosition;
  }

  /** Reports the end of the check that {@link #takeDueSegment} has started. */
  void finishDueCheck() {
    checkedPosition = Math.max(checkedPosition, passPosition);
  }

  /** Implements the result of {@link MessageStore#requestOpeningCheck}. */
  boolean isOpeningCheckPending() {
    for (Retry retry : retries.values()) {
      if (retry.isOpeningCheck || tickCount < MAX_OPENING_TICK_COUNT) {
        return true;
      }
    }
    return checkedPosition < openingEndPosition;
  }

  /** Returns the messages of a segment that count as lost only because they were unreadable. */
  List<LostSpan> getAbandonedSpans(long startPosition) {
    Retry retry = retries.get(startPosition);
    return retry == null ? List.of() : retry.abandonedSpans;
  }

  void recordSuccess(long startPosition) {
    retries.remove(startPosition);
  }

  /** Schedules another check of a segment, and updates {@link #getAbandonedSpans}. */
  void recordFailure(long startPosition, List<LostSpan> unreadableSpans) {
    Retry retry =
        retries.computeIfAbsent(
            startPosition, unused -> new Retry(tickCount, checkedPosition < openingEndPosition));
    long failedTickCount = tickCount - retry.firstTick;
    retry.dueTick = tickCount + Math.max(1, Math.min(failedTickCount / 2, MAX_RETRY_TICK_COUNT));
    if (failedTickCount >= ReadErrorTimeout.LOSS_DELAY_TICK_COUNT) {
      retry.abandonedSpans = unreadableSpans;
      retry.isOpeningCheck = false;
    }
  }

  private static final class Retry {
    final long firstTick;
    long dueTick;
    List<LostSpan> abandonedSpans = List.of();

    /** Whether the first pass has found the error, and the messages do not count as lost yet. */
    boolean isOpeningCheck;

    Retry(long firstTick, boolean isOpeningCheck) {
      this.isOpeningCheck = isOpeningCheck;
      this.firstTick = firstTick;
    }
  }
}
