package io.balticrelay.store;

import io.balticrelay.store.ActiveSegment.IndexEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Replays a log's records from its index files, and from the segments where those end. */
final class LogRecovery {
  private final Disk disk;
  private final SegmentDirectory directory;
  private final long startPosition;
  private final long maxSegmentBytes;
  private final RecordConsumer consumer;
  private long indexFileBytes;
  private long indexedBytes;
  private long segmentFileBytes;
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
    if (segmentFileBytes < indexedBytes) {
      // An append would fill the missing end with zeros, and hide the loss from the next recovery.
      directory.addSegment(startPosition + indexedBytes);
      return new ActiveSegment(disk, directory, startPosition + indexedBytes, 0, 0, List.of());
    }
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
    try (BlockScanner index = new BlockScanner(disk, directory.getIndexPath(startPosition), true);
        BlockScanner segment =
            new BlockScanner(disk, directory.getSegmentPath(startPosition), true)) {
      segmentFileBytes = segment.getFileBytes();
      replayIndex(index, segment);
      scanRecords(segment, isSealed);
    }
  }

  private void replayIndex(BlockScanner index, BlockScanner segment) throws IOException {
    boolean hasDamage = directory.isMarkedDamaged(startPosition);
    while (indexedBytes < maxSegmentBytes) {
      int headerBytes = index.readBlockBytes(indexFileBytes);
      RecordHeader header = index.readBlock(indexFileBytes, headerBytes, RecordHeader::readFrom);
      if (header == null) {
        return;
      }
      indexFileBytes += headerBytes;
      indexedBytes += headerBytes + header.bodyBytes();
      boolean isIntact =
          hasDamage
              ? isBodyIntact(segment, header, indexedBytes)
              : indexedBytes <= segmentFileBytes;
      consumer.addRecord(header, startPosition + indexedBytes, isIntact);
    }
  }

  /**
   * Reads up to the first invalid header. A record with an invalid body is damaged if a later
   * header proves that it was synced. Otherwise it starts the torn tail, even if intact records
   * follow: a power loss can keep any subset of the unsynced pages.
   */
  private void scanRecords(BlockScanner segment, boolean isSealed) throws IOException {
    Queue<ScannedRecord> undecidedRecords = new ArrayDeque<>();
    long position = indexedBytes;
    while (position < maxSegmentBytes) {
      int headerBytes = segment.readBlockBytes(position);
      RecordHeader header = segment.readBlock(position, headerBytes, RecordHeader::readFrom);
      if (header == null) {
        return;
      }
      position += headerBytes + header.bodyBytes();
      undecidedRecords.add(
          new ScannedRecord(header, position, isBodyIntact(segment, header, position)));
      long syncedBytes = isSealed ? position : header.syncedBytes();
      while (!undecidedRecords.isEmpty()
          && (undecidedRecords.element().isIntact
              || undecidedRecords.element().end <= syncedBytes)) {
        ScannedRecord record = undecidedRecords.remove();
        consumer.addRecord(record.header, startPosition + record.end, record.isIntact);
        unindexedRecords.add(
            new IndexEntry(Blocks.encodeBlock(record.header::writeTo), record.end));
        if (!record.isIntact) {
          directory.markDamaged(disk, startPosition);
        }
      }
    }
  }

  private static boolean isBodyIntact(BlockScanner segment, RecordHeader header, long recordEnd)
      throws IOException {
    return segment.readBlock(
            recordEnd - header.bodyBytes(), header.bodyBytes(), RecordBody::readFrom)
        != null;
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
