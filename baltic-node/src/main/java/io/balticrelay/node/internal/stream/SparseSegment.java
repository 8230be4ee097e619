package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.identity.ChannelId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A segment of the device stream without most records of evicted messages. Of each run of them it
 * keeps the last record of each channel, at which a reader is still told of the gap. A dropped
 * record reads as the next kept one, with {@link IndexRecord#DROPPED_FLAG}.
 */
final class SparseSegment {
  private static final int ENTRY_BYTES = Integer.BYTES + IndexRecord.BYTES;

  private SparseSegment() {}

  /** Returns the entries, followed by space for a checksum. The last record is always kept. */
  static byte[] encodeRecords(List<IndexRecord> records, Predicate<IndexRecord> isEvicted) {
    BitSet keptIndexes = new BitSet();
    Set<ChannelId> runChannels = new HashSet<>();
    for (int index = records.size() - 1; index >= 0; index--) {
      IndexRecord record = records.get(index);
      if (!isEvicted.test(record)) {
        runChannels.clear();
        keptIndexes.set(index);
      } else if (runChannels.add(record.channel())) {
        keptIndexes.set(index);
      }
    }
    ByteBuffer bytes = ByteBuffer.allocate(keptIndexes.cardinality() * ENTRY_BYTES + Integer.BYTES);
    keptIndexes.stream().forEach(index -> records.get(index).writeTo(bytes.putInt(index)));
    return bytes.array();
  }

  /** Returns the records from {@code startIndex} to before {@code endIndex}. */
  static List<IndexRecord> decodeRecords(byte[] encoded, int startIndex, int endIndex) {
    List<IndexRecord> records = new ArrayList<>();
    for (ByteBuffer bytes = ByteBuffer.wrap(encoded); bytes.remaining() >= ENTRY_BYTES; ) {
      int keptIndex = bytes.getInt();
      IndexRecord kept = IndexRecord.readFrom(bytes);
      IndexRecord dropped =
          new IndexRecord(
              kept.channel(),
              kept.offset(),
              kept.author(),
              0,
              kept.channelHash(),
              kept.streamHash(),
              IndexRecord.DROPPED_FLAG);
      for (int index = startIndex + records.size();
          index <= keptIndex && index < endIndex;
          index++) {
        records.add(index == keptIndex ? kept : dropped);
      }
    }
    return records;
  }
}
