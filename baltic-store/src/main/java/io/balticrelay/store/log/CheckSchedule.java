package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.index.SegmentCheck.LostSpan;
import io.balticrelay.store.segment.SegmentDirectory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides when a log's records are checked: all segments in a daily pass, each segment again after
 * a read error, and each feed before its first acknowledgement since the opening. A tick is one
 * second. Confined to the log's owner.
 */
public final class CheckSchedule {
  /** For this long after the opening, every unreadable segment delays acknowledgements. */
  public static final int MAX_OPENING_TICK_COUNT = 15;

  public static final int MAX_RETRY_TICK_COUNT = 16;
  public static final int PASS_INTERVAL_TICK_COUNT = 86_400;
  static final long NO_SEGMENT = -1;

  /** A shorter log is read whole after each opening, which costs no more than to record a pass. */
  public static final int MIN_RECORDED_LOG_BYTES = 1 << 20;

  private final SegmentDirectory directory;

  /** The segments whose last check has failed, by start position. */
  private final Map<Long, Retry> retries = new TreeMap<>();

  private long tickCount;

  // The records that the pass over all segments has yet to check.
  private long passPosition;
  private long passEndPosition;

  /** The end of the log's prefix that has been checked since the opening. */
  private long checkedPosition;

  private final long openingEndPosition;
  private long nextPassTick = PASS_INTERVAL_TICK_COUNT;

  /** Whether acknowledgements and pruning wait for a pass over the whole log. */
  private boolean isWholeCheckRequired;

  private final Set<MemberId> requestedFeeds = new LinkedHashSet<>();
  private final Set<MemberId> intactFeeds = new HashSet<>();

  /**
   * Continues the pass over a log that ends at {@code endPosition}, or begins one if that is due.
   */
  CheckSchedule(SegmentDirectory directory, long endPosition, CheckProgress progress) {
    this.directory = directory;
    passEndPosition = endPosition;
    openingEndPosition = endPosition;
    isWholeCheckRequired = !isRecorded(directory, endPosition);
    if (progress.position() < endPosition) {
      passPosition = progress.position();
    } else if (progress.ageSeconds() < PASS_INTERVAL_TICK_COUNT) {
      passPosition = endPosition;
      nextPassTick -= progress.ageSeconds();
    }
  }

  /** Returns whether a log that ends at {@code endPosition} has a {@link CheckProgress}. */
  static boolean isRecorded(SegmentDirectory directory, long endPosition) {
    return endPosition - directory.getStartPositions().first() >= MIN_RECORDED_LOG_BYTES;
  }

  /** Counts a tick, in a log that ends at {@code endPosition}. */
  void advanceTick(long endPosition) {
    if (++tickCount >= nextPassTick && passPosition >= passEndPosition) {
      nextPassTick = tickCount + PASS_INTERVAL_TICK_COUNT;
      passPosition = 0;
      passEndPosition = endPosition;
    }
  }

  /** Returns the start of a segment that the caller must check, or {@link #NO_SEGMENT}. */
  long takeDueSegment(boolean isPassPostponed) {
    for (Map.Entry<Long, Retry> retry : retries.entrySet()) {
      if (retry.getValue().dueTick <= tickCount) {
        retry.getValue().dueTick = Long.MAX_VALUE;
        return retry.getKey();
      }
    }
    if (passPosition >= passEndPosition || (isPassPostponed && !isWholeCheckRequired)) {
      return NO_SEGMENT;
    }
    long startPosition = directory.findStartPosition(passPosition);
    passPosition = directory.findEndPosition(startPosition);
    return startPosition;
  }

  /** Reports the end of the check that {@link #takeDueSegment} has started. */
  void finishDueCheck(long startPosition) {
    if (startPosition <= Math.max(checkedPosition, directory.getStartPositions().first())) {
      checkedPosition =
          Math.max(
              checkedPosition, Math.min(directory.findEndPosition(startPosition), passEndPosition));
    }
  }

  /** Returns the position of a {@link CheckProgress}. An unreadable segment keeps the pass due. */
  long getProgressPosition() {
    if (!retries.isEmpty()) {
      return 0;
    }
    return passPosition < passEndPosition ? passPosition : CheckProgress.COMPLETE;
  }

  /** Reads all that no pass has read since the opening, as after a sign of damage. */
  void requireWholeCheck() {
    isWholeCheckRequired = true;
    passPosition =
        checkedPosition < openingEndPosition
            ? Math.min(passPosition, checkedPosition)
            : passPosition;
  }

  /** Implements {@link MessageStore#requestFeedCheck}. */
  boolean requestFeedCheck(MemberId author) {
    if (!isWholeCheckRequired
        && checkedPosition < openingEndPosition
        && !intactFeeds.contains(author)) {
      requestedFeeds.add(author);
      return true;
    }
    return isOpeningCheckPending();
  }

  List<MemberId> listRequestedFeeds() {
    return new ArrayList<>(requestedFeeds);
  }

  void finishFeedCheck(List<MemberId> authors, boolean areIntact) {
    authors.forEach(requestedFeeds::remove);
    if (areIntact) {
      intactFeeds.addAll(authors);
    } else {
      requestedFeeds.clear();
      requireWholeCheck();
    }
  }

  /** Returns whether damage that the log had at its opening is still being searched for. */
  boolean isOpeningCheckPending() {
    for (Retry retry : retries.values()) {
      if (retry.isOpeningCheck || tickCount < MAX_OPENING_TICK_COUNT) {
        return true;
      }
    }
    return isWholeCheckRequired && checkedPosition < openingEndPosition;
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
