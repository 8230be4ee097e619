package io.balticrelay.store.file;

import io.balticrelay.protocol.identity.Identifiers;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A second lock of a store, in the directory for temporary files. A POSIX lock ends when its
 * process closes any descriptor of the file, as an application does that copies its data directory.
 * And a restore can replace that file.
 */
final class ExternalLock implements Closeable {
  private final Path path;
  private final FileChannel file;

  private ExternalLock(Path path, FileChannel file) {
    this.path = path;
    this.file = file;
  }

  /**
   * Takes the lock of a store whose file {@code lockPath} the caller has locked.
   *
   * @return null if the directory for temporary files is unusable, which must not prevent a start
   * @throws IOException if another process has the lock
   */
  static @Nullable ExternalLock acquireLock(Path lockPath) throws IOException {
    // Containers can have one path for different directories.
    byte[] identity =
        (lockPath + " " + Disk.readFileKey(Disk.getParent(Disk.getParent(lockPath))))
            .getBytes(StandardCharsets.UTF_8);
    Path path =
        Paths.get(
            System.getProperty("java.io.tmpdir"),
            "baltic-relay-" + Identifiers.formatHex(Identifiers.hashToLong(identity)) + ".lock");
    FileChannel file = null;
    boolean isInUse = false;
    try {
      file =
          FileChannel.open(
              path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
      if (file.tryLock() != null) {
        return new ExternalLock(path, file);
      }
      // Another user must not be able to keep the node from starting.
      isInUse = Files.getOwner(path).equals(Files.getOwner(lockPath));
    } catch (IOException expected) {
      // The store's own lock remains.
    }
    if (file != null) {
      file.close();
    }
    if (isInUse) {
      throw new IOException(Disk.getParent(lockPath) + " is in use by another process");
    }
    return null;
  }

  @Override
  public void close() {
    try (file) {
      Files.deleteIfExists(path);
    } catch (IOException expected) {
      // The file is empty, and the next start uses it again.
    }
  }
}
