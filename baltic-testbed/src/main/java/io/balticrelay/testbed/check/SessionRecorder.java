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

/** Records one {@link DeviceRecord.Session} and its live latencies. */
final class SessionRecorder {
  /** If more backlog posts than this were unsaved at the start, catch-up is reported too long. */
  private static final int LAST_POST_COUNT = 32;

  private final RecorderContext context;
  private final int channel;
  private final ChannelMessages messages;
  private final Interval interval;
  private final DeliveredSet delivered;
  private final Deque<Delivery> lastBacklogPosts = new ArrayDeque<>(0);
  private final Deque<Delivery> overdueDeliveries = new ArrayDeque<>(0);
  private final BitSet latePosts = new BitSet(0);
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
  }

  boolean isCaughtUpSince(long timeMicros) {
    return caughtUpMicros <= timeMicros;
  }

  void recordClaim(long nowMicros) {
    claimMicros = Math.min(claimMicros, nowMicros);
    caughtUpMicros = Math.min(caughtUpMicros, nowMicros);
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
    if (postMicros < interval.startMicros()) {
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
        delivered.findMissing(interval.endMicros()));
  }

  /** A post cannot have been saved unless its author was active between it and the session. */
  private boolean isBacklog(int index) {
    if (index < messages.getHistoryCount()) {
      return true;
    }
    long postMicros = messages.getTimeMicros(index);
    return postMicros < interval.startMicros()
        && context
                .workload()
                .getTimeline(messages.getAuthor(index))
                .findTime(postMicros, DeviceState::isActive)
            < interval.startMicros();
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
    if (nowMicros - interval.startMicros() >= Limits.CATCH_UP_MICROS) {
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
