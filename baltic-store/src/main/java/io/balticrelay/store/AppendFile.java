package io.balticrelay.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file that one thread appends to while another syncs it. It is opened, and created, by its first
 * write or sync.
 */
final class AppendFile implements Closeable {
  private final Disk disk;
  private final Path path;
  private final List<Path> parentDirectories;
  private volatile @Nullable FileChannel channel;
  private long size;

  /** Whether the file may have bytes beyond {@link #size}, from a crash or a failed write. */
  private boolean hasStaleTail = true;

  private volatile long syncedSize;
  private boolean areDirectoriesSynced;
  private boolean isClosed;

  /** Permanent, because the operating system may drop the dirty pages after a failed sync. */
  private volatile @Nullable IOException syncFailure;

  /**
   * Continues a file after its first {@code size} bytes, of which {@code syncedSize} are durable.
   *
   * @param parentDirectories the directories whose entries lead to the file, and may be unsynced
   */
  AppendFile(Disk disk, Path path, List<Path> parentDirectories, long size, long syncedSize) {
    this.disk = disk;
    this.path = path;
    this.parentDirectories = parentDirectories;
    this.size = size;
    this.syncedSize = syncedSize;
  }

  long getSize() {
    return size;
  }

  long getSyncedSize() {
    return syncedSize;
  }

  boolean hasSyncFailed() {
    return syncFailure != null;
  }

  /** Appends all of {@code bytes}, or none. */
  void appendBytes(ByteBuffer bytes) throws IOException {
    requireNoSyncFailure();
    FileChannel file = getChannel();
    if (hasStaleTail) {
      file.truncate(size);
    }
    hasStaleTail = true;
    int byteCount = bytes.remaining();
    Disk.writeFully(file, bytes, size);
    size += byteCount;
    hasStaleTail = false;
  }

  /** Makes the first {@code targetSize} bytes durable. Callable from any thread. */
  synchronized void syncPrefix(long targetSize) throws IOException {
    if (targetSize <= syncedSize) {
      return;
    }
    requireNoSyncFailure();
    try {
      getChannel().force(false);
      if (!areDirectoriesSynced) {
        for (Path directory : parentDirectories) {
          disk.syncDirectory(directory);
        }
        areDirectoriesSynced = true;
      }
    } catch (IOException e) {
      syncFailure = e;
      throw e;
    }
    syncedSize = targetSize;
  }

  /** Closes the file, and removes the bytes that no sync has covered. */
  synchronized void discardUnsyncedBytes() throws IOException {
    close();
    try (FileChannel file = openChannel()) {
      file.truncate(syncedSize);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    FileChannel file = channel;
    if (file != null) {
      file.close();
    }
  }

  private void requireNoSyncFailure() throws IOException {
    IOException failure = syncFailure;
    if (failure != null) {
      throw new IOException("a sync has failed: " + failure.getMessage(), failure);
    }
  }

  private FileChannel getChannel() throws IOException {
    FileChannel file = channel;
    if (file != null) {
      return file;
    }
    synchronized (this) {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      file = channel;
      if (file == null) {
        file = openChannel();
        channel = file;
      }
      return file;
    }
  }

  private FileChannel openChannel() throws IOException {
    Files.createDirectories(Disk.getParent(path));
    return disk.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }
}
