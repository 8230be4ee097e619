package io.balticrelay.store.segment;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.file.UnreadableFileException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * A sealed segment as separately deflated chunks, followed by the file position of each chunk and
 * of their end. A descriptor block at both ends tells the file from a plain segment; store format 3
 * had a file suffix instead. The records' own checksums detect damage. The codec is the platform's,
 * so that no saved message depends on a native library that may fail to load.
 */
public final class DeflatedSegment implements SegmentFile {
  /** Each random read inflates one chunk. journal/decisions/store-index.md compares sizes. */
  private static final int CHUNK_BYTES = 4 * 1024;

  private static final int SAMPLE_COUNT = 8;

  /** A smaller saving does not justify the slower reads. */
  private static final double MAX_SIZE_RATIO = 0.75;

  /** A block with the segment's size. Every record header is larger. */
  public static final int DESCRIPTOR_BYTES = Blocks.FRAME_BYTES + Long.BYTES;

  private final Path path;
  private final long segmentBytes;
  private final int trailerBytes;

  /** The file position of the table, or a negative value while the file's size is unknown. */
  private volatile long tablePosition = -1;

  private DeflatedSegment(Path path, long segmentBytes, int trailerBytes) {
    this.path = path;
    this.segmentBytes = segmentBytes;
    this.trailerBytes = trailerBytes;
  }

  /** Takes a file of store format 3. */
  static DeflatedSegment withoutDescriptor(Path path, long segmentBytes) {
    return new DeflatedSegment(path, segmentBytes, 0);
  }

  /** Returns null if the file at {@code path} is plain or missing. */
  static @Nullable DeflatedSegment readDescriptor(FileCache files, Path path) throws IOException {
    long fileBytes = Disk.readFileBytes(path);
    if (fileBytes < 2 * DESCRIPTOR_BYTES) {
      return null;
    }
    Long segmentBytes = null;
    try {
      ByteBuffer first = files.readBytes(path, 0, DESCRIPTOR_BYTES);
      // A torn plain segment can end in a payload that imitates a descriptor.
      if (first.remaining() < DESCRIPTOR_BYTES
          || Blocks.decodeBlockBytes(first.getInt(0)) > DESCRIPTOR_BYTES) {
        return null;
      }
      segmentBytes = Blocks.decodeBlock(first, WireReader::readLong);
    } catch (UnreadableFileException expected) {
      // The other descriptor decides.
    }
    if (segmentBytes == null) {
      segmentBytes =
          Blocks.decodeBlock(
              files.readBytes(path, fileBytes - DESCRIPTOR_BYTES, DESCRIPTOR_BYTES),
              WireReader::readLong);
    }
    return segmentBytes == null ? null : new DeflatedSegment(path, segmentBytes, DESCRIPTOR_BYTES);
  }

  /**
   * Deflates {@code source}, as {@link Disk#writeReplacement} does. Returns false if that would
   * save little.
   */
  static boolean writeReplacement(
      StoreContext context, SegmentFile source, long segmentBytes, BooleanSupplier isCancelled)
      throws IOException {
    return new DeflatedSegment(source.getPath(), segmentBytes, DESCRIPTOR_BYTES)
        .writeChunks(context, source, isCancelled);
  }

  long getSegmentBytes() {
    return segmentBytes;
  }

