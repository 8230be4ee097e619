package io.balticrelay.store.log;

import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.segment.ActiveSegment;
import io.balticrelay.store.segment.ActiveSegment.IndexEntry;
import io.balticrelay.store.segment.DeflatedSegment;
import io.balticrelay.store.segment.SegmentDirectory;
import io.balticrelay.store.segment.UnreadableSegments;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Replays a log's records from its index files, and from the segments where those end. */
final class LogRecovery {
  private static final int SECTOR_BYTES = 4096;

  private final StoreContext context;
  private final SegmentDirectory directory;
  private final long startPosition;
  private final long maxSegmentBytes;
  private final LogPrefix checkpoint;
  private final RecordConsumer consumer;
  private long indexFileBytes;
  private long indexedBytes;
  private long segmentFileBytes;
  private final List<IndexEntry> unindexedRecords = new ArrayList<>();

  /** The failure to read the index file, which the segment then replaces. */
  private @Nullable IOException indexFailure;

  /**
   * The failure to read whether the segment is deflated. The index file must then describe all of
   * it.
   */
  private @Nullable IOException formFailure;

  /** The failure that has ended the scan of the records which the index file lacks. */
  private @Nullable IOException tailFailure;

  private LogRecovery(
      StoreContext context,
      SegmentDirectory directory,
      long startPosition,
      LogPrefix checkpoint,
      RecordConsumer consumer) {
    this.context = context;
    this.directory = directory;
    this.startPosition = startPosition;
    this.maxSegmentBytes = directory.findEndPosition(startPosition) - startPosition;
    this.checkpoint = checkpoint;
    this.consumer = consumer;
  }

  /**
   * Replays the write-ahead log into the files of {@code logDirectory}, unless that keeps failing
   * for another reason than a full disk.
   */
  static void restoreSegments(StoreContext context, Path logDirectory) throws IOException {
    // Each segment's name is a position, which starts with zeros.
    Path prefix = logDirectory.resolve("0");
    ReadErrorTimeout timeout = new ReadErrorTimeout(context);
    try {
      context.wal().restoreFiles(prefix);
    } catch (IOException e) {
      // A read-only store keeps the entries in its file, and serves what is readable.
      if (!context.lock().isReadOnly()
          && (Disk.isDiskFull(logDirectory, e) || !timeout.recordFailure(prefix))) {
        throw e;
      }
      context.wal().abandonFiles(prefix);
      context.reportFailure(
          "restore the last records, which peers must supply again,", logDirectory, e);
    }
    timeout.resetTimeout(prefix);
  }

  /**
   * Passes every record after {@code checkpoint} to {@code consumer}, makes them all durable unless
   * the store is read-only, and returns the log's end.
   */
  static ActiveSegment replayLog(
      StoreContext context,
      SegmentDirectory directory,
      LogPrefix checkpoint,
      RecordConsumer consumer)
      throws IOException {
    Path unusedSegment = findUnusedLastSegment(directory, checkpoint);
    if (unusedSegment != null) {
      UnreadableSegments.restoreSegment(context, unusedSegment);
    }
    try {
      directory.ensurePlainEnd(context.files());
    } catch (UnreadableFileException expected) {
      // The replay of that segment decides.
    }
    long lastStart = directory.getStartPositions().last();
    for (long start :
        new ArrayList<>(
            directory
                .getStartPositions()
                .subSet(directory.findStartPosition(checkpoint.position()), lastStart))) {
      LogRecovery recovery = new LogRecovery(context, directory, start, checkpoint, consumer);
      SyncState syncState =
          directory.findEndPosition(start) == lastStart
              ? readSyncState(context, directory, lastStart)
              : SyncState.SYNCED;
      boolean mayBeUnsynced = syncState != SyncState.SYNCED && recovery.isKnownToBePlain();
      // In the state UNKNOWN, an invalid record counts as damaged, so that none is truncated.
      boolean mayBeTorn = mayBeUnsynced && syncState == SyncState.UNSYNCED;
      recovery.replaySegment(!mayBeTorn);
      if (mayBeTorn && start + recovery.getRecordBytes() < lastStart) {
        directory.discardLastSegment(context);
        return recovery.activateSegment();
      }
      if (mayBeUnsynced && !recovery.unindexedRecords.isEmpty() && !context.lock().isReadOnly()) {
        recovery.rewriteUnindexedRecords();
        context.files().syncFile(directory.getSegmentPath(start));
      }
      recovery.completeIndexFile();
    }
    LogRecovery last = new LogRecovery(context, directory, lastStart, checkpoint, consumer);
    last.replaySegment(false);
    return last.activateSegment();
  }

