package io.balticrelay.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Exclusive use of a store directory whose format version this code can read. */
final class StoreLock implements Closeable {
  /** The version is the name of an empty file, which damage to file contents cannot change. */
  private static final String FORMAT_PREFIX = "format-";

  private static final String FORMAT_VERSION = "2";

  /** Checked before the lock file is opened: closing any descriptor of it releases a POSIX lock. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private @Nullable FileChannel lockFile;
  private boolean isReleased;

  private StoreLock(Path directory) {
    this.directory = directory;
  }

  /** Creates the directory if it is missing, and locks it. */
  static StoreLock acquireLock(Disk disk, Path storeDirectory) throws IOException {
    if (!Files.isDirectory(storeDirectory)) {
      Files.createDirectories(storeDirectory);
      restrictToOwner(storeDirectory);
    }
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
  Path getDirectory() {
    return directory;
  }

  @Override
  public synchronized void close() throws IOException {
    if (isReleased) {
      return;
    }
    isReleased = true;
    try {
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
    if (view != null) {
      view.setPermissions(PosixFilePermissions.fromString("rwx------"));
    }
  }

  private void lockDirectory(Disk disk) throws IOException {
    lockFile =
        disk.openFile(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      throw new IOException(directory + " is in use by another process");
    }
  }

  private void checkFormat(Disk disk) throws IOException {
    boolean hasFormat = false;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        if (name.startsWith(FORMAT_PREFIX) && !name.equals(FORMAT_PREFIX + FORMAT_VERSION)) {
          throw new IOException(
              directory
                  + " has "
                  + name
                  + ", but this release reads only version "
                  + FORMAT_VERSION);
        }
        hasFormat |= name.startsWith(FORMAT_PREFIX);
      }
    }
    if (!hasFormat) {
      // The marker comes second, so that it proves that the directory itself is durable.
      disk.syncDirectory(Disk.getParent(directory));
      Files.createFile(directory.resolve(FORMAT_PREFIX + FORMAT_VERSION));
    }
  }
}
