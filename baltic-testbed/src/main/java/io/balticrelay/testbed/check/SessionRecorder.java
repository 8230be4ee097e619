package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Delivery;
import io.balticrelay.testbed.check.DeviceRecord.Missing;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Records one {@link DeviceRecord.Session} and its live latencies. */
final class SessionRecorder {
  /** If more backlog posts than this were unsaved at the start, catch-up is reported too long. */
  private static final int LAST_POST_COUNT = 32;

  /** More than the report needs, because some may have been unsaved at the start. */
  private static final int RECENT_CANDIDATE_COUNT = Limits.RECENT_MESSAGE_COUNT + LAST_POST_COUNT;

  private final RecorderContext context;
  private final int channel;
  private final ChannelMessages messages;
  private final Interval interval;
  private final DeliveredSet delivered;
  private final Deque<Delivery> lastBacklogPosts = new ArrayDeque<>(0);
  private final Deque<Delivery> overdueDeliveries = new ArrayDeque<>(0);
  private final BitSet latePosts = new BitSet(0);
  private final Deque<Interval> lags = new ArrayDeque<>(0);
  private final Map<Integer, Long> readTimesByRecentIndex = new TreeMap<>();
  private long remainingBacklogCount;
  private long fetchedBytes;
  private long firstMessageMicros = Micros.NEVER;
  private long claimMicros = Micros.NEVER;
  private long earlierBacklogMicros;
  private Missing overdue = Missing.NONE;

  /** The earliest of the node's claim, the backlog's end and the promised time. */
  private long caughtUpMicros;

  SessionRecorder(RecorderContext context, int channel, Interval interval, DeliveredSet delivered) {
    this.context = context;
    this.channel = channel;
    this.interval = interval;
    this.delivered = delivered;
    messages = context.workload().getMessages(channel);
    long start = interval.startMicros();
    earlierBacklogMicros = start;
    remainingBacklogCount =
        delivered.streamMissing(messages.countBefore(start)).filter(this::isBacklog).count();
    caughtUpMicros = remainingBacklogCount == 0 ? start : start + Limits.CATCH_UP_MICROS;
    IntStream.iterate(messages.countBefore(start) - 1, index -> index >= 0, index -> index - 1)
        .filter(this::isBacklog)
        .limit(RECENT_CANDIDATE_COUNT)
        .filter(index -> !delivered.contains(index))
        .forEach(index -> readTimesByRecentIndex.put(index, Micros.NEVER));
  }

  boolean isCaughtUpSince(long timeMicros) {
    return caughtUpMicros <= timeMicros;
  }

  void recordClaim(long nowMicros) {
    claimMicros = Math.min(claimMicros, nowMicros);
    caughtUpMicros = Math.min(caughtUpMicros, nowMicros);
  }

  /** Records that the app can read a message, in the stream or in a page of the history. */
  void recordRead(long nowMicros, int index) {
    readTimesByRecentIndex.replace(index, Micros.NEVER, nowMicros);
  }

  void recordDeadline() {
    overdue = delivered.findMissing(interval.startMicros());
  }

  /** Records a first delivery. {@code isFetched} if it came over the network. */
  void recordDelivery(long nowMicros, int index, boolean isFetched) {
    if (isBacklog(index)) {
      recordBacklog(nowMicros, index, isFetched);
    }
    long postMicros = messages.getTimeMicros(index);
    if (index >= messages.getHistoryCount()
        && nowMicros - postMicros > Limits.LATE_DELIVERY_MICROS) {
      recordLag(nowMicros, index);
    }
    if (postMicros < interval.startMicros()) {
      recordRead(nowMicros, index);
      return;
    }
    if (nowMicros - postMicros > Limits.LATE_DELIVERY_MICROS) {
      latePosts.set(index - messages.getHistoryCount());
    }
    if (isFetched) {
      context.traffic().liveDeliveryCount++;
      recordLatency(nowMicros, postMicros, messages.getAuthor(index));
    }
  }

