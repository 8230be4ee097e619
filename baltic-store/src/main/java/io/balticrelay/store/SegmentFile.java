package io.balticrelay.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The stored form of one segment. Thread-safe. */
interface SegmentFile {
  Path getPath();

  /** Reads from a position in the segment, as {@link FileCache#readBytes} does. */
  ByteBuffer readBytes(FileCache files, long position, int byteCount) throws IOException;

  /** A segment as it was appended. */
  record Plain(Path path) implements SegmentFile {
    @Override
    public Path getPath() {
      return path;
    }

    @Override
    public ByteBuffer readBytes(FileCache files, long position, int byteCount) throws IOException {
      return files.readBytes(path, position, byteCount);
    }
  }
}
