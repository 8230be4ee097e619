package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks one device's stream of one channel, and divides it into sessions. */
final class StreamRecorder {
  /**
   * Posts up to this long before a kill are checked for acknowledgements that preceded the sync.
   */
  private static final long REFETCH_MICROS = 2 * Micros.SECOND;

  final ClaimRecorder claims;
  final ForkRecorder forks;

  private final RecorderContext context;
  private final int channel;
  private final ChannelMessages messages;
  private final Deque<Interval> pendingIntervals;
  private final List<DeviceRecord.Session> sessions = new ArrayList<>();
  private final List<DeviceRecord.MessageEvent> earlierSkips = new ArrayList<>();
  private final List<DeviceRecord.MessageEvent> refetches = new ArrayList<>();
  private DeliveredSet delivered;
  private @Nullable SessionRecorder session;
  private long nextTransitionMicros;
  private int diskGeneration;
  private boolean isOpen = true;

  /** The offset that the reader is at. It is below {@link #lastOffset} while it reads again. */
  private long readOffset;

  private long lastOffset;

  /** The id at {@link #lastOffset}, or 0 if that is in the initial history. */
  private long lastPostId;

  private long storedCount;

  /** The last time in which the process was dead. */
  private @Nullable Interval downtime;

  StreamRecorder(RecorderContext context, int channel) {
    this.context = context;
    this.channel = channel;
    claims = new ClaimRecorder(context, channel);
    forks = new ForkRecorder(context, channel);
    messages = context.workload().getMessages(channel);
    pendingIntervals =
        new ArrayDeque<>(
            context
                .timeline()
                .findIntervals(
                    context.workload().getDurationMicros(),
                    state -> state.isActive() && state.channels().contains(channel)));
    int initialCount = context.workload().getInitialMessageCount(context.device(), channel);
    delivered = new DeliveredSet(context, channel, initialCount);
    readOffset = initialCount;
    lastOffset = initialCount;
    scheduleNextSession();
  }

  void recordOpen(long nowMicros, long afterOffset, long afterPostId, long newStoredCount) {
    advanceTime(nowMicros);
    checkDiskGeneration(nowMicros);
    if (newStoredCount < lastOffset) {
      reportFinding(
          Finding.LOST,
          nowMicros,
          "the store ends at offset " + newStoredCount + " after it delivered " + lastOffset);
    } else if (afterOffset == lastOffset) {
      checkLastPostId(nowMicros, afterPostId);
    }
    isOpen = true;
    readOffset = afterOffset;
    storedCount = newStoredCount;
    downtime =
        context.timeline().findIntervals(nowMicros, state -> !state.isRunning()).stream()
            .filter(interval -> interval.startMicros() < interval.endMicros())
            .reduce((earlier, later) -> later)
            .orElse(null);
  }

  void recordDelivery(
      long nowMicros, long offset, int author, long sequence, long postId, int size) {
    advanceTime(nowMicros);
    if (!isOpen || !advanceOffset(nowMicros, offset, postId)) {
      return;
    }
    int index = messages.findIndex(postId);
    if (index < 0) {
      reportFinding(
          Finding.CORRUPT,
          nowMicros,
          "offset " + offset + " has post id " + postId + ", which nobody posted here");
      return;
    }
    if (author != messages.getAuthor(index) || size != messages.getSize(index)) {
      reportFinding(
          Finding.CORRUPT,
          nowMicros,
          describeMessage(index) + " arrived with author index " + author + " and size " + size);
    }
    if (delivered.contains(index)) {
      reportFinding(
          Finding.DUPLICATE,
          nowMicros,
          describeMessage(index) + " arrived again at offset " + offset);
      return;
    }
    delivered.add(nowMicros, index, sequence);
    forks.recordDelivery(nowMicros, index, diskGeneration);
    boolean isFetched =
        offset > storedCount && (author != context.device() || isFromEarlierDisk(index));
    if (isFetched && nowMicros >= 0) {
      context.traffic().deliveredPayloadBytes += messages.getSize(index);
    }
    if (isFetched && downtime != null) {
      long ageMicros = downtime.startMicros() - messages.getTimeMicros(index);
      if (index >= messages.getHistoryCount() && ageMicros > 0 && ageMicros <= REFETCH_MICROS) {
        refetches.add(new DeviceRecord.MessageEvent(channel, index, downtime.endMicros()));
      }
    }
    if (session != null) {
      session.recordDelivery(nowMicros, index, isFetched);
    }
  }

