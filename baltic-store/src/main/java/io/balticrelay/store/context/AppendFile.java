package io.balticrelay.store.context;

import io.balticrelay.store.file.DirectoryEntries;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.file.Syncable;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A file that one thread appends to while another syncs it. Its first write creates it. */
public final class AppendFile implements Closeable {
  private final StoreContext context;
  private final Path path;

  /** Whether a recovery rebuilds the file, so that an append need not check for a truncation. */
  private final boolean isDerived;

  private long size;

  /** Whether the file may have bytes beyond {@link #size}, from a crash or a failed write. */
  private boolean hasStaleTail = true;

  /** The file system's identity of the file, from its first use. */
  private volatile @Nullable Object fileKey;

  private volatile long syncedSize;

  /** See {@link DirectoryEntries}. */
  private volatile long entryVersion;

  private volatile boolean isClosed;

  /** The unsynced appends that the write-ahead log may take, so that it need not read them. */
  private final Queue<Append> appendCopies = new ConcurrentLinkedQueue<>();

  // The name and the id by which the write-ahead log refers to the file, from its first entry.
  private @Nullable String walName;
  private long walFileId;

  /**
   * A failed sync, or the loss of the file. Permanent, because the operating system may drop the
   * dirty pages after a failed sync.
   */
  private volatile @Nullable IOException syncFailure;

  /**
   * Continues a file after its first {@code size} bytes, of which {@code syncedSize} are durable.
   */
  public AppendFile(
      StoreContext context, Path path, long size, long syncedSize, boolean isDerived) {
    this.isDerived = isDerived;
    this.context = context;
    this.path = path;
    this.size = size;
    this.syncedSize = syncedSize;
    // A file's first sync includes its entry. Without an entry, a derived file is only rebuilt.
    entryVersion =
        syncedSize > 0 || (isDerived && size > 0)
            ? DirectoryEntries.DURABLE
            : context.entries().createVersion();
    if (syncedSize > 0) {
      context.entries().markDurable(path);
    }
  }

  public long getSize() {
    return size;
  }

  public long getSyncedSize() {
    return syncedSize;
  }

  public boolean hasSyncFailed() {
    return syncFailure != null;
  }

  /** Appends all of {@code bytes}, or none. */
  public void appendBytes(ByteBuffer bytes) throws IOException {
    requireUsableFile();
    if (hasStaleTail && !isDerived) {
      context.wal().writeOverlay(path);
      discardLaterEntries(bytes);
    }
    if (size == 0 && !Files.exists(path)) {
      context.lock().requireIntactStore();
      entryVersion = context.entries().createFile(path);
    } else if (size == 0) {
      entryVersion = context.entries().createVersion();
    }
    try (FileCache.OpenFile file = openFile()) {
      if (!isDerived && file.channel.size() < size) {
        throw new NoSuchFileException(path.toString(), null, "another program has truncated it");
      }
      if (hasStaleTail) {
        file.channel.truncate(size);
      }
      // The file's own sync follows a truncation, or a power loss could restore the removed blocks
      // where the write-ahead log has others.
      boolean mayBeCopied = !isDerived && !hasStaleTail;
      hasStaleTail = true;
      int byteCount = bytes.remaining();
      byte[] copy =
          mayBeCopied
                  && context.wal().isActive()
                  && size + byteCount - syncedSize <= WriteAheadLog.MAX_ENTRY_BYTES
              ? new byte[byteCount]
              : null;
      if (copy != null) {
        bytes.duplicate().get(copy);
      }
      Disk.writeFully(file.channel, bytes, size);
      if (copy != null) {
        appendCopies.add(new Append(size, copy));
      }
      size += byteCount;
      hasStaleTail = false;
    } catch (NoSuchFileException e) {
      syncFailure = e;
      throw e;
    }
  }

  /** Damage or an older copy can leave this file shorter than the write-ahead log has seen it. */
  private void discardLaterEntries(ByteBuffer appended) throws IOException {
    Set<Long> fileIds = context.wal().findLongerFiles(path, size);
    if (!fileIds.isEmpty()
        && fileIds.contains(size == 0 ? appended.getLong(appended.position()) : readFileId())) {
      context.wal().discardEntries();
    }
  }

