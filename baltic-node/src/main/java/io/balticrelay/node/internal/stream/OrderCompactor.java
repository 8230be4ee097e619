package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Makes the segments of the device stream {@link SparseSegment sparse} once their messages in
 * caches are evicted. Otherwise one unlimited channel would keep the records of all others.
 */
final class OrderCompactor {
  /** A cache that evicts slowly does not keep a segment in which it has less than this share. */
  private static final double MAX_HELD_SHARE = 0.1;

  private final DeviceStreamIndex index;
  private final StoreStreams streams;
  private final Predicate<ChannelId> isCache;

  /** The channels of each full segment that has been read, by the segment's first record. */
  private final Map<Long, Map<ChannelId, Usage>> usageBySegment = new HashMap<>();

  private record Usage(int recordCount, long maxOffset) {}

  OrderCompactor(DeviceStreamIndex index, StoreStreams streams, Predicate<ChannelId> isCache) {
    this.isCache = isCache;
    this.index = index;
    this.streams = streams;
  }

  /** Call it only after a checkpoint, since no replay can use a dropped record. */
  void compactSegments(Set<ChannelId> channels) throws IOException {
    Map<ChannelId, Long> floorOffsets = new HashMap<>();
    for (ChannelId channel : channels) {
      if (isCache.test(channel)) {
        floorOffsets.put(channel, streams.getFloorOffset(channel));
      }
    }
    List<Long> segments = floorOffsets.isEmpty() ? List.of() : index.listFullSegments();
    usageBySegment.keySet().retainAll(segments);
    for (long after : segments) {
      int evictedCount = 0;
      int heldCount = 0;
      for (Map.Entry<ChannelId, Usage> usage : readUsage(after).entrySet()) {
        Long floorOffset = floorOffsets.get(usage.getKey());
        if (floorOffset != null && usage.getValue().maxOffset() <= floorOffset) {
          evictedCount += usage.getValue().recordCount();
        } else if (floorOffset != null) {
          heldCount += usage.getValue().recordCount();
        }
      }
      if (evictedCount > 0 && heldCount <= MAX_HELD_SHARE * (evictedCount + heldCount)) {
        index.compactSegment(
            after, record -> record.offset() <= floorOffsets.getOrDefault(record.channel(), -1L));
      }
    }
  }

  /** Forgets the segments of an order that has been discarded. */
  void resetUsage() {
    usageBySegment.clear();
  }

  private Map<ChannelId, Usage> readUsage(long after) throws IOException {
    Map<ChannelId, Usage> usage = usageBySegment.get(after);
    if (usage == null) {
      usage = new HashMap<>();
      for (IndexRecord record : index.readRecords(after, DeviceStreamIndex.SEGMENT_RECORD_COUNT)) {
        usage.merge(
            record.channel(),
            new Usage(1, record.offset()),
            (left, right) ->
                new Usage(left.recordCount() + 1, Math.max(left.maxOffset(), right.maxOffset())));
      }
      usageBySegment.put(after, usage);
    }
    return usage;
  }
}