  void recordClaim(long nowMicros, boolean isCaughtUp) {
    advanceTime(nowMicros);
    claims.recordChange(nowMicros, isCaughtUp);
    if (session != null && isCaughtUp) {
      session.recordClaim(nowMicros);
    }
  }

  void recordPreview(long nowMicros, long postId) {
    advanceTime(nowMicros);
    if (session != null) {
      session.recordRead(nowMicros, messages.findIndex(postId));
    }
  }

  /** Returns whether a session is in progress that had not caught up at {@code sinceMicros}. */
  boolean isCatchingUp(long sinceMicros, long nowMicros) {
    advanceTime(nowMicros);
    return session != null && !session.isCaughtUpSince(sinceMicros);
  }

  DeliveredSet getDelivered() {
    return delivered;
  }

  List<DeviceRecord.MessageEvent> getRefetches() {
    return refetches;
  }

  void finishStream(
      List<DeviceRecord.Session> allSessions, List<DeviceRecord.MessageEvent> allSkips) {
    advanceTime(context.workload().getDurationMicros());
    allSessions.addAll(sessions);
    allSkips.addAll(earlierSkips);
    allSkips.addAll(delivered.getSkips());
  }

  /** Returns false if the offset is read a second time. */
  private boolean advanceOffset(long nowMicros, long offset, long postId) {
    boolean isNext = offset == readOffset + 1;
    if (!isNext) {
      reportFinding(
          offset > readOffset ? Finding.GAP : Finding.ORDER,
          nowMicros,
          "offset " + offset + " follows offset " + readOffset);
    }
    readOffset = offset;
    if (isNext && offset <= lastOffset) {
      if (offset == lastOffset) {
        checkLastPostId(nowMicros, postId);
      }
      return false;
    }
    lastOffset = offset;
    lastPostId = postId;
    return true;
  }

  private void checkLastPostId(long nowMicros, long postId) {
    if (lastPostId != 0 && postId != lastPostId) {
      reportFinding(
          Finding.ORDER,
          nowMicros,
          "offset " + lastOffset + " has another message after a restart");
    }
  }

  private boolean isFromEarlierDisk(int index) {
    return context.timeline().getState(messages.getTimeMicros(index)).diskGeneration()
        != diskGeneration;
  }

  /** Runs the starts, deadlines and ends of sessions that are due. */
  private void advanceTime(long nowMicros) {
    while (nowMicros >= nextTransitionMicros) {
      Interval interval = pendingIntervals.getFirst();
      long deadline = interval.startMicros() + Limits.CATCH_UP_MICROS;
      if (session == null) {
        checkDiskGeneration(interval.startMicros());
        session = new SessionRecorder(context, channel, interval, delivered);
        nextTransitionMicros = Math.min(deadline, interval.endMicros());
        continue;
      }
      if (nextTransitionMicros == deadline) {
        session.recordDeadline();
      }
      if (nextTransitionMicros < interval.endMicros()) {
        nextTransitionMicros = interval.endMicros();
      } else {
        sessions.add(session.finishSession());
        session = null;
        pendingIntervals.removeFirst();
        scheduleNextSession();
      }
    }
  }

  private void scheduleNextSession() {
    nextTransitionMicros =
        pendingIntervals.isEmpty() ? Micros.NEVER : pendingIntervals.getFirst().startMicros();
  }

  /**
   * After a disk loss the app reads from offset 0. Until then, deliveries are the old process's.
   */
  private void checkDiskGeneration(long nowMicros) {
    int generation = context.timeline().getState(nowMicros).diskGeneration();
    if (generation > diskGeneration) {
      diskGeneration = generation;
      earlierSkips.addAll(delivered.getSkips());
      delivered = new DeliveredSet(context, channel, 0);
      forks.resetStream();
      lastOffset = 0;
      lastPostId = 0;
      isOpen = false;
    }
  }

  private String describeMessage(int index) {
    return context.workload().describeMessage(channel, index);
  }

  private void reportFinding(Finding finding, long nowMicros, String detail) {
    context.findings().add(finding, nowMicros, context.device(), channel, detail);
  }
}
