package io.balticrelay.store.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes the directory entries of a store's files durable, with one sync of a directory for all
 * entries that it had when that began. Thread-safe.
 */
public final class DirectoryEntries {
  /** The version of an entry that an earlier process has created, and may not have synced. */
  public static final long INHERITED = 1;

  /** The version of an entry that is known to be durable, together with those of its parents. */
  public static final long DURABLE = 0;

  private final Disk disk;
  private final Path storeDirectory;
  private final AtomicLong lastVersion = new AtomicLong(INHERITED);
  private final Map<Path, Directory> directories = new ConcurrentHashMap<>();

  public DirectoryEntries(Disk disk, Path storeDirectory) {
    this.disk = disk;
    this.storeDirectory = storeDirectory;
  }

  /** Creates the empty {@code file} and its directory, and returns the version of its entry. */
  public long createFile(Path file) throws IOException {
    createDirectory(Disk.getParent(file));
    Files.createFile(file);
    return createVersion();
  }

  /** Creates {@code path}, a child of the store's directory, unless it exists. */
  public synchronized void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      Files.createDirectories(path);
      getDirectory(path).entryVersion = createVersion();
    }
  }

  /** Returns a version that covers all entries that exist now. */
  public long createVersion() {
    return lastVersion.incrementAndGet();
  }

  /** Reports that an earlier process has synced {@code file} and its entry. */
  public void markDurable(Path file) {
    getDirectory(Disk.getParent(file)).entryVersion = DURABLE;
  }

  /**
   * Makes the entry of {@code path}, which has {@code version}, and those of its parents durable.
   */
  public void syncEntry(Path path, long version) throws IOException {
    if (version == DURABLE) {
      return;
    }
    Path parent = Disk.getParent(path);
    Directory directory = getDirectory(parent);
    synchronized (directory) {
      if (directory.syncedVersion < version) {
        long coveredVersion = lastVersion.get();
        disk.syncDirectory(parent);
        directory.syncedVersion = coveredVersion;
      }
    }
    syncDirectoryEntry(parent);
  }

  /** Makes the entry of the directory {@code path} durable, but not the entries in it. */
  public void syncDirectoryEntry(Path path) throws IOException {
    if (!path.equals(storeDirectory)) {
      syncEntry(path, readEntryVersion(path));
    }
  }

  /** Waits for a running {@link #createDirectory}, which has yet to assign the version. */
  private synchronized long readEntryVersion(Path path) {
    return getDirectory(path).entryVersion;
  }

  private Directory getDirectory(Path path) {
    return directories.computeIfAbsent(path, unused -> new Directory());
  }

  private static final class Directory {
    /** The version of its own entry in its parent. */
    volatile long entryVersion = INHERITED;

    /** The last version that a sync of it has covered. Guarded by this. */
    long syncedVersion;
  }
}
