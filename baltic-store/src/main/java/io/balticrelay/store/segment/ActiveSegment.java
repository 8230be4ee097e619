package io.balticrelay.store.segment;

import io.balticrelay.store.context.AppendFile;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A log's last segment and its index file. A record enters the index file only when it is durable,
 * so an indexed record that fails its checksum is damaged, never torn. Recovery rebuilds the index
 * file's missing end from the segment, but reads no entry that a checkpoint covers. Those must be
 * synced: by the checkpoint's writer, or here if they are written after it.
 *
 * <p>A new segment takes records before its predecessor is synced. Its first sync syncs that first.
 */
public final class ActiveSegment implements Closeable {
  /** The limit on the records that recovery must read because a power loss has cut the index. */
  private static final int MAX_RESCANNED_BYTES = 2 << 20;

  private final SegmentDirectory directory;
  private final long startPosition;
  private final AppendFile records;
  private final AppendFile index;
  private final Queue<IndexEntry> unwrittenEntries = new ConcurrentLinkedQueue<>();

  /** The size of the records at the last sync of the index file. Guarded by this. */
  private long sizeAtIndexSync;

  /** Whether a checkpoint may already cover an unwritten entry. Written under this lock. */
  private volatile boolean hasDelayedEntries;

  private long headerBytes;

  /** The previous segment, until it is synced and closed. */
  private volatile @Nullable ActiveSegment predecessor;

  /** Continues after the {@code indexedBytes} of records that the index file describes. */
  public ActiveSegment(
      StoreContext context,
      SegmentDirectory directory,
      long startPosition,
      long indexFileBytes,
      long indexedBytes,
      List<IndexEntry> unindexedRecords) {
    this.directory = directory;
    this.startPosition = startPosition;
    long size =
        unindexedRecords.isEmpty()
            ? indexedBytes
            : unindexedRecords.get(unindexedRecords.size() - 1).recordEnd();
    records =
        new AppendFile(context, directory.getSegmentPath(startPosition), size, indexedBytes, false);
    index = new AppendFile(context, directory.getIndexPath(startPosition), indexFileBytes, 0, true);
    headerBytes = indexFileBytes;
    for (IndexEntry entry : unindexedRecords) {
      headerBytes += entry.block().length;
    }
    sizeAtIndexSync = size;
    unwrittenEntries.addAll(unindexedRecords);
    hasDelayedEntries = !unindexedRecords.isEmpty();
  }

  /** Returns the next segment. This one takes no further record. */
  ActiveSegment createSuccessor(StoreContext context, SegmentDirectory directory) {
    ActiveSegment successor =
        new ActiveSegment(context, directory, getEndPosition(), 0, 0, List.of());
    successor.predecessor = this;
    return successor;
  }

  boolean hasUnsyncedPredecessor() {
    return predecessor != null;
  }

  public long getSize() {
    return records.getSize();
  }

  long getSyncedSize() {
    return records.getSyncedSize();
  }

  public long getEndPosition() {
    return startPosition + records.getSize();
  }

  /** Returns the size of the index file once it has every record. */
  public long getHeaderBytes() {
    return headerBytes;
  }

  public boolean hasSyncFailed() {
    ActiveSegment previous = predecessor;
    return records.hasSyncFailed() || (previous != null && previous.hasSyncFailed());
  }

  /** Appends {@code record}, whose first block is {@code headerBlock}. */
  void appendRecord(ByteBuffer record, byte[] headerBlock) throws IOException {
    records.appendBytes(record);
    headerBytes += headerBlock.length;
    unwrittenEntries.add(new IndexEntry(headerBlock, records.getSize()));
  }

  /** See {@link AppendFile#addPrefix}. */
  public boolean addPrefix(WriteAheadLog.Batch batch, long targetSize) {
    return predecessor == null && records.addPrefix(batch, targetSize);
  }

  /** Makes the first {@code targetSize} bytes durable, and indexes them. Any thread may call it. */
  public synchronized void syncPrefix(long targetSize) throws IOException {
    ActiveSegment previous = predecessor;
    if (previous != null) {
      previous.syncPrefix(previous.getSize());
      previous.close();
      if (previous.hasDelayedEntries) {
        directory.getUnindexedSegments().add(previous.startPosition);
      }
      predecessor = null;
    }
    records.syncPrefix(targetSize);
    writeEntries(targetSize);
  }

  /** Returns whether the index file lacks durable records, because a write of it has failed. */
  public boolean hasDelayedEntries() {
    return hasDelayedEntries;
  }

  /** Repeats a failed write of the index file. Any thread may call it. */
  public synchronized void writeDelayedEntries() {
    if (hasDelayedEntries) {
      writeEntries(records.getSyncedSize());
    }
  }

  private void writeEntries(long targetSize) {
    int entryCount = 0;
    int byteCount = 0;
    for (IndexEntry entry : unwrittenEntries) {
      if (entry.recordEnd() > targetSize) {
        break;
      }
      byteCount += entry.block().length;
      entryCount++;
    }
    if (entryCount > 0 && tryAppendIndex(joinEntries(byteCount))) {
      for (int removedCount = 0; removedCount < entryCount; removedCount++) {
        unwrittenEntries.remove();
      }
      if (hasDelayedEntries || targetSize - sizeAtIndexSync >= MAX_RESCANNED_BYTES) {
        syncIndex(targetSize);
      }
    }
  }

  /** Returns the first unwritten entries, which together have {@code byteCount} bytes. */
  private ByteBuffer joinEntries(int byteCount) {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    for (Iterator<IndexEntry> entries = unwrittenEntries.iterator(); bytes.hasRemaining(); ) {
      bytes.put(entries.next().block());
    }
    return ByteBuffer.wrap(bytes.array());
  }

  /** Closes the segment, and removes the records that no sync has covered. */
  public synchronized void discardUnsyncedRecords() throws IOException {
    index.close();
    records.discardUnsyncedBytes();
    ActiveSegment previous = predecessor;
    if (previous != null) {
      previous.discardUnsyncedRecords();
    }
  }

  @Override
  public synchronized void close() {
    index.close();
    records.close();
    ActiveSegment previous = predecessor;
    if (previous != null) {
      previous.close();
    }
  }

  private void syncIndex(long indexedBytes) {
    sizeAtIndexSync = indexedBytes;
    hasDelayedEntries = false;
    try {
      index.syncPrefix(index.getSize());
    } catch (IOException expected) {
      // The records are durable. The index file takes no more entries, and recovery rebuilds it.
    }
  }

  /**
   * After a failure, the next sync or maintenance retries, and recovery scans what is not indexed.
   */
  private boolean tryAppendIndex(ByteBuffer entries) {
    try {
      index.appendBytes(entries);
      return true;
    } catch (IOException e) {
      hasDelayedEntries = true;
      return false;
    }
  }

  /** A record's header block, and the record's end relative to the start of its segment. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  public record IndexEntry(byte[] block, long recordEnd) {}
}