  /** Implements {@link Syncable.Commit#addWrites} for the first {@code targetSize} bytes. */
  public boolean addPrefix(WriteAheadLog.Batch batch, long targetSize) {
    long position = syncedSize;
    if (targetSize <= position) {
      return true;
    }
    byte[] bytes = takeCopies(position, targetSize);
    // A replay creates no file, so the first sync is the file's own.
    if (bytes == null || position < Long.BYTES) {
      return false;
    }
    try {
      requireUsableFile();
      if (walName == null) {
        walFileId = readFileId();
        walName = context.wal().getName(path);
      }

      requireSameFile(targetSize);
      batch.addEntry(walName, walFileId, position, bytes, () -> raiseSyncedSize(targetSize));
      return true;
    } catch (IOException e) {
      return false; // The file's own sync decides.
    }
  }

  /**
   * Removes the copies before {@code end}, and returns their bytes from {@code start} if none is
   * missing.
   */
  private byte @Nullable [] takeCopies(long start, long end) {
    ByteBuffer bytes =
        ByteBuffer.allocate(end - start <= WriteAheadLog.MAX_ENTRY_BYTES ? (int) (end - start) : 0);
    for (Append next;
        (next = appendCopies.peek()) != null
            && next.position < end
            && appendCopies.remove(next); ) {
      if (next.position == start + bytes.position() && next.bytes.length <= bytes.remaining()) {
        bytes.put(next.bytes);
      }
    }
    return bytes.position() == end - start ? bytes.array() : null;
  }

  private long readFileId() throws IOException {
    ByteBuffer start = context.files().readBytes(path, 0, Long.BYTES);
    if (start.remaining() < Long.BYTES) {
      throw new EOFException("another program has truncated " + path);
    }
    return start.getLong();
  }

  private synchronized void raiseSyncedSize(long size) {
    syncedSize = Math.max(syncedSize, size);
  }

  private void requireSameFile(long minSize) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    // Windows has no file keys, but an earlier copy of the file lacks the last write.
    if (!Objects.equals(fileKey, attributes.fileKey()) || attributes.size() < minSize) {
      throw new NoSuchFileException(path.toString(), null, "another program has replaced it");
    }
  }

  /** Makes the first {@code targetSize} bytes durable at the path. Callable from any thread. */
  public synchronized void syncPrefix(long targetSize) throws IOException {
    if (targetSize <= syncedSize && syncFailure == null) {
      return;
    }
    appendCopies.removeIf(append -> append.position < targetSize);
    requireUsableFile();
    try (FileCache.OpenFile file = openFile()) {
      file.channel.force(false);
      requireSameFile(targetSize);
      context.lock().recordSync();
      context.entries().syncEntry(path, entryVersion);
      entryVersion = DirectoryEntries.DURABLE;
    } catch (IOException e) {
      syncFailure = e;
      throw e;
    }
    syncedSize = targetSize;
  }

  /** Closes the file, and removes the bytes that no sync has covered. */
  public synchronized void discardUnsyncedBytes() throws IOException {
    close();
    try (FileCache.OpenFile file = context.files().openForWriting(path)) {
      file.channel.truncate(syncedSize);
    } catch (NoSuchFileException expected) {
      // No bytes are left.
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    context.files().evictFiles(path);
  }

  private void requireUsableFile() throws IOException {
    IOException failure = syncFailure;
    if (failure != null) {
      throw new IOException("a sync has failed: " + failure.getMessage(), failure);
    }
    if (isClosed) {
      throw new ClosedChannelException();
    }
  }

  private FileCache.OpenFile openFile() throws IOException {
    if (fileKey == null) {
      fileKey = Disk.readFileKey(path);
    }
    return context.files().openForWriting(path);
  }

  /** Compared by identity, as its array is. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Append(long position, byte[] bytes) {}
}
