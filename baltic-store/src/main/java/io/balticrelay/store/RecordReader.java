package io.balticrelay.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks record bodies. Not thread-safe: each thread has its own descriptors, because an
 * interrupt closes a {@link FileChannel} for all its users.
 */
final class RecordReader implements Closeable {
  private final Disk disk;
  private final SegmentDirectory directory;
  private final int maxOpenFileCount;
  private final Map<Long, FileChannel> filesByStartPosition = new LinkedHashMap<>();

  RecordReader(Disk disk, SegmentDirectory directory, int maxOpenFileCount) {
    this.disk = disk;
    this.directory = directory;
    this.maxOpenFileCount = maxOpenFileCount;
  }

  /**
   * Returns the record that holds the message at {@code location}, or null if it is damaged.
   *
   * @throws IOException for failures that say nothing about the data, such as a descriptor limit
   */
  @Nullable RecordBody readRecord(MessageLocation location) throws IOException {
    if (location.isDamaged()) {
      return null;
    }
    long startPosition = directory.findStartPosition(location.position());
    FileChannel file;
    try {
      file = getFile(startPosition);
    } catch (NoSuchFileException e) {
      return null;
    }
    ByteBuffer block = ByteBuffer.allocate(location.bodyBytes());
    Disk.readIntactPrefix(file, block, location.position() - startPosition);
    return Blocks.decodeBlock(block, RecordBody::readFrom);
  }

  @Override
  public void close() throws IOException {
    while (!filesByStartPosition.isEmpty()) {
      closeOldestFile();
    }
  }

  private FileChannel getFile(long startPosition) throws IOException {
    FileChannel file = filesByStartPosition.get(startPosition);
    if (file == null) {
      if (filesByStartPosition.size() == maxOpenFileCount) {
        closeOldestFile();
      }
      file = disk.openFile(directory.getSegmentPath(startPosition), StandardOpenOption.READ);
      filesByStartPosition.put(startPosition, file);
    }
    return file;
  }

  private void closeOldestFile() throws IOException {
    Iterator<FileChannel> files = filesByStartPosition.values().iterator();
    FileChannel oldest = files.next();
    files.remove();
    oldest.close();
  }
}
