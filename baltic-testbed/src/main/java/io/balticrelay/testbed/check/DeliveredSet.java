package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.MessageEvent;
import io.balticrelay.testbed.check.DeviceRecord.Missing;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The messages that one stream has delivered, with the checks of each author's order. */
final class DeliveredSet {
  private final RecorderContext context;
  private final int channel;
  private final ChannelMessages messages;
  private final int initialCount;

  /** Bit 0 is the message {@link #initialCount}. */
  private final BitSet delivered = new BitSet(0);

  /** Messages that were passed over, by index. The time is NEVER if the gap is reported already. */
  private final Map<Integer, Long> skipTimes = new TreeMap<>();

  /**
   * By author: how far sequence numbers are below the workload's, because posts were not stored.
   */
  private final Map<Integer, Long> sequenceDeficits = new HashMap<>();

  /** By author that loses a disk, and can therefore fork: the highest sequence number so far. */
  private final Map<Integer, Long> maxSequences = new HashMap<>();

  DeliveredSet(RecorderContext context, int channel, int initialCount) {
    this.context = context;
    this.channel = channel;
    this.initialCount = initialCount;
    messages = context.workload().getMessages(channel);
  }

  boolean contains(int index) {
    return index < initialCount || delivered.get(index - initialCount);
  }

  /** Returns the indexes below {@code endIndex} that are undelivered. */
  IntStream streamMissing(int endIndex) {
    return IntStream.iterate(
            delivered.nextClearBit(0),
            bit -> bit + initialCount < endIndex,
            bit -> delivered.nextClearBit(bit + 1))
        .map(bit -> bit + initialCount);
  }

  /** Returns the undelivered messages from before {@code timeMicros}. */
  Missing findMissing(long timeMicros) {
    int historyCount = messages.getHistoryCount();
    int[] history = streamMissing(historyCount).toArray();
    BitSet posts = new BitSet(0);
    streamMissing(messages.countBefore(timeMicros))
        .filter(index -> index >= historyCount)
        .forEach(index -> posts.set(index - historyCount));
    if (history.length == 0 && posts.isEmpty()) {
      return Missing.NONE;
    }
    return new Missing(
        history.length == 0 ? -1 : history[0],
        history.length,
        IntStream.of(history).mapToLong(messages::getSize).sum(),
        posts);
  }

  List<MessageEvent> getSkips() {
    return skipTimes.entrySet().stream()
        .filter(skip -> skip.getValue() != Micros.NEVER)
        .map(skip -> new MessageEvent(channel, skip.getKey(), skip.getValue()))
        .toList();
  }

  /** Adds a message that is not in the set, and checks it against its author's earlier ones. */
  void add(long nowMicros, int index, long sequence) {
    delivered.set(index - initialCount);
    int author = messages.getAuthor(index);
    if (!skipTimes.isEmpty() && skipTimes.remove(index) != null) {
      reportFinding(Finding.ORDER, nowMicros, index, "arrived after a later message of its author");
    } else if (context.workload().getTimeline(author).hasDiskLoss()) {
      checkForkableFeed(nowMicros, index, sequence);
    } else {
      checkLinearFeed(nowMicros, index, sequence);
    }
  }

  private void checkLinearFeed(long nowMicros, int index, long sequence) {
    int author = messages.getAuthor(index);
    List<Integer> skipped = findSkipped(index, Long.MIN_VALUE);
    long deficit = sequenceDeficits.isEmpty() ? 0 : sequenceDeficits.getOrDefault(author, 0L);
    long expected = messages.getSequence(index) - deficit - skipped.size();
    if (sequence == expected && skipped.isEmpty()) {
      return;
    }
    if (sequence != expected) {
      reportFinding(
          sequence > expected ? Finding.GAP : Finding.ORDER,
          nowMicros,
          index,
          "has sequence " + sequence + ", expected " + expected);
    }
    skipped.forEach(skip -> skipTimes.put(skip, sequence > expected ? Micros.NEVER : nowMicros));
    sequenceDeficits.put(author, messages.getSequence(index) - sequence);
  }

  /** Posts are ordered only within one disk of their author, whose sequence numbers may repeat. */
  private void checkForkableFeed(long nowMicros, int index, long sequence) {
    int author = messages.getAuthor(index);
    DeviceTimeline timeline = context.workload().getTimeline(author);
    int generation = timeline.getState(messages.getTimeMicros(index)).diskGeneration();
    long diskStart =
        timeline.findTime(Long.MIN_VALUE, state -> state.diskGeneration() == generation);
    findSkipped(index, diskStart).forEach(skip -> skipTimes.put(skip, nowMicros));
    long maxSequence = maxSequences.computeIfAbsent(author, unused -> findInitialSequence(index));
    if (sequence < 1 || sequence > maxSequence + 1) {
      reportFinding(
          Finding.GAP,
          nowMicros,
          index,
          "has sequence " + sequence + ", expected at most " + (maxSequence + 1));
    }
    maxSequences.put(author, Math.max(maxSequence, sequence));
  }

  /**
   * Returns the predecessors of {@code index} since {@code fromMicros} that it newly passes over.
   */
  private List<Integer> findSkipped(int index, long fromMicros) {
    int previous = messages.getPreviousIndex(index);
    if (contains(previous)) {
      return List.of();
    }
    List<Integer> skipped = new ArrayList<>();
    while (!contains(previous)
        && !skipTimes.containsKey(previous)
        && messages.getTimeMicros(previous) >= fromMicros) {
      skipped.add(previous);
      previous = messages.getPreviousIndex(previous);
    }
    return skipped;
  }

  private long findInitialSequence(int index) {
    int previous = index;
    while (previous >= initialCount) {
      previous = messages.getPreviousIndex(previous);
    }
    return previous < 0 ? 0 : messages.getSequence(previous);
  }

  private void reportFinding(Finding finding, long nowMicros, int index, String problem) {
    context
        .findings()
        .add(
            finding,
            nowMicros,
            context.device(),
            channel,
            context.workload().describeMessage(channel, index) + " " + problem);
  }
}
