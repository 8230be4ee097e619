package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.record.StoredMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages that one batch of the device stream's records names. Not thread-safe. */
final class RecordedMessageReader {
  private final StoreStreams streams;
  private final List<IndexRecord> records;
  private final @Nullable StoredMessage[] messages;
  private final BitSet unmarkedGaps = new BitSet();

  /** Reads the messages of the channels in {@code names}, and records them as served. */
  RecordedMessageReader(
      StoreStreams streams,
      MessageFactory messageFactory,
      List<IndexRecord> records,
      Map<ChannelId, String> names) {
    this.streams = streams;
    this.records = records;
    messages = new StoredMessage[records.size()];
    Map<ChannelId, List<Integer>> indexesByChannel = new HashMap<>();
    for (int index = 0; index < records.size(); index++) {
      IndexRecord record = records.get(index);
      if (!record.isGap()) {
        indexesByChannel.computeIfAbsent(record.channel(), key -> new ArrayList<>()).add(index);
      }
    }
    indexesByChannel.forEach(
        (channel, indexes) -> {
          String name = names.get(channel);
          if (name != null) {
            messageFactory.recordServedMessages(name, readChannel(channel, indexes));
          }
        });
  }

  /** Returns null if the message of record {@code index} is unreadable. */
  @Nullable StoredMessage getMessage(int index) {
    return messages[index];
  }

  /** Returns whether {@link ChannelReader#followsUnmarkedGap} holds for record {@code index}. */
  boolean followsUnmarkedGap(int index) {
    return unmarkedGaps.get(index);
  }

  /** Returns the readable messages of the records with {@code indexes}, by ascending offset. */
  private List<StoredMessage> readChannel(ChannelId channel, List<Integer> indexes) {
    indexes.sort((left, right) -> Long.compare(getOffset(left), getOffset(right)));
    ChannelReader reader = streams.getReader(channel);
    takeScannedMessages(reader, indexes);
    for (int start = 0, end = 0; start < indexes.size(); start = end) {
      end++;
      if (messages[indexes.get(start)] == null) {
        while (end < indexes.size()
            && messages[indexes.get(end)] == null
            && getOffset(indexes.get(end)) == getOffset(indexes.get(start)) + end - start) {
          end++;
        }
        readRange(reader, indexes.subList(start, end));
      }
    }
    List<StoredMessage> readable = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      if (messages[index] != null) {
        readable.add(messages[index]);
      }
    }
    return readable;
  }

  /** Takes nothing that the log has pruned, lost or replaced since the scan. */
  private void takeScannedMessages(ChannelReader reader, List<Integer> indexes) {
    IndexRecord last = records.get(indexes.get(indexes.size() - 1));
    boolean isIntact =
        !reader.mayHaveUnindexedGap() && reader.hasPrefix(last.offset(), last.channelHash());
    long floorOffset = isIntact ? reader.getFloorOffset() : Long.MAX_VALUE;
    for (int index : indexes) {
      StoredMessage message = streams.getScannedMessages().takeMessage(records.get(index));
      messages[index] = getOffset(index) > floorOffset ? message : null;
    }
  }

  /** Reads the messages of the records with {@code indexes}, which have consecutive offsets. */
  private void readRange(ChannelReader reader, List<Integer> indexes) {
    long firstOffset = getOffset(indexes.get(0));
    long lastOffset = firstOffset + indexes.size() - 1;
    long afterOffset = Math.max(firstOffset - 1, reader.getFloorOffset());
    while (afterOffset < lastOffset) {
      List<StoredMessage> part =
          reader.read(afterOffset, (int) (lastOffset - afterOffset), Integer.MAX_VALUE);
      if (part.isEmpty() && !reader.isGap(afterOffset + 1)) {
        return;
      }
      int position = (int) (afterOffset + 1 - firstOffset);
      unmarkedGaps.set(
          indexes.get(position), !part.isEmpty() && reader.followsUnmarkedGap(part.get(0)));
      for (StoredMessage message : part) {
        messages[indexes.get(position++)] = message;
      }
      afterOffset += Math.max(1, part.size());
    }
  }

  private long getOffset(int index) {
    return records.get(index).offset();
  }
}
