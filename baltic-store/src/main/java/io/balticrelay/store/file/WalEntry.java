package io.balticrelay.store.file;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A copy of bytes that were appended to a file of the store.
 *
 * @param name the file's path relative to the store, with {@code /} as its separator
 * @param fileId the file's first 8 bytes, by which it differs from others that have had its name
 */
@SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
record WalEntry(String name, long fileId, long position, byte[] bytes) {
  private static final int MAX_NAME_BYTES = 128;
  private static final Pattern NAME_PATTERN = Pattern.compile("([\\w-]+/)?[\\w-]+(\\.\\w+)?");

  static WalEntry readFrom(WireReader reader) {
    String name =
        new String(reader.readBytes(reader.readCount(MAX_NAME_BYTES)), StandardCharsets.UTF_8);
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new MalformedDataException("name must be a file of the store, got " + name);
    }
    long fileId = reader.readLong();
    long position = reader.readVarint();
    WireReader.requireRange("position", position, Long.BYTES, Long.MAX_VALUE / 2);
    return new WalEntry(
        name, fileId, position, reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES)));
  }

  void writeTo(WireWriter writer) {
    writer.writeBuffer(ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8)));
    writer.writeLong(fileId);
    writer.writeVarint(position);
    writer.writeBuffer(ByteBuffer.wrap(bytes));
  }

  /** Returns an upper bound on the size of {@link #writeTo}. */
  int getMaxEncodedBytes() {
    return name.length() + bytes.length + 4 * Long.BYTES;
  }

  long getEndPosition() {
    return position + bytes.length;
  }

  /**
   * Returns whether an intact block of {@code file} differs from these bytes, as in a backup from
   * another history. A power loss leaves zeros, and damage leaves no intact block.
   */
  boolean conflictsWith(Path path, FileChannel file) throws IOException {
    try {
      ByteBuffer stored = ByteBuffer.allocate(bytes.length);
      Disk.readFully(path, file, stored, position);
      for (int index = 0; index < stored.limit(); index++) {
        if (stored.get(index) != 0 && stored.get(index) != bytes[index]) {
          return isInIntactBlock(path, file, position + index);
        }
      }
      return false;
    } catch (UnreadableFileException e) {
      return false; // The entry replaces what is unreadable.
    }
  }

  private static boolean isInIntactBlock(Path path, FileChannel file, long position)
      throws IOException {
    int maxBlockBytes = Blocks.FRAME_BYTES + Blocks.MAX_CONTENT_BYTES;
    long startPosition = Math.max(0, position - maxBlockBytes);
    int index = (int) (position - startPosition);
    ByteBuffer window = ByteBuffer.allocate(index + maxBlockBytes);
    Disk.readFully(path, file, window, startPosition);
    for (int start = Math.min(index, window.limit() - Blocks.FRAME_BYTES); start >= 0; start--) {
      int blockBytes = Blocks.decodeBlockBytes(window.getInt(start));
      if (start + blockBytes > index
          && start + blockBytes <= window.limit()
          && Blocks.isIntact(ByteBuffer.wrap(window.array(), start, blockBytes))) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0, with which no block starts, for a shorter file. */
  static long readFileId(Path path, FileChannel file) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(Long.BYTES);
    Disk.readFully(path, file, start, 0);
    return start.remaining() == Long.BYTES ? start.getLong() : 0;
  }
}
