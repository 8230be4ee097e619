package io.balticrelay.node.internal.stream;

import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The files of the device stream: its order, as fixed-size records in segments, a checkpoint of the
 * merge, and the state of {@link OvertakenMessages}. Records are numbered from 1. Not thread-safe.
 */
public final class DeviceStreamIndex implements Closeable {
  static final int SEGMENT_RECORD_COUNT = 65_536;
  private static final int RECORD_BYTES = IndexRecord.BYTES + Integer.BYTES;
  private static final int MAX_RECENT_COUNT = 1024;

  /**
   * Frequent appends overwrite zeros that were written ahead of them. Their syncs then change no
   * metadata, and write one page instead of five.
   */
  private static final int MAX_PADDING_RECORD_COUNT = 1024;

  private static final int UNPADDED_APPEND_COUNT = 32;

  private static final String SEGMENT_SUFFIX = ".order";
  private static final String SPARSE_SUFFIX = ".sparse";

  private final Path directory;
  private final DeviceStreamFiles orderFiles;
  private long firstSegmentIndex;
  private long recordCount;

  /** The number of the last record, or of the last zeros after it, that a file has room for. */
  private long paddedCount;

  private long appendCount;

  /** The indexes of the segments that have only a {@link SparseSegment}. */
  private final Set<Long> sparseIndexes = new HashSet<>();

  /** The last records, from which readers at the end of the stream are served. */
  private final List<IndexRecord> recentRecords = new ArrayList<>();

  /** Opens or creates {@code directory}. The last records may be torn. */
  public DeviceStreamIndex(Path directory, DeviceStreamFiles orderFiles) throws IOException {
    this.directory = directory;
    this.orderFiles = orderFiles;
    orderFiles.createDirectory(directory);
    TreeSet<Long> indexes = new TreeSet<>();
    for (String name : orderFiles.listFileNames(directory)) {
      if (name.matches("[0-9a-f]{16}" + Pattern.quote(SEGMENT_SUFFIX))) {
        indexes.add(Identifiers.parseHex(name.replace(SEGMENT_SUFFIX, "")));
      } else if (name.matches("[0-9a-f]{16}" + Pattern.quote(SPARSE_SUFFIX))) {
        sparseIndexes.add(Identifiers.parseHex(name.replace(SPARSE_SUFFIX, "")));
      }
    }
    if (!indexes.isEmpty()) {
      sparseIndexes.removeAll(indexes);
      firstSegmentIndex = sparseIndexes.stream().reduce(indexes.first(), Math::min);
      recordCount =
          indexes.last() * SEGMENT_RECORD_COUNT
              + orderFiles.readFileBytes(getSegmentPath(indexes.last())) / RECORD_BYTES;
      // A failed or interrupted append or truncation may not be durable.
      orderFiles.syncFile(getSegmentPath(indexes.last()));
      recordCount -= countPaddingRecords(indexes.last());
    }
    sparseIndexes.removeIf(index -> index >= recordCount / SEGMENT_RECORD_COUNT);
  }

  private int countPaddingRecords(long segmentIndex) throws IOException {
    long fileCount = recordCount - segmentIndex * SEGMENT_RECORD_COUNT;
    int count = (int) Math.min(fileCount, MAX_PADDING_RECORD_COUNT);
    byte[] bytes =
        orderFiles.readBytes(
            getSegmentPath(segmentIndex), (fileCount - count) * RECORD_BYTES, count * RECORD_BYTES);
    int end = bytes.length;
    while (end > 0 && bytes[end - 1] == 0) {
      end--;
    }
    return (bytes.length - end) / RECORD_BYTES;
  }