  DeviceRecord.Session finishSession() {
    return new DeviceRecord.Session(
        channel,
        interval,
        fetchedBytes,
        firstMessageMicros,
        claimMicros,
        List.copyOf(lastBacklogPosts),
        earlierBacklogMicros,
        overdue,
        List.copyOf(overdueDeliveries),
        latePosts,
        List.copyOf(lags),
        readTimesByRecentIndex.entrySet().stream()
            .map(entry -> new Delivery(entry.getKey(), entry.getValue()))
            .toList(),
        delivered.findMissing(interval.endMicros()));
  }

  /** A post cannot have been saved unless its author was active between it and the session. */
  private boolean isBacklog(int index) {
    if (index < messages.getHistoryCount()) {
      return true;
    }
    return messages.getTimeMicros(index) < interval.startMicros()
        && findSendTime(index) < interval.startMicros();
  }

  /** Returns the first time at which a post could leave its author. */
  private long findSendTime(int index) {
    return context
        .workload()
        .getTimeline(messages.getAuthor(index))
        .findTime(messages.getTimeMicros(index), DeviceState::isActive);
  }

  private void recordLag(long nowMicros, int index) {
    long startMicros = findSendTime(index);
    if (startMicros < nowMicros - Limits.LATE_DELIVERY_MICROS) {
      while (!lags.isEmpty() && lags.getLast().endMicros() >= startMicros) {
        startMicros = Math.min(startMicros, lags.removeLast().startMicros());
      }
      lags.addLast(new Interval(startMicros, nowMicros));
    }
  }

  private void recordBacklog(long nowMicros, int index, boolean isFetched) {
    if (isFetched) {
      fetchedBytes += messages.getSize(index);
      firstMessageMicros = Math.min(firstMessageMicros, nowMicros);
    }
    if (index < messages.getHistoryCount()) {
      lastBacklogPosts.clear();
      earlierBacklogMicros = nowMicros;
    } else {
      if (lastBacklogPosts.size() == LAST_POST_COUNT) {
        earlierBacklogMicros = lastBacklogPosts.removeFirst().timeMicros();
      }
      lastBacklogPosts.addLast(new Delivery(index, nowMicros));
    }
    if (nowMicros - interval.startMicros() >= Limits.CLAIM_MICROS) {
      recordOverdue(nowMicros, index);
    }
    if (--remainingBacklogCount == 0) {
      caughtUpMicros = Math.min(caughtUpMicros, nowMicros);
    }
  }

  /** Keeps one message for each second: the oldest, which the most members hold. */
  private void recordOverdue(long nowMicros, int index) {
    long secondStartMicros = nowMicros - (nowMicros - interval.startMicros()) % Micros.SECOND;
    Delivery last = overdueDeliveries.peekLast();
    if (last != null && last.timeMicros() >= secondStartMicros) {
      if (last.index() < index) {
        return;
      }
      overdueDeliveries.removeLast();
    }
    overdueDeliveries.addLast(new Delivery(index, nowMicros));
  }

  private void recordLatency(long nowMicros, long postMicros, int author) {
    DeviceTimeline authorTimeline = context.workload().getTimeline(author);
    if (!isCaughtUpSince(postMicros) || !authorTimeline.getState(postMicros).isActive()) {
      return;
    }
    long marginEnd = postMicros + Limits.HEALTH_MARGIN_MICROS;
    boolean isHealthy =
        authorTimeline.isHealthy(postMicros - Limits.HEALTH_MARGIN_MICROS, marginEnd)
            && context.timeline().isHealthy(postMicros, marginEnd)
            && !context
                .workload()
                .getPartitions()
                .areSeparated(author, context.device(), postMicros, marginEnd);
    context.liveLatency().add(postMicros, nowMicros - postMicros, isHealthy);
  }
}
