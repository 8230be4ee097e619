package io.balticrelay.store;

import io.balticrelay.store.ActiveSegment.IndexEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Replays a log's records from its index files, and from the segments where those end. */
final class LogRecovery {
  private final Disk disk;
  private final SegmentDirectory directory;
  private final long startPosition;
  private final long maxSegmentBytes;
  private final RecordConsumer consumer;
  private long indexFileBytes;
  private long indexedBytes;
  private final List<IndexEntry> unindexedRecords = new ArrayList<>();

  private LogRecovery(
      Disk disk, SegmentDirectory directory, int segmentIndex, RecordConsumer consumer) {
    long[] positions = directory.getStartPositions();
    this.disk = disk;
    this.directory = directory;
    this.startPosition = positions[segmentIndex];
    this.maxSegmentBytes =
        segmentIndex + 1 < positions.length
            ? positions[segmentIndex + 1] - startPosition
            : Long.MAX_VALUE;
    this.consumer = consumer;
  }

  /** Passes every record to {@code consumer}, makes them all durable, and returns the log's end. */
  static ActiveSegment replayLog(Disk disk, SegmentDirectory directory, RecordConsumer consumer)
      throws IOException {
    int lastIndex = directory.getStartPositions().length - 1;
    for (int index = 0; index < lastIndex; index++) {
      new LogRecovery(disk, directory, index, consumer).replaySealedSegment();
    }
    return new LogRecovery(disk, directory, lastIndex, consumer).replayLastSegment();
  }

  private void replaySealedSegment() throws IOException {
    replaySegment(true);
    if (!unindexedRecords.isEmpty()) {
      try {
        // Replaced, not extended: other stores may share the file through a hard link.
        disk.replaceFile(directory.getIndexPath(startPosition), this::emitCompleteIndex);
      } catch (IOException expected) {
        // On a full disk, the next recovery scans the segment again.
      }
    }
  }

  private ActiveSegment replayLastSegment() throws IOException {
    replaySegment(false);
    ActiveSegment segment =
        new ActiveSegment(
            disk, directory, startPosition, indexFileBytes, indexedBytes, unindexedRecords);
    try {
      segment.syncPrefix(segment.getSize());
    } catch (IOException e) {
      segment.close();
      throw e;
    }
    return segment;
  }

  private void replaySegment(boolean isSealed) throws IOException {
    try (BlockScanner index = new BlockScanner(disk, directory.getIndexPath(startPosition));
        BlockScanner segment = new BlockScanner(disk, directory.getSegmentPath(startPosition))) {
      replayIndex(index, segment.getFileBytes());
      scanRecords(segment, isSealed);
    }
  }

  private void replayIndex(BlockScanner index, long segmentFileBytes) throws IOException {
    while (indexedBytes < maxSegmentBytes) {
      int headerBytes = index.readBlockBytes(indexFileBytes);
      RecordHeader header = index.readBlock(indexFileBytes, headerBytes, RecordHeader::readFrom);
      if (header == null) {
        return;
      }
      indexFileBytes += headerBytes;
      indexedBytes += headerBytes + header.bodyBytes();
      consumer.addRecord(header, startPosition + indexedBytes, indexedBytes <= segmentFileBytes);
    }
  }

  /**
   * Reads up to the first invalid header. Records with an invalid body are damaged if the segment
   * is sealed or a valid record follows them; otherwise they are the torn tail.
   */
  private void scanRecords(BlockScanner segment, boolean isSealed) throws IOException {
    List<ScannedRecord> undecidedRecords = new ArrayList<>();
    long position = indexedBytes;
    while (position < maxSegmentBytes) {
      int headerBytes = segment.readBlockBytes(position);
      RecordHeader header = segment.readBlock(position, headerBytes, RecordHeader::readFrom);
      if (header == null) {
        return;
      }
      boolean isIntact =
          segment.readBlock(position + headerBytes, header.bodyBytes(), RecordBody::readFrom)
              != null;
      position += headerBytes + header.bodyBytes();
      undecidedRecords.add(new ScannedRecord(header, position, isIntact));
      if (isIntact || isSealed) {
        for (ScannedRecord record : undecidedRecords) {
          consumer.addRecord(record.header, startPosition + record.end, record.isIntact);
          unindexedRecords.add(
              new IndexEntry(Blocks.encodeBlock(record.header::writeTo), record.end));
        }
        undecidedRecords.clear();
      }
    }
  }

  private void emitCompleteIndex(OutputStream output) throws IOException {
    if (indexFileBytes > 0) {
      byte[] oldIndex = Files.readAllBytes(directory.getIndexPath(startPosition));
      output.write(oldIndex, 0, (int) indexFileBytes);
    }
    for (IndexEntry entry : unindexedRecords) {
      output.write(entry.block());
    }
  }

  private record ScannedRecord(RecordHeader header, long end, boolean isIntact) {}

  /** Receives a log's records in append order. */
  interface RecordConsumer {
    /** Takes a record that ends at {@code endPosition}; {@code isIntact} is false if it is lost. */
    void addRecord(RecordHeader header, long endPosition, boolean isIntact);
  }
}
