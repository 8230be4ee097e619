package io.balticrelay.store.segment;

import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.RecordHeader;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends records to a log, and starts a new segment when the last one is full. */
public final class LogWriter {
  private static final ThreadLocal<byte[]> RECORD_BUFFERS =
      ThreadLocal.withInitial(
          () -> new byte[RecordHeader.MAX_BLOCK_BYTES + RecordBody.MAX_BLOCK_BYTES]);

  private final StoreContext context;
  private final SegmentDirectory directory;
  private ActiveSegment segment;
  private long maxSegmentBytes = Long.MAX_VALUE;

  public LogWriter(StoreContext context, SegmentDirectory directory, ActiveSegment segment) {
    this.context = context;
    this.directory = directory;
    this.segment = segment;
  }

  /** Makes the segments smaller than the store's limit, so that each eviction deletes less. */
  public void setMaxSegmentBytes(long maxSegmentBytes) {
    this.maxSegmentBytes = maxSegmentBytes;
  }

  public ActiveSegment getSegment() {
    return segment;
  }

  /**
   * Appends one record, which then ends at the segment's end position.
   *
   * @param range null for a floor
   * @return {@code unsizedHeader} with its sizes
   */
  public RecordHeader appendRecord(RecordHeader unsizedHeader, @Nullable VerifiedRange range)
      throws IOException {
    if (segment.getSize() >= Math.min(maxSegmentBytes, context.limits().segmentBytes())) {
      startSegment();
    }
    // The body comes first in time, because the header holds its size.
    byte[] bytes = RECORD_BUFFERS.get();
    ByteBuffer record = ByteBuffer.wrap(bytes);
    ((Buffer) record).position(RecordHeader.MAX_BLOCK_BYTES);
    if (range != null) {
      Blocks.writeBlock(record, writer -> RecordBody.writeRange(range, writer));
    }
    RecordHeader header =
        unsizedHeader.withSizes(
            record.position() - RecordHeader.MAX_BLOCK_BYTES, segment.getSyncedSize());
    int end = record.position();
    ((Buffer) record).position(0);
    Blocks.writeBlock(record, header::writeTo);
    byte[] headerBlock = Arrays.copyOf(bytes, record.position());
    int start = RecordHeader.MAX_BLOCK_BYTES - headerBlock.length;
    System.arraycopy(headerBlock, 0, bytes, start, headerBlock.length);
    ((Buffer) record).limit(end).position(start);
    segment.appendRecord(record, headerBlock);
    if (range != null) {
      context
          .recentRecords()
          .addRange(directory, segment.getEndPosition() - header.bodyBytes(), range);
    }
    return header;
  }

  /** Starts a segment, and creates its file, so that a restart does not continue the old one. */
  public void sealSegment() {
    startSegment();
    try {
      if (segment.getSize() == 0) {
        context.lock().requireIntactStore();
        Files.createFile(directory.getSegmentPath(segment.getEndPosition()));
      }
    } catch (IOException expected) {
      // The first record creates it, or the next pruning seals the old segment again.
    }
  }

  /** Does nothing while the previous segment is unsynced, so at most two can have a torn tail. */
  private void startSegment() {
    if (!segment.hasUnsyncedPredecessor() && !segment.hasSyncFailed()) {
      directory.addSegment(segment.getEndPosition());
      segment = segment.createSuccessor(context, directory);
    }
  }
}
