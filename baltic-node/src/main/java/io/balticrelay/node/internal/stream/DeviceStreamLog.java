package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.delivery.StreamMerger;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.wire.WireReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * The durable order of the device stream, and the merge that extends it. A record is synced before
 * any reader gets it. Opening reads the checkpoint and replays the records after it.
 *
 * <p>Not thread-safe. After an exception the memory may be ahead of the disk: open it again.
 */
final class DeviceStreamLog {
  private static final int STEP_MESSAGE_COUNT = 2_048;
  private static final int CHECKPOINT_INTERVAL_COUNT = 32_768;

  /** A replay reads each message again, so the end of a backlog this large gets a checkpoint. */
  private static final int MIN_BACKLOG_WORK_COUNT = 512;

  /** Each append has a sync, so a checkpoint after this many adds little. */
  private static final int CHECKPOINT_APPEND_COUNT = 256;

  private final DeviceStreamIndex index;
  private final StoreStreams streams;
  private final OrderCompactor compactor;
  private final OvertakenMessages overtakenMessages;
  private final Set<ChannelId> channelsWithOvertakenMessages = new HashSet<>();
  private final Random random;
  private StreamMerger merger;
  private Set<ChannelId> channels = Set.of();

  /** The unfollowed channels whose records a reader has skipped, oldest first. */
  private final Set<ChannelId> skippedChannels = new LinkedHashSet<>();

  /** Marks the cursors of those readers. It changes when they would otherwise see a gap. */
  private int skipSalt;

  private long checkpointWorkCount;
  private boolean hasWrittenCheckpoint;

  // Since the last write of the checkpoint's file, with or without a pruning of the order.
  private long mergeStateWorkCount;
  private int appendCount;

  private boolean wasIdle;
  private int lastStreamHash;

  DeviceStreamLog(
      Path directory,
      DeviceStreamFiles files,
      StoreStreams streams,
      Predicate<ChannelId> isCache,
      Random random)
      throws IOException {
    this.index = new DeviceStreamIndex(directory, files);
    this.streams = streams;
    this.compactor = new OrderCompactor(index, streams, isCache);
    this.overtakenMessages = new OvertakenMessages(index, streams);
    this.random = random;
    WireReader checkpoint = index.readCheckpoint();
    long floor = checkpoint == null ? 0 : checkpoint.readVarint();
    long recordCount = checkpoint == null ? 0 : checkpoint.readVarint();
    skipSalt = checkpoint == null ? 0 : checkpoint.readInt();
    lastStreamHash = checkpoint == null ? 0 : checkpoint.readInt();
    if (checkpoint != null && !mayHavePrefix(recordCount, lastStreamHash)) {
      // Otherwise a later opening could accept it, once the order has recordCount records again.
      index.discardCheckpoint();
      checkpoint = null;
    }
    if (checkpoint == null) {
      recordCount = 0;
      lastStreamHash = 0;
      skipSalt = createSalt();
      merger = new StreamMerger(streams);
    } else {
      skippedChannels.addAll(checkpoint.readList(Integer.MAX_VALUE, ChannelId::readFrom));
      merger = StreamMerger.readFrom(checkpoint, streams);
    }
    checkpointWorkCount = recordCount;
    mergeStateWorkCount = recordCount;
    index.syncRecordsAfter(recordCount);
    if (index.getFloor() > Math.min(floor, recordCount)
        || index.hasSparseSegmentAfter(recordCount)) {
      resetOrder("its first records are missing");
    } else {
      replayRecords(recordCount);
      overtakenMessages.loadBounds();
      try (DeviceStreamIndex unused = index) {
        appendEntries(merger.finishReplay());
      }
    }
  }

  /** Returns false if record {@code recordCount} is beyond the end, or has another stream hash. */
  private boolean mayHavePrefix(long recordCount, int streamHash) throws IOException {
    return recordCount == 0
        || (recordCount <= index.getRecordCount()
            && index.readRecords(recordCount - 1, 1).stream()
                .allMatch(record -> record.streamHash() == streamHash));
  }

  private void replayRecords(long after) throws IOException {
    for (long count = after; count < index.getRecordCount(); ) {
      List<IndexRecord> records = index.readRecords(count, STEP_MESSAGE_COUNT);
      if (records.isEmpty()) {
        index.truncateRecords(count);
      }
      Map<ChannelId, IndexRecord> lastRecords = new HashMap<>();
      records.forEach(
          record ->
              lastRecords.merge(
                  record.channel(),
                  record,
                  BinaryOperator.maxBy(Comparator.comparingLong(IndexRecord::offset))));
      for (IndexRecord last : lastRecords.values()) {
        if (!streams.hasPrefix(last.channel(), last.offset(), last.channelHash())) {
          onChannelReplaced(last.channel());
          return;
        }
      }
      for (IndexRecord record : records) {
        long maxOffset = Objects.requireNonNull(lastRecords.get(record.channel())).offset();
        boolean isReplayed =
            streams.getUnopenedChannels().contains(record.channel())
                && !record.isGap()
                && merger.replayNextDelivery(
                    record.channel(), record.offset(), record.channelHash());
        if (!isReplayed
            && !merger.replayDelivery(
                record.channel(), record.offset(), record.author(), record.isGap(), maxOffset)) {
          throw new BalticException(
              Reason.DAMAGED, "channel " + record.channel() + " has a damaged message");
        }
        lastStreamHash = record.streamHash();
      }
      count += records.size();
    }
  }

  DeviceStreamIndex getIndex() {
    return index;
  }

  StreamMerger getMerger() {
    return merger;
  }