  /** Adds the headers that it lacks to the index file of the sealed segment at {@code start}. */
  static void repairIndexFile(StoreContext context, SegmentDirectory directory, long start)
      throws IOException {
    LogRecovery recovery =
        new LogRecovery(
            context, directory, start, LogPrefix.EMPTY, (header, endPosition, headerBytes) -> {});
    recovery.replayFiles(true);
    for (IOException failure :
        Arrays.asList(recovery.indexFailure, recovery.formFailure, recovery.tailFailure)) {
      if (failure != null) {
        throw failure;
      }
    }
    // A scan that ends at a damaged header must not replace the file's later entries.
    if (!recovery.unindexedRecords.isEmpty()
        && recovery.getRecordBytes() == recovery.maxSegmentBytes) {
      context.replaceFile(directory.getIndexPath(start), recovery::emitCompleteIndex);
    }
  }

  /** Returns the renamed segment that {@link #replayLog} restores if it is readable, or null. */
  static @Nullable Path findRestorableFile(SegmentDirectory directory, LogPrefix checkpoint)
      throws IOException {
    Path unusedSegment = findUnusedLastSegment(directory, checkpoint);
    return unusedSegment == null ? null : UnreadableSegments.findLastRenamedFile(unusedSegment);
  }

  private static @Nullable Path findUnusedLastSegment(
      SegmentDirectory directory, LogPrefix checkpoint) throws IOException {
    long start = directory.getStartPositions().last();
    Path segmentPath = directory.getSegmentPath(start);
    return checkpoint.position() <= start
            && Disk.readFileBytes(segmentPath) == 0
            && Files.notExists(directory.getIndexPath(start))
        ? segmentPath
        : null;
  }

  private static SyncState readSyncState(
      StoreContext context, SegmentDirectory directory, long start) throws IOException {
    try {
      return hasSyncedRecord(context, directory, start) ? SyncState.SYNCED : SyncState.UNSYNCED;
    } catch (UnreadableFileException e) {
      if (!new ReadErrorTimeout(context).recordFailure(directory.getSegmentPath(start))) {
        throw e;
      }
      return SyncState.UNKNOWN;
    }
  }

  /** Returns whether a sync of the segment has finished, which proves its predecessor durable. */
  private static boolean hasSyncedRecord(
      StoreContext context, SegmentDirectory directory, long start) throws IOException {
    if (Disk.readFileBytes(directory.getIndexPath(start)) > 0) {
      return true;
    }
    try (BlockScanner segment = directory.scanSegment(context, start)) {
      long position = 0;
      while (true) {
        int headerBytes = segment.readBlockBytes(position);
        RecordHeader header = segment.readBlock(position, headerBytes, RecordHeader::readFrom);
        if (header == null || header.syncedBytes() > 0) {
          return header != null;
        }
        position += headerBytes + header.bodyBytes();
      }
    }
  }

  private boolean isKnownToBePlain() throws IOException {
    try {
      return !directory.isDeflated(context.files(), startPosition);
    } catch (UnreadableFileException e) {
      return false;
    }
  }

  private long getRecordBytes() {
    return unindexedRecords.isEmpty()
        ? indexedBytes
        : unindexedRecords.get(unindexedRecords.size() - 1).recordEnd();
  }

  /** No sync is known to have covered them. */
  private void rewriteUnindexedRecords() throws IOException {
    context
        .files()
        .rewriteBytes(directory.getSegmentPath(startPosition), indexedBytes, getRecordBytes());
  }

  private void completeIndexFile() {
    if (!unindexedRecords.isEmpty()) {
      try {
        // Replaced, not extended: other stores may share the file through a hard link.
        context.replaceFile(directory.getIndexPath(startPosition), this::emitCompleteIndex);
      } catch (IOException e) {
        directory.getUnindexedSegments().add(startPosition);
      }
    }
  }

