package io.balticrelay.store;

import io.balticrelay.protocol.message.VerifiedRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.List;

/** Appends records to a log, and starts a new segment when the last one is full. */
final class LogWriter implements Closeable {
  static final int DEFAULT_SEGMENT_BYTES = 32 << 20;

  /** Exceeds the largest header block: 19 bytes per message, and under 256 bytes more. */
  private static final int MAX_HEADER_BYTES = 20 * 1024;

  private static final ThreadLocal<ByteBuffer> RECORD_BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(MAX_HEADER_BYTES + RecordBody.MAX_BLOCK_BYTES));

  private final Disk disk;
  private final SegmentDirectory directory;
  private final int segmentBytes;
  private ActiveSegment segment;

  LogWriter(Disk disk, SegmentDirectory directory, int segmentBytes, ActiveSegment segment) {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.segment = segment;
  }

  ActiveSegment getSegment() {
    return segment;
  }

  /** Appends {@code range} as one record, which then ends at the segment's end position. */
  RecordHeader appendRange(VerifiedRange range) throws IOException {
    if (segment.getSize() >= segmentBytes) {
      startSegment();
    }
    // The body comes first in time, because the header holds its size.
    ByteBuffer record = RECORD_BUFFERS.get();
    ((Buffer) record).clear().position(MAX_HEADER_BYTES);
    Blocks.writeBlock(record, writer -> RecordBody.writeRange(range, writer));
    RecordHeader header =
        RecordHeader.fromRange(
            range, record.position() - MAX_HEADER_BYTES, segment.getSyncedSize());
    byte[] headerBlock = Blocks.encodeBlock(header::writeTo);
    int start = MAX_HEADER_BYTES - headerBlock.length;
    ((Buffer) record).flip().position(start);
    ((Buffer) record.put(headerBlock)).position(start);
    segment.appendRecord(record, headerBlock);
    return header;
  }

  @Override
  public void close() throws IOException {
    segment.close();
  }

  /** Blocks for one sync, so that only the last segment can have a torn tail. */
  private void startSegment() throws IOException {
    ActiveSegment full = segment;
    full.syncPrefix(full.getSize());
    directory.addSegment(full.getEndPosition());
    segment = new ActiveSegment(disk, directory, full.getEndPosition(), 0, 0, List.of());
    full.close();
  }
}
