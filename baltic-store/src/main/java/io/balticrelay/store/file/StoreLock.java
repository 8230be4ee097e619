package io.balticrelay.store.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Exclusive use of a store directory whose format version this code can read. Every write and sync
 * passes {@link #requireIntactStore}, so this is also where a store becomes read-only.
 */
public final class StoreLock implements Closeable {
  /** The start of each {@link #getReadOnlyReason}. */
  public static final String READ_ONLY_PREFIX = "the store is read-only, because ";

  /** The version is the name of an empty file, which damage to file contents cannot change. */
  private static final String FORMAT_PREFIX = "format-";

  private static final String CURRENT_FORMAT = FORMAT_PREFIX + 5;

  /** Each of their files is read or migrated as it is opened, so only the marker is replaced. */
  private static final Set<String> COMPATIBLE_FORMATS =
      Set.of(FORMAT_PREFIX + 3, FORMAT_PREFIX + 4);

  /** Exists beside the current marker until the migration ends. Release 0.1.0 refuses that pair. */
  private static final String PREVIOUS_FORMAT = FORMAT_PREFIX + 2;

  /** Checked before the lock file is opened: closing any descriptor of it releases a POSIX lock. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final Path lockPath;
  private @Nullable FileChannel lockFile;
  private @Nullable Object lockFileKey;
  private volatile boolean isReleased;
  private volatile boolean isStoreLost;
  private @Nullable ExternalLock externalLock;

  /**
   * The lock file's modification time. A copy from a backup has an earlier one. Guarded by this.
   */
  private @Nullable FileTime lockFileTime;

  private volatile boolean hasSyncedSinceStamp;
  private boolean isMigrating;
  private boolean isFileSystemReadOnly;
  private volatile @Nullable String readOnlyReason;

  private StoreLock(Path directory) {
    this.directory = directory;
    lockPath = directory.resolve("lock");
  }

  /** Creates the directory if it is missing, and locks it. */
  public static StoreLock acquireLock(Disk disk, Path storeDirectory) throws IOException {
    if (!Files.isDirectory(storeDirectory)) {
      Files.createDirectories(storeDirectory);
    }
    restrictToOwner(storeDirectory);
    Path directory = storeDirectory.toRealPath();
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw new IOException(directory + " is in use by another node in this process");
    }
    StoreLock lock = new StoreLock(directory);
    try {
      lock.lockDirectory(disk);
      lock.checkFormat(disk);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
    return lock;
  }

  /** Returns the directory's absolute path. */
  public Path getDirectory() {
    return directory;
  }

  /** Refuses all writes and syncs until the store is closed. Only its opening may call this. */
  public void setReadOnly(String problem, IOException cause) {
    if (readOnlyReason == null) {
      readOnlyReason =
          READ_ONLY_PREFIX
              + problem
              + " ("
              + cause.getMessage()
              + "); repair or replace the disk, and restart the node";
    }
  }

  public @Nullable String getReadOnlyReason() {
    return readOnlyReason;
  }

  public boolean isReadOnly() {
    return readOnlyReason != null;
  }

  /** Returns false if the store is read-only only because of an unreadable file. */
  public boolean isFileSystemReadOnly() {
    return isFileSystemReadOnly;
  }

  /** Like {@link #requireSameDirectory}, but also throws if the store is read-only. */
  public void requireIntactStore() throws IOException {
    requireSameDirectory();
    if (isReadOnly()) {
      throw new IOException(readOnlyReason);
    }
  }

  /**
   * Throws, now and at each later call, if the directory has been deleted, replaced or overwritten.
   * Open files would still take writes, which the next start would not find. Thread-safe.
   */
  synchronized void requireSameDirectory() throws IOException {
    if (isReleased) {
      throw new IOException("the store is closed");
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(lockPath, BasicFileAttributes.class);
      // The lock file stays open, so no other file can get its identity.
      if (!isStoreLost
          && Objects.equals(lockFileKey, attributes.fileKey())
          && (lockFileTime == null || lockFileTime.equals(attributes.lastModifiedTime()))) {
        return;
      }
    } catch (NoSuchFileException expected) {
      // Reported below.
    }
    isStoreLost = true;
    throw new IOException(directory + " was deleted or replaced while in use; restart the node");
  }

  /** Reports that a file has changed, so that every earlier copy of the store is outdated. */
  public void recordSync() {
    hasSyncedSinceStamp = true;
  }

  /** Called once a second. An idle store writes nothing. */
  public synchronized void runMaintenance() {
    try {
      if (hasSyncedSinceStamp || lockFileTime == null) {
        hasSyncedSinceStamp = false;
        requireIntactStore();
        stampLockFile();
      }
    } catch (IOException expected) {
      // Each sync repeats the check, and reports its failure.
    }
  }

  private synchronized void stampLockFile() throws IOException {
    lockFileTime = null;
    // Files.setLastModifiedTime would open and close the file, and so release its lock. Whole
    // seconds survive a backup program that restores the times.
    boolean unused = lockPath.toFile().setLastModified(System.currentTimeMillis() / 1000 * 1000);
    lockFileTime = Files.getLastModifiedTime(lockPath);
  }

  public boolean isMigrating() {
    return isMigrating && !isReadOnly();
  }

  public void finishMigration() throws IOException {
    Files.delete(directory.resolve(PREVIOUS_FORMAT));
    isMigrating = false;
  }

  @Override
  public synchronized void close() throws IOException {
    if (isReleased) {
      return;
    }
    isReleased = true;
    try {
      if (externalLock != null) {
        externalLock.close();
      }
      if (lockFile != null) {
        lockFile.close();
      }
    } finally {
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  private static void restrictToOwner(Path directory) throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    Set<PosixFilePermission> expected = PosixFilePermissions.fromString("rwx------");
    if (view != null && !expected.containsAll(view.readAttributes().permissions())) {
      try {
        view.setPermissions(expected);
      } catch (IOException e) {
        throw new IOException(
            directory
                + " is accessible to other users, and its mode cannot be set to 700; make the node's user its owner ("
                + e
                + ")",
            e);
      }
    }
  }

  private void lockDirectory(Disk disk) throws IOException {
    try {
      lockFile = disk.openFile(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (FileSystemException e) {
      // EROFS has no exception class, and a localized message. Wrong permissions are no disk fault.
      if (e instanceof AccessDeniedException || !Files.isRegularFile(lockPath)) {
        throw e;
      }
      lockFile = disk.openFile(lockPath, StandardOpenOption.READ);
      isFileSystemReadOnly = true;
      setReadOnly("its files cannot be written", e);
    }
    // A shared lock needs no writable descriptor, and excludes every node that would write.
    if (lockFile.tryLock(0, Long.MAX_VALUE, /* shared= */ isReadOnly()) == null) {
      throw new IOException(directory + " is in use by another process");
    }
    lockFileKey = Disk.readFileKey(lockPath);
    externalLock = ExternalLock.acquireLock(lockPath);
    stampLockFile();
  }

  private void checkFormat(Disk disk) throws IOException {
    List<String> names = Disk.listFileNames(directory);
    for (String name : names) {
      if (name.startsWith(FORMAT_PREFIX)
          && !name.equals(CURRENT_FORMAT)
          && !COMPATIBLE_FORMATS.contains(name)
          && !name.equals(PREVIOUS_FORMAT)) {
        throw new IOException(
            directory
                + " has "
                + name
                + ", but this release reads only "
                + PREVIOUS_FORMAT
                + " to "
                + CURRENT_FORMAT);
      }
    }
    if (isReadOnly()) {
      return;
    }
    Optional<String> compatibleMarker =
        names.stream().filter(COMPATIBLE_FORMATS::contains).findFirst();
    if (compatibleMarker.isPresent()) {
      // A rename needs no free block, and leaves one marker after a kill.
      disk.renameFile(directory.resolve(compatibleMarker.get()), directory.resolve(CURRENT_FORMAT));
    } else if (!names.contains(CURRENT_FORMAT)) {
      // The marker comes second, so that it proves that the directory itself is durable.
      disk.syncDirectory(Disk.getParent(directory));
      Files.createFile(directory.resolve(CURRENT_FORMAT));
    }
    isMigrating = names.contains(PREVIOUS_FORMAT);
    if (isMigrating) {
      disk.syncDirectory(directory);
    }
  }
}
