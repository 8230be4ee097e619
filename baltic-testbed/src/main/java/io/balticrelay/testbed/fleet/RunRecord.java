package io.balticrelay.testbed.fleet;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;

/**
 * A shard's append-only record, which survives its restart. An entry is its length, its checksum,
 * its kind, the shard's time and a body. Thread-safe.
 */
final class RunRecord implements Closeable {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MIN_ENTRY_BYTES = 1 + Long.BYTES;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  /** The kinds of entries. */
  enum Kind {
    /** A batch of a child's observations. */
    OBSERVATIONS,
    /** A {@link MachineSample}. */
    MACHINE_SAMPLE,
    /** The shard has not been running since the previous entry. */
    RESTART,
    /** A child process has exited on its own. */
    CRASH
  }

  /** Receives entries in order. */
  interface EntryVisitor {
    void visitEntry(Kind kind, long timeMicros, ByteBuffer body) throws IOException;
  }

  private final FileChannel channel;
  private final LongSupplier clock;

  /** Opens {@code file} for appending, after it has visited the entries and cut a torn tail. */
  RunRecord(Path file, LongSupplier clock, EntryVisitor visitor) throws IOException {
    this.clock = clock;
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
    long validBytes = readEntries(file, visitor);
    channel.truncate(validBytes).position(validBytes);
  }

  /** Visits the entries up to the first damaged one, and returns their size in bytes. */
  static long readEntries(Path file, EntryVisitor visitor) throws IOException {
    long validBytes = 0;
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 16))) {
      while (true) {
        int length = input.readInt();
        int checksum = input.readInt();
        if (length < MIN_ENTRY_BYTES || length > MAX_ENTRY_BYTES) {
          return validBytes;
        }
        ByteBuffer entry = ByteBuffer.wrap(input.readNBytes(length));
        if (entry.remaining() < length || computeChecksum(entry.duplicate()) != checksum) {
          return validBytes;
        }
        WireReader reader = new WireReader(entry);
        visitor.visitEntry(
            reader.readEnum(Kind.values()), reader.readLong(), reader.readRemaining());
        validBytes += HEADER_BYTES + length;
      }
    } catch (EOFException e) {
      return validBytes;
    }
  }

  /** Writes without a buffer, so that a kill of the runner loses no entry. */
  synchronized void appendEntry(Kind kind, byte[] body) throws IOException {
    int length = MIN_ENTRY_BYTES + body.length;
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + length);
    WireWriter writer = new WireWriter(entry.array(), HEADER_BYTES);
    writer.writeEnum(kind);
    writer.writeLong(clock.getAsLong());
    writer.writeBytes(body);
    entry.putInt(0, length);
    entry.putInt(Integer.BYTES, computeChecksum(entry.slice(HEADER_BYTES, length)));
    while (entry.hasRemaining()) {
      channel.write(entry);
    }
  }

  /** Makes the entries durable. Appends continue meanwhile. */
  void syncEntries() throws IOException {
    channel.force(false);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