  /** Makes the replayed segment the log's last. */
  private ActiveSegment activateSegment() throws IOException {
    long recordBytes = getRecordBytes();
    if (recordBytes == 0 && (formFailure != null || tailFailure != null)) {
      context.files().deleteFile(directory.getIndexPath(startPosition)); // It has no first entry.
      UnreadableSegments.renameSegment(context, directory.getSegmentPath(startPosition));
      context.clock().recordSuccess(directory.getSegmentPath(startPosition));
      return new ActiveSegment(context, directory, startPosition, 0, 0, List.of());
    }
    long overlayEnd = context.files().readOverlayEnd(directory.getSegmentPath(startPosition));
    boolean isUnwritable = overlayEnd > 0 && recordBytes > 0;
    if (segmentFileBytes < recordBytes
        || formFailure != null
        || tailFailure != null
        || isUnwritable) {
      if ((tailFailure != null || (isUnwritable && recordBytes > overlayEnd))
          && !context.lock().isReadOnly()) {
        context.files().syncFile(directory.getSegmentPath(startPosition));
      }
      completeIndexFile();
      directory.syncIndexFile(context, startPosition);
      // An append would share a bad sector, wait for the replay, or fill the missing end with zeros
      // and so hide the loss.
      directory.addSegment(startPosition + recordBytes);
      return new ActiveSegment(context, directory, startPosition + recordBytes, 0, 0, List.of());
    }
    ActiveSegment segment =
        new ActiveSegment(
            context, directory, startPosition, indexFileBytes, indexedBytes, unindexedRecords);
    if (!context.lock().isReadOnly()) {
      rewriteUnindexedRecords();
      segment.syncPrefix(segment.getSize());
    }
    return segment;
  }

  private void replaySegment(boolean isSealed) throws IOException {
    replayFiles(isSealed);
    Path indexPath = directory.getIndexPath(startPosition);
    // The unread entries may describe records that the segment has lost. A file that stays
    // unreadable counts as lost itself.
    if (indexFailure == null) {
      context.clock().recordSuccess(indexPath);
    } else if (context.clock().recordFailure(indexPath) < ReadErrorTimeout.LOSS_DELAY_TICK_COUNT
        && getRecordBytes()
            < (isSealed ? maxSegmentBytes : Math.min(maxSegmentBytes, segmentFileBytes))) {
      throw indexFailure;
    }
    Path segmentPath = directory.getSegmentPath(startPosition);
    long fileBytes = context.files().readFileBytes(segmentPath);
    IOException failure =
        formFailure != null && getRecordBytes() != (isSealed ? maxSegmentBytes : fileBytes)
            ? formFailure
            : tailFailure;
    if (failure == null) {
      context.clock().recordSuccess(segmentPath);
      return;
    }
    // Only a lasting error in one part of one file ends the segment early. Its bytes stay as they
    // are. One bad sector can overlap both descriptors of a short file.
    boolean isLocal =
        indexFailure == null
            && (formFailure == null || fileBytes < SECTOR_BYTES + DeflatedSegment.DESCRIPTOR_BYTES);
    if (!isLocal || !recordReadFailure(segmentPath)) {
      throw failure;
    }
    context.reportFailure(
        "read the last records, which peers must supply again,", directory.getPath(), failure);
  }

  /** Returns whether the timeout has expired. A replayed record shows that other reads succeed. */
  private boolean recordReadFailure(Path segmentPath) {
    return getRecordBytes() > 0
        ? context.clock().recordFailure(segmentPath) >= ReadErrorTimeout.LOSS_DELAY_TICK_COUNT
        : new ReadErrorTimeout(context).recordFailure(segmentPath);
  }

  private BlockScanner scanSegment() throws IOException {
    try {
      return directory.scanSegment(context, startPosition);
    } catch (UnreadableFileException e) {
      formFailure = e;
      return BlockScanner.createEmpty();
    }
  }

  private BlockScanner scanIndex() {
    try {
      return new BlockScanner(context.disk(), directory.getIndexPath(startPosition));
    } catch (IOException e) {
      indexFailure = e;
      return BlockScanner.createEmpty();
    }
  }