  private boolean writeChunks(StoreContext context, SegmentFile source, BooleanSupplier isCancelled)
      throws IOException {
    int chunkCount = countChunks();
    long plainBytes = 0;
    long deflatedBytes = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      int index = sample * chunkCount / SAMPLE_COUNT;
      plainBytes += getChunkBytes(index);
      deflatedBytes += deflateChunk(context.files(), source, index).length;
    }
    if (deflatedBytes > plainBytes * MAX_SIZE_RATIO) {
      return false;
    }
    byte[] descriptor = Blocks.encodeBlock(writer -> writer.writeLong(segmentBytes));
    context.lock().requireIntactStore();
    context
        .disk()
        .writeReplacement(
            path,
            output -> {
              output.write(descriptor);
              int position = descriptor.length;
              ByteBuffer table =
                  ByteBuffer.allocate((chunkCount + 1) * Integer.BYTES).putInt(position);
              for (int index = 0; index < chunkCount; index++) {
                if (isCancelled.getAsBoolean()) {
                  throw new InterruptedIOException("the log is closed");
                }
                byte[] chunk = deflateChunk(context.files(), source, index);
                output.write(chunk);
                position += chunk.length;
                table.putInt(position);
              }
              output.write(table.array());
              output.write(descriptor);
            });
    return true;
  }

  @Override
  public Path getPath() {
    return path;
  }

  @Override
  public void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException {
    for (long next = position;
        target.hasRemaining() && next < segmentBytes;
        next = position + target.position()) {
      byte[] chunk = readChunk(files, (int) (next / CHUNK_BYTES));
      int start = (int) (next % CHUNK_BYTES);
      target.put(chunk, start, Math.min(target.remaining(), chunk.length - start));
    }
    ((Buffer) target).flip();
  }

  private int countChunks() {
    return (int) ((segmentBytes + CHUNK_BYTES - 1) / CHUNK_BYTES);
  }

  private int getChunkBytes(int index) {
    return (int) Math.min(CHUNK_BYTES, segmentBytes - (long) index * CHUNK_BYTES);
  }

  private byte[] deflateChunk(FileCache files, SegmentFile source, int index) throws IOException {
    ByteBuffer plain = source.readBytes(files, (long) index * CHUNK_BYTES, getChunkBytes(index));
    if (plain.remaining() < getChunkBytes(index)) {
      throw new IOException("chunk " + index + " of " + source.getPath() + " is unreadable");
    }
    ByteArrayOutputStream deflated = new ByteArrayOutputStream();
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    try (OutputStream output = new DeflaterOutputStream(deflated, deflater, CHUNK_BYTES)) {
      output.write(plain.array(), plain.arrayOffset(), plain.remaining());
    } finally {
      deflater.end();
    }
    return deflated.toByteArray();
  }

  /** A damaged chunk yields wrong bytes or zeros, which the records' checksums reject. */
  private byte[] readChunk(FileCache files, int index) throws IOException {
    Chunk cached = Chunk.LAST_OF_THREAD.get();
    if (cached != null && cached.segment == this && cached.index == index) {
      return cached.bytes;
    }
    if (tablePosition < 0) {
      tablePosition =
          Disk.readFileBytes(path) - trailerBytes - (countChunks() + 1L) * Integer.BYTES;
    }
    long tableStart = tablePosition;
    ByteBuffer bounds =
        tableStart < 0
            ? ByteBuffer.allocate(0)
            : files.readBytes(path, tableStart + (long) index * Integer.BYTES, 2 * Integer.BYTES);
    int start = bounds.remaining() == 2 * Integer.BYTES ? bounds.getInt() : -1;
    int deflatedBytes = start < 0 ? 0 : bounds.getInt() - start;
    byte[] bytes = new byte[getChunkBytes(index)];
    if (deflatedBytes > 0 && deflatedBytes <= 2 * CHUNK_BYTES) {
      Inflater inflater = new Inflater(true);
      try {
        ByteBuffer deflated = files.readBytes(path, start, deflatedBytes);
        inflater.setInput(deflated.array(), deflated.arrayOffset(), deflated.remaining());
        if (inflater.inflate(bytes) == bytes.length) {
          Chunk.LAST_OF_THREAD.set(new Chunk(this, index, bytes));
        }
      } catch (DataFormatException expected) {
        // The bytes before the damage are valid.
      } finally {
        inflater.end();
      }
    }
    return bytes;
  }

  /** An inflated chunk. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  private record Chunk(DeflatedSegment segment, int index, byte[] bytes) {
    /** Lets a sequential reader inflate each chunk once. */
    static final ThreadLocal<Chunk> LAST_OF_THREAD = new ThreadLocal<>();
  }
}