  /** Returns the number of the last deleted record, or 0. */
  long getFloor() {
    return firstSegmentIndex * SEGMENT_RECORD_COUNT;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Reads records after number {@code after}, up to a segment's end or a damaged record. */
  List<IndexRecord> readRecords(long after, int maxCount) throws IOException {
    long recentIndex = after - (recordCount - recentRecords.size());
    if (recentIndex >= 0 && after <= recordCount) {
      int end = (int) Math.min(recentRecords.size(), recentIndex + maxCount);
      return new ArrayList<>(recentRecords.subList((int) recentIndex, end));
    }
    int start = (int) (after % SEGMENT_RECORD_COUNT);
    if (sparseIndexes.contains(after / SEGMENT_RECORD_COUNT)) {
      byte[] bytes = orderFiles.readFile(getSparsePath(after / SEGMENT_RECORD_COUNT));
      return bytes.length > Integer.BYTES && hasValidChecksum(bytes, 0, bytes.length)
          ? SparseSegment.decodeRecords(
              bytes, start, (int) Math.min(SEGMENT_RECORD_COUNT, (long) start + maxCount))
          : List.of();
    }
    Path path = getSegmentPath(after / SEGMENT_RECORD_COUNT);
    int count = (int) Math.min(maxCount, orderFiles.readFileBytes(path) / RECORD_BYTES - start);
    List<IndexRecord> records = new ArrayList<>();
    if (count > 0) {
      byte[] bytes = orderFiles.readBytes(path, (long) start * RECORD_BYTES, count * RECORD_BYTES);
      for (int offset = 0;
          offset < bytes.length && hasValidChecksum(bytes, offset, RECORD_BYTES);
          offset += RECORD_BYTES) {
        records.add(IndexRecord.readFrom(ByteBuffer.wrap(bytes, offset, RECORD_BYTES)));
      }
    }
    return records;
  }

  /** Appends {@code records} durably. */
  void appendRecords(List<IndexRecord> records) throws IOException {
    for (int doneCount = 0; doneCount < records.size(); ) {
      int start = (int) (recordCount % SEGMENT_RECORD_COUNT);
      int count = Math.min(records.size() - doneCount, SEGMENT_RECORD_COUNT - start);
      byte[] bytes = new byte[count * RECORD_BYTES];
      for (int offset = 0; offset < bytes.length; offset += RECORD_BYTES) {
        records.get(doneCount++).writeTo(ByteBuffer.wrap(bytes, offset, RECORD_BYTES));
        writeChecksum(bytes, offset, RECORD_BYTES);
      }
      if (start == 0) {
        close();
        orderFiles.replaceFile(getSegmentPath(recordCount / SEGMENT_RECORD_COUNT), bytes);
      } else {
        int paddingCount = 0;
        if (++appendCount > UNPADDED_APPEND_COUNT && recordCount + count > paddedCount) {
          paddingCount = Math.min(MAX_PADDING_RECORD_COUNT, SEGMENT_RECORD_COUNT - start - count);
          paddedCount = recordCount + count + paddingCount;
        }
        orderFiles.writeBytes(
            getSegmentPath(recordCount / SEGMENT_RECORD_COUNT),
            (long) start * RECORD_BYTES,
            bytes,
            paddingCount * RECORD_BYTES);
      }
      recordCount += count;
      recentRecords.addAll(records.subList(doneCount - count, doneCount));
    }
    if (recentRecords.size() > MAX_RECENT_COUNT) {
      recentRecords.subList(0, recentRecords.size() - MAX_RECENT_COUNT / 2).clear();
    }
  }

  /** Syncs the records after number {@code count}, which a failed append may have left. */
  void syncRecordsAfter(long count) throws IOException {
    long index = (recordCount - 1) / SEGMENT_RECORD_COUNT;
    if (count < recordCount && orderFiles.readFileBytes(getSegmentPath(index)) > 0) {
      orderFiles.syncInheritedBytes(
          getSegmentPath(index), Math.max(0, count - index * SEGMENT_RECORD_COUNT) * RECORD_BYTES);
    }
  }

  /** Releases the open file. A later append opens it again. */
  @Override
  public void close() {
    orderFiles.closeActiveFile();
  }

  /** Deletes the records after number {@code count}, the last ones first. */
  void truncateRecords(long count) throws IOException {
    close();
    recentRecords.clear();
    paddedCount = 0;
    for (long index = recordCount / SEGMENT_RECORD_COUNT;
        index * SEGMENT_RECORD_COUNT >= count;
        index--) {
      orderFiles.deleteFile(getSegmentPath(index));
      orderFiles.deleteFile(getHashesPath(index));
      deleteSparseSegment(index);
      firstSegmentIndex = Math.min(firstSegmentIndex, index);
    }
    if (count % SEGMENT_RECORD_COUNT != 0) {
      orderFiles.truncateFile(
          getSegmentPath(count / SEGMENT_RECORD_COUNT),
          count % SEGMENT_RECORD_COUNT * RECORD_BYTES);
    }
    recordCount = count;
  }

  /** Returns the end of the leading sealed segments whose records are all pruned. */
  long findPrunedFloor(Predicate<IndexRecord> isPruned) throws IOException {
    long floor = getFloor();
    while (floor + SEGMENT_RECORD_COUNT < recordCount
        && readRecords(floor, 1).stream().anyMatch(isPruned)
        && readRecords(floor, SEGMENT_RECORD_COUNT).stream().filter(isPruned).count()
            == SEGMENT_RECORD_COUNT) {
      floor += SEGMENT_RECORD_COUNT;
    }
    return floor;
  }

  /** Returns the stream hash of the deleted record {@code number}, or null if it is unknown. */
  @Nullable Integer readPrunedHash(long number) throws IOException {
    Path path = getHashesPath((number - 1) / SEGMENT_RECORD_COUNT);
    long position = (number - 1) % SEGMENT_RECORD_COUNT * Integer.BYTES;
    if (orderFiles.readFileBytes(path) < position + Integer.BYTES) {
      return null;
    }
    return ByteBuffer.wrap(orderFiles.readBytes(path, position, Integer.BYTES)).getInt();
  }

  /** Keeps only the stream hashes of those records, by which cursors are checked. */
  void deleteSegmentsBefore(long floor) throws IOException {
    for (; getFloor() < floor; firstSegmentIndex++) {
      if (deleteSparseSegment(firstSegmentIndex)) {
        continue;
      }
      List<IndexRecord> records = readRecords(getFloor(), SEGMENT_RECORD_COUNT);
      ByteBuffer hashes = ByteBuffer.allocate(records.size() * Integer.BYTES);
      records.forEach(record -> hashes.putInt(record.streamHash()));
      orderFiles.replaceFile(getHashesPath(firstSegmentIndex), hashes.array());
      orderFiles.deleteFile(getSegmentPath(firstSegmentIndex));
    }
  }

  /** Returns the number of the record before each sealed segment that is not sparse. */
  List<Long> listFullSegments() {
    List<Long> starts = new ArrayList<>();
    for (long after = getFloor();
        after + SEGMENT_RECORD_COUNT < recordCount;
        after += SEGMENT_RECORD_COUNT) {
      if (!sparseIndexes.contains(after / SEGMENT_RECORD_COUNT)) {
        starts.add(after);
      }
    }
    return starts;
  }

  boolean hasSparseSegmentAfter(long number) {
    return sparseIndexes.stream().anyMatch(index -> (index + 1) * SEGMENT_RECORD_COUNT > number);
  }

  /** Replaces one of {@link #listFullSegments}, unless it is damaged. */
  void compactSegment(long after, Predicate<IndexRecord> isEvicted) throws IOException {
    long index = after / SEGMENT_RECORD_COUNT;
    List<IndexRecord> records = readRecords(after, SEGMENT_RECORD_COUNT);
    if (records.size() == SEGMENT_RECORD_COUNT) {
      byte[] bytes = SparseSegment.encodeRecords(records, isEvicted);
      writeChecksum(bytes, 0, bytes.length);
      orderFiles.replaceFile(getSparsePath(index), bytes);
      sparseIndexes.add(index);
      orderFiles.deleteFile(getSegmentPath(index));
    }
  }

  /** Returns whether that was the segment's only file. */
  private boolean deleteSparseSegment(long index) throws IOException {
    orderFiles.deleteFile(getSparsePath(index));
    return sparseIndexes.remove(index);
  }

  private Path getSparsePath(long index) {
    return directory.resolve(Identifiers.formatHex(index) + SPARSE_SUFFIX);
  }

  /** Returns the checkpoint, or null if it is missing or damaged. */
  @Nullable WireReader readCheckpoint() throws IOException {
    return readStateFile(getCheckpointPath());
  }

  /** Returns the state of {@link OvertakenMessages}, or null if it is missing or damaged. */
  @Nullable WireReader readOvertakenFeeds() throws IOException {
    return readStateFile(getOvertakenPath());
  }

  private @Nullable WireReader readStateFile(Path path) throws IOException {
    byte[] bytes = orderFiles.readFile(path);
    return bytes.length > Integer.BYTES && hasValidChecksum(bytes, 0, bytes.length)
        ? new WireReader(ByteBuffer.wrap(bytes))
        : null;
  }

  void writeCheckpoint(Consumer<WireWriter> encoder) throws IOException {
    writeStateFile(getCheckpointPath(), encoder);
  }

  void writeOvertakenFeeds(Consumer<WireWriter> encoder) throws IOException {
    writeStateFile(getOvertakenPath(), encoder);
  }

  private void writeStateFile(Path path, Consumer<WireWriter> encoder) throws IOException {
    byte[] bytes = WireWriter.encodeValue(encoder.andThen(writer -> writer.writeInt(0)));
    writeChecksum(bytes, 0, bytes.length);
    orderFiles.replaceFile(path, bytes);
  }

  /** Durably empties the checkpoint. */
  void discardCheckpoint() throws IOException {
    orderFiles.replaceFile(getCheckpointPath(), new byte[0]);
  }

  private Path getCheckpointPath() {
    return directory.resolve("checkpoint");
  }

  private Path getOvertakenPath() {
    return directory.resolve("overtaken");
  }

  private Path getSegmentPath(long index) {
    return directory.resolve(Identifiers.formatHex(index) + SEGMENT_SUFFIX);
  }

  private Path getHashesPath(long index) {
    return directory.resolve(Identifiers.formatHex(index) + ".hashes");
  }

  private static void writeChecksum(byte[] bytes, int offset, int length) {
    ByteBuffer.wrap(bytes)
        .putInt(offset + length - Integer.BYTES, computeChecksum(bytes, offset, length));
  }

  private static boolean hasValidChecksum(byte[] bytes, int offset, int length) {
    return ByteBuffer.wrap(bytes).getInt(offset + length - Integer.BYTES)
        == computeChecksum(bytes, offset, length);
  }

  /** {@code length} includes the trailing checksum. */
  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  /**
   * One message of the device stream, or a gap.
   *
   * @param payloadBytes {@link StreamEntry#GAP} for a gap
   * @param channelHash the prefix hash of the channel's stream at {@code offset}
   * @param streamHash the prefix hash of the device stream at this record
   * @param flags stored in the high bits of {@code payloadBytes}; a gap has none
   */
  record IndexRecord(
      ChannelId channel,
      long offset,
      MemberId author,
      int payloadBytes,
      int channelHash,
      int streamHash,
      int flags) {
    /** Marks a result of {@link OvertakenMessages} below a pruned floor. */
    static final int OVERTAKEN_FLAG = 1 << 30;

    /** Marks an overtaken message at which readers that skip it are told of a gap. */
    static final int REPORTED_FLAG = 1 << 29;

    /** Marks the substitute for a record that a {@link SparseSegment} lacks. It is not stored. */
    static final int DROPPED_FLAG = 1 << 28;

    /** Marks an overtaken message that was never reported as pruned, so that no reader skips it. */
    static final int LATE_FLAG = 1 << 27;

    static final int BYTES = 36;

    boolean isDropped() {
      return (flags & DROPPED_FLAG) != 0;
    }

    static IndexRecord fromEntry(StreamEntry entry, int flags, int previousStreamHash) {
      long hash = Identifiers.mixBits(entry.channel().value() + entry.offset());
      hash = Identifiers.mixBits(hash + ((long) entry.tag() << Integer.SIZE) + entry.prefixHash());
      return new IndexRecord(
          entry.channel(),
          entry.offset(),
          entry.author(),
          entry.payloadBytes(),
          entry.prefixHash(),
          previousStreamHash + (int) hash,
          flags);
    }

    boolean isGap() {
      return payloadBytes == StreamEntry.GAP;
    }

    static IndexRecord readFrom(ByteBuffer source) {
      ChannelId channel = new ChannelId(source.getLong());
      long offset = source.getLong();
      MemberId author = new MemberId(source.getLong());
      int sizeWord = source.getInt();
      int flags = sizeWord < 0 ? 0 : sizeWord & (OVERTAKEN_FLAG | REPORTED_FLAG | LATE_FLAG);
      return new IndexRecord(
          channel, offset, author, sizeWord ^ flags, source.getInt(), source.getInt(), flags);
    }

    void writeTo(ByteBuffer target) {
      target.putLong(channel.value()).putLong(offset).putLong(author.value());
      target.putInt(payloadBytes | flags).putInt(channelHash).putInt(streamHash);
    }
  }
}