  /** Returns the mark of a reader that has skipped records of the channels skipped so far. */
  int getSkipSalt() {
    int salt = skipSalt;
    for (ChannelId channel : skippedChannels) {
      salt = extendSalt(salt, channel);
    }
    return salt;
  }

  /** Returns false also for a mark that covers a channel of which a restored backup is unaware. */
  boolean isValidSalt(int expected) {
    int salt = skipSalt;
    for (ChannelId channel : skippedChannels) {
      if (salt == expected) {
        return true;
      }
      salt = extendSalt(salt, channel);
    }
    return salt == expected;
  }

  private static int extendSalt(int salt, ChannelId channel) {
    return (int) Identifiers.mixBits(channel.value() + salt) | 1;
  }

  /** Sets the followed channels, and checks the logs of the added ones. */
  void setChannels(Set<ChannelId> followed) throws IOException {
    for (ChannelId channel : followed) {
      StreamMerger.ScanPosition position = merger.getScanPosition(channel);
      if (!channels.contains(channel)
          && !streams.hasPrefix(channel, position.offset(), position.prefixHash())) {
        onChannelReplaced(channel);
      }
    }
    channels = followed;
    if (!Collections.disjoint(followed, skippedChannels)) {
      skippedChannels.clear();
      skipSalt = createSalt();
      writeCheckpoint();
    }
  }

  void markSkipped(ChannelId channel) throws IOException {
    if (skippedChannels.add(channel)) {
      writeCheckpoint();
    }
  }

  /** Runs one step of the merge, and makes its result durable. */
  StreamMerger.Step extendOrder() throws IOException {
    merger.setChannels(channels);
    Map<ChannelId, StreamMerger.ScanPosition> positions = new HashMap<>();
    channels.forEach(channel -> positions.put(channel, merger.getScanPosition(channel)));
    StreamMerger.Step step = merger.mergeMessages(STEP_MESSAGE_COUNT);
    // A recovery can replace a log at any time, so the check follows the reads.
    for (Map.Entry<ChannelId, StreamMerger.ScanPosition> start : positions.entrySet()) {
      if (!streams.hasPrefix(
          start.getKey(), start.getValue().offset(), start.getValue().prefixHash())) {
        onChannelReplaced(start.getKey());
        return new StreamMerger.Step(List.of(), false, false);
      }
    }
    appendEntries(step.entries());
    appendCount += step.entries().isEmpty() ? 0 : 1;
    boolean isDue = step.isIdle() && (!wasIdle || appendCount >= CHECKPOINT_APPEND_COUNT);
    wasIdle = step.isIdle();
    writeCheckpointIfBehind(CHECKPOINT_INTERVAL_COUNT);
    if (isDue && getWorkCount() - mergeStateWorkCount >= MIN_BACKLOG_WORK_COUNT) {
      // The search for pruned segments can read a whole one, so only a process's first does it.
      if (hasWrittenCheckpoint) {
        writeMergeState(index.getFloor());
      } else {
        writeCheckpoint();
      }
    }
    return step;
  }

  private void appendEntries(List<StreamEntry> entries) throws IOException {
    List<IndexRecord> records = new ArrayList<>();
    BitSet overtakenIndexes = overtakenMessages.addEntries(entries);
    for (StreamEntry entry : entries) {
      int flags = 0;
      if (overtakenIndexes.get(records.size()) && !streams.isRecovered(entry)) {
        flags = IndexRecord.LATE_FLAG;
      } else if (overtakenIndexes.get(records.size())) {
        flags =
            IndexRecord.OVERTAKEN_FLAG
                | (channelsWithOvertakenMessages.add(entry.channel())
                    ? IndexRecord.REPORTED_FLAG
                    : 0);
      }
      IndexRecord record = IndexRecord.fromEntry(entry, flags, lastStreamHash);
      records.add(record);
      lastStreamHash = record.streamHash();
    }
    index.appendRecords(records);
  }

  void onChannelReplaced(ChannelId channel) throws IOException {
    resetOrder("the log of channel " + channel + " was replaced");
  }

  /** Discards the order. A cursor stays valid only if the new order has the same prefix. */
  void resetOrder(String cause) throws IOException {
    LoggerFactory.getLogger(BalticNode.class).warn("rebuilding the device stream: {}", cause);
    index.truncateRecords(0);
    compactor.resetUsage();
    overtakenMessages.clearBounds();
    merger = new StreamMerger(streams);
    lastStreamHash = 0;
    writeCheckpoint();
  }

  /** Writes a checkpoint if at least {@code workCount} scans and deliveries follow the last. */
  void writeCheckpointIfBehind(int workCount) throws IOException {
    if (getWorkCount() - checkpointWorkCount >= workCount) {
      writeCheckpoint();
    }
  }

  private void writeCheckpoint() throws IOException {
    long floor =
        index.findPrunedFloor(
            record -> record.offset() <= streams.getFloorOffset(record.channel()));
    writeMergeState(floor);
    // A sparse segment leaves no hashes.
    compactor.compactSegments(merger.getScannedChannels());
    index.deleteSegmentsBefore(floor);
    checkpointWorkCount = getWorkCount();
    hasWrittenCheckpoint = true;
  }

  private void writeMergeState(long floor) throws IOException {
    index.writeCheckpoint(
        writer -> {
          writer.writeVarint(floor);
          writer.writeVarint(index.getRecordCount());
          writer.writeInt(skipSalt);
          writer.writeInt(lastStreamHash);
          writer.writeList(skippedChannels, ChannelId::writeTo);
          merger.writeTo(writer);
        });
    mergeStateWorkCount = getWorkCount();
    appendCount = 0;
  }

  private long getWorkCount() {
    return index.getRecordCount() + merger.getScannedCount();
  }

  private int createSalt() {
    return random.nextInt() | 1;
  }
}
