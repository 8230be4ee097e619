package io.balticrelay.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** A store's open files. It closes the least recently used ones beyond a limit. Thread-safe. */
public final class FileCache implements Closeable {
  /** The limit on idle descriptors, for reading and again for writing. */
  public static final int MAX_FILE_COUNT = 64;

  private static final int REWRITE_CHUNK_BYTES = 1 << 16;

  private final Disk disk;
  private final StoreLock lock;

  // Separate, because an interrupted reader closes a FileChannel for all its users.
  private final Map<Path, OpenFile> readableFiles = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Path, OpenFile> writableFiles = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Path, WalOverlay> overlays = new ConcurrentHashMap<>();
  private boolean isClosed;

  public FileCache(Disk disk, StoreLock lock) {
    this.disk = disk;
    this.lock = lock;
  }

  /** Like {@link #fillBuffer}, with a new buffer of {@code byteCount} bytes. */
  public ByteBuffer readBytes(Path path, long position, int byteCount) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    fillBuffer(path, position, bytes);
    return bytes;
  }

  /**
   * Fills {@code target} from index 0 to its limit, and flips it. The result is shorter if the file
   * is missing or ends.
   *
   * @throws IOException for failures that say nothing about the data, such as a read error
   */
  public void fillBuffer(Path path, long position, ByteBuffer target) throws IOException {
    // Before the read, because a replay removes the overlay once the file has its bytes.
    WalOverlay overlay = overlays.get(path);
    while (true) {
      ((Buffer) target).position(0);
      try (OpenFile file = acquireFile(readableFiles, path, StandardOpenOption.READ)) {
        if (overlay == null) {
          Disk.readFully(path, file.channel, target, position);
        } else {
          overlay.readFully(path, file.channel, target, position);
        }
        return;
      } catch (NoSuchFileException e) {
        ((Buffer) target).flip();
        return;
      } catch (ClosedByInterruptException e) {
        throw e;
      } catch (ClosedChannelException expected) {
        // Another thread was interrupted. The next iteration opens the file again.
      }
    }
  }

  /** Like {@link Disk#readFileBytes}, for the content that {@link #fillBuffer} reads. */
  public long readFileBytes(Path path) throws IOException {
    return Math.max(readOverlayEnd(path), Disk.readFileBytes(path));
  }

  /** Returns a scanner of the content that {@link #fillBuffer} reads. */
  public BlockScanner scanFile(Path path) throws IOException {
    return overlays.containsKey(path)
        ? new BlockScanner(
            (position, byteCount) -> readBytes(path, position, byteCount), readFileBytes(path))
        : new BlockScanner(disk, path);
  }

  /**
   * Returns the end of the bytes that the write-ahead log supplies for an unwritable file, or 0.
   * All bytes before that position are durable.
   */
  public long readOverlayEnd(Path path) throws IOException {
    WalOverlay overlay = overlays.get(path);
    return overlay != null
            && readBytes(path, 0, Long.BYTES)
                .equals(ByteBuffer.allocate(Long.BYTES).putLong(0, overlay.fileId()))
        ? overlay.getEndPosition()
        : 0;
  }

  boolean hasOverlay(Path path) {
    return overlays.containsKey(path);
  }

  void putOverlay(Path path, WalOverlay overlay) {
    overlays.put(path, overlay);
  }

  void removeOverlay(Path path) {
    overlays.remove(path);
  }

  /** Returns an existing file, which stays open until the caller closes the result. */
  public OpenFile openForWriting(Path path) throws IOException {
    return acquireFile(writableFiles, path, StandardOpenOption.WRITE);
  }

  public void syncFile(Path path) throws IOException {
    try (OpenFile file = openForWriting(path)) {
      file.channel.force(false);
    }
  }

  /**
   * Writes a range of a file again. After a failed sync of an earlier process, the operating system
   * may still serve those bytes, but would leave them out of the next sync.
   */
  public void rewriteBytes(Path path, long startPosition, long endPosition) throws IOException {
    if (lock.isReadOnly()) {
      return; // No sync follows.
    }
    for (long position = Math.max(startPosition, readOverlayEnd(path));
        position < endPosition;
        position += REWRITE_CHUNK_BYTES) {
      ByteBuffer bytes =
          readBytes(path, position, (int) Math.min(REWRITE_CHUNK_BYTES, endPosition - position));
      try (OpenFile file = openForWriting(path)) {
        Disk.writeFully(file.channel, bytes, position);
      } catch (IOException e) {
        // A full copy-on-write file system refuses this, and must still serve the store.
        if (!Disk.isDiskFull(lock.getDirectory(), e)) {
          throw e;
        }
        return;
      }
    }
  }

  /** Closes the file {@code prefix}, or those below it, so that their next use opens them again. */
  public synchronized void evictFiles(Path prefix) {
    for (Map<Path, OpenFile> files : List.of(readableFiles, writableFiles)) {
      for (Path path : new ArrayList<>(files.keySet())) {
        if (path.startsWith(prefix)) {
          evictFile(files, path);
        }
      }
    }
  }

  /** Deletes a file that is no longer needed. The log's next opening retries after a failure. */
  public void deleteFile(Path path) {
    try {
      lock.requireIntactStore();
      Files.deleteIfExists(path);
    } catch (IOException expected) {
      // The file only takes space.
    }
    evictFiles(path);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    evictFiles(lock.getDirectory());
  }

  private synchronized OpenFile acquireFile(
      Map<Path, OpenFile> files, Path path, StandardOpenOption mode) throws IOException {
    OpenFile file = files.get(path);
    if (file == null || !file.channel.isOpen()) {
      if (isClosed) {
        throw new IOException("the store is closed");
      }
      if (mode == StandardOpenOption.READ) {
        lock.requireSameDirectory();
      } else {
        lock.requireIntactStore();
      }
      file = new OpenFile(disk.openFile(path, mode));
      files.put(path, file);
      if (files.size() > MAX_FILE_COUNT) {
        evictFile(files, files.keySet().iterator().next());
      }
    }
    file.referenceCount.incrementAndGet();
    return file;
  }

  private static void evictFile(Map<Path, OpenFile> files, Path path) {
    Objects.requireNonNull(files.remove(path)).close();
  }

  /** A descriptor, with one reference from the cache and one from each user. */
  public static final class OpenFile implements Closeable {
    public final FileChannel channel;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    private OpenFile(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public void close() {
      if (referenceCount.decrementAndGet() == 0) {
        try {
          channel.close();
        } catch (IOException expected) {
          // The descriptor is released, and only a sync decides whether writes are durable.
        }
      }
    }
  }
}
