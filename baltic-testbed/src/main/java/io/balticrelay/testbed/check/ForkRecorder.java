package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceTimeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Records the order in which one stream delivers the messages from different disks of an author.
 */
final class ForkRecorder {
  final List<DeviceRecord.Inversion> inversions = new ArrayList<>();
  final List<DeviceRecord.MessageEvent> recoveries = new ArrayList<>();

  private final RecorderContext context;
  private final int channel;

  /** By author and by that author's disk generation: the highest delivered index. */
  private final Map<Integer, NavigableMap<Integer, Integer>> highestIndexes = new HashMap<>();

  ForkRecorder(RecorderContext context, int channel) {
    this.context = context;
    this.channel = channel;
  }

  /** Forgets the deliveries from a disk that the reader has lost. */
  void resetStream() {
    highestIndexes.clear();
  }

  /** Records a first delivery on the reader's disk {@code readerGeneration}. */
  void recordDelivery(long nowMicros, int index, int readerGeneration) {
    ChannelMessages messages = context.workload().getMessages(channel);
    int author = messages.getAuthor(index);
    DeviceTimeline timeline = context.workload().getTimeline(author);
    if (!timeline.hasDiskLoss()) {
      return;
    }
    int generation = timeline.getState(messages.getTimeMicros(index)).diskGeneration();
    DeviceRecord.MessageEvent delivery = new DeviceRecord.MessageEvent(channel, index, nowMicros);
    if (author == context.device() && generation < readerGeneration) {
      recoveries.add(delivery);
    }
    NavigableMap<Integer, Integer> indexes =
        highestIndexes.computeIfAbsent(author, unused -> new TreeMap<>());
    indexes.merge(generation, index, Math::max);
    indexes
        .tailMap(generation, false)
        .values()
        .forEach(laterIndex -> inversions.add(new DeviceRecord.Inversion(delivery, laterIndex)));
  }
}
