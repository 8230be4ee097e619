package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Checks the device stream: each author's order across channels, no duplicate, and no message held
 * without cause.
 */
final class DeviceStreamChecker {
  /**
   * A message whose predecessors were all delivered this long before the end must be in the stream
   * by then.
   */
  private static final long MERGE_MICROS = 10 * Micros.SECOND;

  /**
   * A stream that delivers history from before the run this shortly before the end is replaying.
   */
  private static final long REPLAY_MICROS = 2 * Micros.SECOND;

  /** The same for a node that is catching up, and may leave 3 s between two batches. */
  private static final long THROTTLED_REPLAY_MICROS = 5 * Micros.SECOND;

  /** An author knows its earlier messages only within one disk. */
  private record AuthorDisk(int author, int generation) {}

  private record Message(int channel, int index, long postMicros) {}

  private final RecorderContext context;
  private final Workload workload;
  private final LongPredicate isCaughtUpSince;
  private final Map<Integer, BitSet> mergedByChannel = new HashMap<>();
  private final Map<Integer, BitSet> expectedByChannel = new TreeMap<>();
  private final Map<AuthorDisk, Message> newestMessages = new HashMap<>();
  private boolean isOpen;
  private long lastHistoryMicros = Long.MIN_VALUE;
  private long lastOffset;

  /** {@code isCaughtUpSince} tests all followed channels from the given time to the run's end. */
  DeviceStreamChecker(RecorderContext context, LongPredicate isCaughtUpSince) {
    this.context = context;
    this.isCaughtUpSince = isCaughtUpSince;
    workload = context.workload();
  }

  void recordOpen(long afterOffset) {
    isOpen = true;
    lastOffset = afterOffset;
    if (afterOffset == 0) {
      mergedByChannel.clear();
      newestMessages.clear();
    }
  }

  /**
   * Ignores a delivery after the run's end, unless the end has interrupted the testbed's own replay
   * of the initial history. The fleet runner lets that finish.
   */
  void recordDelivery(long nowMicros, long offset, long postId) {
    if (nowMicros > workload.getDurationMicros() && !isReplayingAtEnd()) {
      return;
    }
    int channel = workload.getPostIds().getChannel(postId);
    int index =
        channel >= 0 && channel < workload.getChannelNames().size()
            ? workload.getMessages(channel).findIndex(postId)
            : -1;
    if (offset != lastOffset + 1) {
      reportFinding(
          offset > lastOffset ? Finding.GAP : Finding.ORDER,
          nowMicros,
          Findings.NO_CHANNEL,
          "offset " + offset + " follows offset " + lastOffset);
    }
    lastOffset = offset;
    if (index < 0) {
      reportFinding(
          Finding.CORRUPT,
          nowMicros,
          Findings.NO_CHANNEL,
          "nobody posted the message at offset " + offset);
    } else if (getMerged(channel).get(index)) {
      reportFinding(
          Finding.DUPLICATE,
          nowMicros,
          channel,
          workload.describeMessage(channel, index) + " arrived again");
    } else {
      getMerged(channel).set(index);
      if (workload.isHistory(postId)) {
        lastHistoryMicros = Math.max(lastHistoryMicros, nowMicros);
      }
      checkOrder(
          nowMicros,
          new Message(channel, index, workload.getMessages(channel).getTimeMicros(index)));
    }
  }

  private boolean isReplayingAtEnd() {
    long endMicros = workload.getDurationMicros();
    return lastHistoryMicros > endMicros - REPLAY_MICROS
        || (lastHistoryMicros > endMicros - THROTTLED_REPLAY_MICROS
            && !isCaughtUpSince.test(lastHistoryMicros - THROTTLED_REPLAY_MICROS));
  }

  /** Shortly before the end, notes the messages of the channels' streams that nothing may hold. */
  void recordChannelStreams(long nowMicros, IntFunction<DeliveredSet> getDelivered) {
    long dueMicros = workload.getDurationMicros() - MERGE_MICROS;
    DeviceState state = context.timeline().getState(workload.getDurationMicros());
    if (!isOpen
        || !expectedByChannel.isEmpty()
        || !new Interval(dueMicros - MERGE_MICROS, dueMicros).contains(nowMicros)
        || state.startMicros() > nowMicros
        || !state.isExecuting()) {
      return;
    }
    Map<Integer, Long> firstMissingTimes = new HashMap<>();
    for (int channel : state.channels()) {
      ChannelMessages messages = workload.getMessages(channel);
      getDelivered
          .apply(channel)
          .streamMissing(messages.getCount())
          .forEach(
              index ->
                  firstMissingTimes.merge(
                      messages.getAuthor(index), messages.getTimeMicros(index), Math::min));
    }
    for (int channel : state.channels()) {
      ChannelMessages messages = workload.getMessages(channel);
      BitSet expected = new BitSet();
      IntStream.range(0, messages.getCount())
          .filter(
              index ->
                  messages.getTimeMicros(index)
                      < firstMissingTimes.getOrDefault(messages.getAuthor(index), Micros.NEVER))
          .forEach(expected::set);
      expectedByChannel.put(channel, expected);
    }
  }

  void checkCompleteness() {
    expectedByChannel.forEach(
        (channel, held) -> {
          held.andNot(getMerged(channel));
          if (!held.isEmpty()) {
            reportFinding(
                Finding.GAP,
                workload.getDurationMicros(),
                channel,
                workload.describeMessage(channel, held.nextSetBit(0))
                    + " lacks no predecessor, and never arrived");
          }
        });
  }

  /**
   * A message from a time in which the reader did not follow its channel has channel order only.
   */
  private void checkOrder(long nowMicros, Message message) {
    int author = workload.getMessages(message.channel()).getAuthor(message.index());
    AuthorDisk disk =
        new AuthorDisk(
            author, workload.getTimeline(author).getState(message.postMicros()).diskGeneration());
    Message newest = newestMessages.get(disk);
    if (newest == null || newest.postMicros() <= message.postMicros()) {
      newestMessages.put(disk, message);
    } else if (context
            .timeline()
            .findTime(message.postMicros(), state -> !state.channels().contains(message.channel()))
        > nowMicros) {
      reportFinding(
          Finding.ORDER,
          nowMicros,
          message.channel(),
          workload.describeMessage(message.channel(), message.index())
              + " arrived after "
              + workload.describeMessage(newest.channel(), newest.index())
              + " of "
              + workload.getChannelNames().get(newest.channel()));
    }
  }

  private BitSet getMerged(int channel) {
    return mergedByChannel.computeIfAbsent(channel, unused -> new BitSet());
  }

  private void reportFinding(Finding finding, long nowMicros, int channel, String detail) {
    context
        .findings()
        .add(finding, nowMicros, context.device(), channel, "in the device stream, " + detail);
  }
}
