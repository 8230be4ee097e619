package io.balticrelay.store.segment;

import io.balticrelay.store.file.FileCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The stored form of one segment. Thread-safe. */
interface SegmentFile {
  Path getPath();

  /** Reads from a position in the segment, as {@link FileCache#fillBuffer} does. */
  void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException;

  /** Like {@link #fillBuffer}, with a new buffer of {@code byteCount} bytes. */
  default ByteBuffer readBytes(FileCache files, long position, int byteCount) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    fillBuffer(files, position, bytes);
    return bytes;
  }

  /** A segment as it was appended. */
  record Plain(Path path) implements SegmentFile {
    @Override
    public Path getPath() {
      return path;
    }

    @Override
    public void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException {
      files.fillBuffer(path, position, target);
    }
  }
}
