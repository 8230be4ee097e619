package io.balticrelay.store.file;

import io.balticrelay.protocol.wire.WireReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a file's blocks through a buffer. A missing file counts as empty; other errors throw. */
public final class BlockScanner implements Closeable {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final Source source;
  private final Closeable resource;
  private final long fileBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferPosition;

  public BlockScanner(Disk disk, Path path) throws IOException {
    fileBytes = Disk.readFileBytes(path);
    FileChannel channel = fileBytes == 0 ? null : disk.openFile(path, StandardOpenOption.READ);
    resource = channel == null ? () -> {} : channel;
    source =
        (position, byteCount) -> {
          ByteBuffer bytes = ByteBuffer.allocate(byteCount);
          Disk.readFully(path, Objects.requireNonNull(channel), bytes, position);
          return bytes;
        };
  }

  public BlockScanner(Source source, long fileBytes) {
    this.source = source;
    this.resource = () -> {};
    this.fileBytes = fileBytes;
  }

  public static BlockScanner createEmpty() {
    return new BlockScanner((position, byteCount) -> ByteBuffer.allocate(0), 0);
  }

  public long getFileBytes() {
    return fileBytes;
  }

  /** Returns the size that the block at {@code position} declares, or -1 if there is none. */
  public int readBlockBytes(long position) throws IOException {
    ByteBuffer word = readBytes(position, Integer.BYTES);
    return word == null ? -1 : Blocks.decodeBlockBytes(word.getInt());
  }

  /**
   * Decodes the block of {@code blockBytes} at {@code position}, or returns null if it is invalid.
   * Buffers in the result are valid until the next call.
   */
  public <T> @Nullable T readBlock(long position, int blockBytes, Function<WireReader, T> decoder)
      throws IOException {
    ByteBuffer block = blockBytes < 0 ? null : readBytes(position, blockBytes);
    return block == null ? null : Blocks.decodeBlock(block, decoder);
  }

  @Override
  public void close() throws IOException {
    resource.close();
  }

  private @Nullable ByteBuffer readBytes(long position, int byteCount) throws IOException {
    if (position + byteCount > fileBytes) {
      return null;
    }
    if (position < bufferPosition || position + byteCount > bufferPosition + buffer.limit()) {
      try {
        buffer =
            source.readBytes(
                position, (int) Math.min(fileBytes - position, byteCount + BUFFER_BYTES));
      } catch (UnreadableFileException e) {
        // The bad sector may lie beyond these bytes.
        buffer = source.readBytes(position, byteCount);
      }
      bufferPosition = position;
    }
    int start = (int) (position - bufferPosition);
    return start + byteCount > buffer.limit()
        ? null
        : ByteBuffer.wrap(buffer.array(), start, byteCount);
  }

  /** The bytes of a file. */
  public interface Source {
    /** Returns a heap buffer with up to {@code byteCount} bytes. */
    ByteBuffer readBytes(long position, int byteCount) throws IOException;
  }
}
