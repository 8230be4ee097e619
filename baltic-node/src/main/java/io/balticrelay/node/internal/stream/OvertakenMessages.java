package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.schema.DeliverySchema.OvertakenFeeds;
import io.balticrelay.store.PrunedOffsetException;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The durable record of how far the device stream has passed each feed below a floor. A message
 * with {@link Arrival#RECOVERED} within that range is backfill in the device stream, whatever has
 * become of its successor. So is a private message that this device could not read before its
 * addition. Not thread-safe.
 */
final class OvertakenMessages {
  private final DeviceStreamIndex index;
  private final StoreStreams streams;
  private final Map<MemberId, Map<ChannelId, Bounds>> boundsByAuthor = new LinkedHashMap<>();

  /**
   * The channels whose bounds also cover the dependencies that were passed while they were paused,
   * unfollowed or unreadable. Writing those would cost a sync for each post, so each process
   * searches once.
   */
  private final Set<ChannelId> searchedChannels = new HashSet<>();

  private boolean isDirty;

  /** The values of one {@link OvertakenFeeds.Feed}. */
  private record Bounds(long overtakenSequence, long detachedTimestampMillis) {
    static final Bounds NONE = new Bounds(0, 0);
  }

  OvertakenMessages(DeviceStreamIndex index, StoreStreams streams) {
    this.index = index;
    this.streams = streams;
  }

  /** Reads the file, or rebuilds the bounds of an order that has none from the logs. */
  void loadBounds() throws IOException {
    clearBounds();
    // The file of an empty order may be that of a discarded one.
    WireReader reader = index.getRecordCount() == 0 ? null : index.readOvertakenFeeds();
    if (reader == null) {
      searchLogs(streams.getStepChannels());
      return;
    }
    for (OvertakenFeeds.Feed feed : reader.readProto(OvertakenFeeds.parser()).getFeedsList()) {
      raiseBounds(
          new MemberId(feed.getAuthor()),
          new ChannelId(feed.getChannel()),
          feed.getOvertakenSequence(),
          feed.getDetachedTimestampMillis());
    }
    isDirty = false;
  }

  void clearBounds() {
    boundsByAuthor.clear();
    searchedChannels.clear();
    isDirty = true;
  }

  /**
   * Durably adds the next {@code entries} of the order, and returns the indexes of the overtaken
   * ones. It must precede their records, since retention can remove them before a replay.
   */
  BitSet addEntries(List<StreamEntry> entries) throws IOException {
    for (StreamEntry entry : entries) {
      if (!entry.isGap() && mayBeOvertaken(entry) && searchedChannels.add(entry.channel())) {
        searchLogs(Set.of(entry.channel()));
      }
    }
    BitSet overtakenIndexes = new BitSet();
    Map<FeedKey, Long> lastSequences = new HashMap<>();
    for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
      StreamEntry entry = entries.get(entryIndex);
      if (entry.isGap()) {
        continue;
      }
      overtakenIndexes.set(entryIndex, mayBeOvertaken(entry) && isWithinBounds(entry));
      for (Dependency dependency : entry.dependencies()) {
        if (dependency.channel().equals(entry.channel())) {
          continue;
        }
        long sequence = streams.getSkippedSequence(entry.author(), dependency);
        if (sequence > 0) {
          isDirty |= raiseBounds(entry.author(), dependency.channel(), sequence, 0);
        }
        if (searchedChannels.contains(dependency.channel())) {
          raiseBounds(entry.author(), dependency.channel(), dependency.sequence(), 0);
        }
      }
      Long lastSequence =
          lastSequences.put(new FeedKey(entry.channel(), entry.author()), entry.sequence());
      if (entry.sequence() != (lastSequence == null ? 1 : lastSequence + 1)
          && entry.sequence() > 1
          && streams.followsFloor(entry)) {
        isDirty |= raiseBounds(entry.author(), entry.channel(), 0, entry.timestampMillis());
      }
    }
    if (isDirty && !entries.isEmpty()) {
      writeBounds();
    }
    return overtakenIndexes;
  }

  private boolean mayBeOvertaken(StreamEntry entry) {
    return streams.mayPrecedeAddition(entry) || streams.isRecovered(entry);
  }

  /** A header of an earlier release omits what its predecessors name, so its timestamp decides. */
  private boolean isWithinBounds(StreamEntry entry) {
    return boundsByAuthor.getOrDefault(entry.author(), Map.of()).entrySet().stream()
        .anyMatch(
            feed ->
                feed.getKey().equals(entry.channel())
                    ? entry.sequence() <= feed.getValue().overtakenSequence()
                    : entry.timestampMillis() < feed.getValue().detachedTimestampMillis());
  }

  /** Returns whether a bound has changed. */
  private boolean raiseBounds(
      MemberId author, ChannelId channel, long sequence, long timestampMillis) {
    Bounds bounds =
        boundsByAuthor.getOrDefault(author, Map.of()).getOrDefault(channel, Bounds.NONE);
    Bounds raised =
        new Bounds(
            Math.max(bounds.overtakenSequence(), sequence),
            Math.max(bounds.detachedTimestampMillis(), timestampMillis));
    if (!raised.equals(bounds)) {
      boundsByAuthor.computeIfAbsent(author, unused -> new LinkedHashMap<>()).put(channel, raised);
    }
    return !raised.equals(bounds);
  }

  private void writeBounds() throws IOException {
    OvertakenFeeds.Builder feeds = OvertakenFeeds.newBuilder();
    boundsByAuthor.forEach(
        (author, boundsByChannel) ->
            boundsByChannel.forEach(
                (channel, bounds) ->
                    feeds.addFeeds(
                        OvertakenFeeds.Feed.newBuilder()
                            .setAuthor(author.value())
                            .setChannel(channel.value())
                            .setOvertakenSequence(bounds.overtakenSequence())
                            .setDetachedTimestampMillis(bounds.detachedTimestampMillis()))));
    OvertakenFeeds message = feeds.build();
    index.writeOvertakenFeeds(writer -> writer.writeProto(message));
    isDirty = false;
  }

  private Map<FeedKey, IndexRecord> findLastRecords() throws IOException {
    Map<FeedKey, IndexRecord> lastRecords = new LinkedHashMap<>();
    int segmentCount = DeviceStreamIndex.SEGMENT_RECORD_COUNT;
    for (long after = index.getFloor(); after < index.getRecordCount(); after += segmentCount) {
      for (IndexRecord record : index.readRecords(after, segmentCount)) {
        if (!record.isGap() && !record.isDropped()) {
          lastRecords.put(new FeedKey(record.channel(), record.author()), record);
        }
      }
    }
    return lastRecords;
  }

  /** Adds every delivered dependency in {@code channels}, whatever has let it pass. */
  private void searchLogs(Set<ChannelId> channels) throws IOException {
    findLastRecords().values().forEach(record -> addStoredMessage(record, channels));
    isDirty = true;
  }

  private void addStoredMessage(IndexRecord record, Set<ChannelId> channels) {
    for (StoredMessage message : tryReadMessage(record)) {
      MessageHeader header = message.header();
      if (header == null) {
        continue;
      }
      for (Dependency dependency : streams.getFrontier(record.author(), header)) {
        if (channels.contains(dependency.channel())
            && !dependency.channel().equals(record.channel())) {
          raiseBounds(record.author(), dependency.channel(), dependency.sequence(), 0);
        }
      }
      if (!HeaderExtension.isFrontierComplete(header)) {
        raiseBounds(record.author(), record.channel(), 0, header.timestampMillis());
      }
    }
  }

  /** Returns no message if it is pruned or unreadable, which must not stop the other channels. */
  private List<StoredMessage> tryReadMessage(IndexRecord record) {
    try {
      return streams.getUnopenedChannels().contains(record.channel())
          ? List.of()
          : streams.getReader(record.channel()).read(record.offset() - 1, 1, 0);
    } catch (PrunedOffsetException | StoreException e) {
      return List.of();
    }
  }
}
