package io.balticrelay.store;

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

/**
 * A sealed segment as separately deflated chunks, followed by the file position of each chunk and
 * of their end. The records' own checksums detect damage. The codec is the platform's, so that no
 * saved message depends on a native library that may fail to load.
 */
final class DeflatedSegment implements SegmentFile {
  /** Each random read inflates one chunk. journal/store-index.md compares sizes. */
  private static final int CHUNK_BYTES = 4 * 1024;

  private static final int SAMPLE_COUNT = 8;

  /** A smaller saving does not justify the slower reads. */
  private static final double MAX_SIZE_RATIO = 0.75;

  private final Path path;
  private final long segmentBytes;

  /** The file position of the table, or a negative value while the file's size is unknown. */
  private volatile long tablePosition = -1;

  DeflatedSegment(Path path, long segmentBytes) {
    this.path = path;
    this.segmentBytes = segmentBytes;
  }

  /** Writes the file from {@code source}. Returns false if that would save little. */
  boolean writeFile(StoreContext context, SegmentFile source, BooleanSupplier isCancelled)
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
    context.replaceFile(
        path,
        output -> {
          ByteBuffer table = ByteBuffer.allocate((chunkCount + 1) * Integer.BYTES).putInt(0);
          int position = 0;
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
      tablePosition = path.toFile().length() - (countChunks() + 1L) * Integer.BYTES;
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