  private void replayFiles(boolean isSealed) throws IOException {
    try (BlockScanner index = scanIndex();
        BlockScanner segment = scanSegment()) {
      segmentFileBytes = segment.getFileBytes();
      long checkpointBytes = checkpoint.position() - startPosition;
      // An index file that ends before the checkpoint is completed, if the segment's headers allow.
      if (checkpointBytes <= 0 || index.getFileBytes() < checkpoint.headerBytes()) {
        replayIndex(index);
        if (scanRecords(segment, isSealed) >= checkpointBytes) {
          return;
        }
        unindexedRecords.clear();
        tailFailure = null;
      }
      indexFileBytes = checkpoint.headerBytes();
      indexedBytes = checkpointBytes;
      replayIndex(index);
      scanRecords(segment, isSealed);
    }
  }

  private void replayIndex(BlockScanner index) throws IOException {
    while (indexedBytes < maxSegmentBytes) {
      int headerBytes;
      RecordHeader header;
      try {
        headerBytes = index.readBlockBytes(indexFileBytes);
        header = index.readBlock(indexFileBytes, headerBytes, RecordHeader::readFrom);
      } catch (UnreadableFileException e) {
        indexFailure = e;
        return;
      }
      if (header == null) {
        return;
      }
      indexFileBytes += headerBytes;
      indexedBytes += headerBytes + header.bodyBytes();
      emitRecord(header, indexedBytes, indexFileBytes);
    }
  }

  /**
   * Reads up to the first invalid header, and returns the end of the last record that is kept. A
   * record with an invalid body is damaged if the checkpoint or a later header proves that it was
   * synced. Otherwise it starts the torn tail, even if intact records follow: a power loss can keep
   * any subset of the unsynced pages.
   */
  private long scanRecords(BlockScanner segment, boolean isSealed) throws IOException {
    Queue<ScannedRecord> undecidedRecords = new ArrayDeque<>();
    long position = indexedBytes;
    long keptEnd = indexedBytes;
    long keptHeaderBytes = indexFileBytes;
    while (position < maxSegmentBytes) {
      int headerBytes;
      RecordHeader header;
      boolean isIntact;
      try {
        headerBytes = segment.readBlockBytes(position);
        header = segment.readBlock(position, headerBytes, RecordHeader::readFrom);
        if (header == null) {
          break;
        }
        isIntact =
            header.isFloor()
                || segment.readBlock(
                        position + headerBytes, header.bodyBytes(), RecordBody::readFrom)
                    != null;
      } catch (UnreadableFileException e) {
        tailFailure = e;
        break;
      }
      position += headerBytes + header.bodyBytes();
      undecidedRecords.add(new ScannedRecord(header, position, isIntact));
      long syncedBytes =
          isSealed
              ? position
              : Math.max(header.syncedBytes(), checkpoint.position() - startPosition);
      while (!undecidedRecords.isEmpty()
          && (undecidedRecords.element().isIntact
              || undecidedRecords.element().end <= syncedBytes)) {
        ScannedRecord record = undecidedRecords.remove();
        byte[] headerBlock = Blocks.encodeBlock(record.header::writeTo);
        keptEnd = record.end;
        keptHeaderBytes += headerBlock.length;
        emitRecord(record.header, keptEnd, keptHeaderBytes);
        unindexedRecords.add(new IndexEntry(headerBlock, record.end));
        if (!record.isIntact) {
          directory.setDamaged(context, startPosition, true);
        }
      }
    }
    return keptEnd;
  }

  private void emitRecord(RecordHeader header, long recordEnd, long headerBytes)
      throws IOException {
    if (startPosition + recordEnd > checkpoint.position()) {
      consumer.addRecord(header, startPosition + recordEnd, headerBytes);
    }
  }

  private void emitCompleteIndex(OutputStream output) throws IOException {
    if (indexFileBytes > 0) {
      output.write(
          Arrays.copyOf(
              Files.readAllBytes(directory.getIndexPath(startPosition)), (int) indexFileBytes));
    }
    for (IndexEntry entry : unindexedRecords) {
      output.write(entry.block());
    }
  }

  /** Whether a sync of a segment has finished. */
  private enum SyncState {
    SYNCED,
    UNSYNCED,
    UNKNOWN
  }

  private record ScannedRecord(RecordHeader header, long end, boolean isIntact) {}

  /** Receives a log's records in append order. */
  interface RecordConsumer {
    /** Takes a record, its end in the log, and the end of its entry in its segment's index file. */
    void addRecord(RecordHeader header, long endPosition, long headerBytes) throws IOException;
  }
}
