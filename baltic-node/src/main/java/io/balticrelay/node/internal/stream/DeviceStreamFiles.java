package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticNode;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/**
 * Reads the files of the device stream, and deletes those that stay unreadable. They are derived
 * from the channels' logs. Not thread-safe.
 */
public final class DeviceStreamFiles {
  /** The files that have not been read completely since a read error. */
  private final Set<Path> failedFiles = new TreeSet<>();

  /** Returns no bytes if {@code path} is missing. */
  byte[] readFile(Path path) throws IOException {
    int byteCount = (int) DurableFiles.readFileBytes(path);
    return byteCount == 0 ? new byte[0] : readBytes(path, 0, byteCount);
  }

  byte[] readBytes(Path path, long position, int byteCount) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[byteCount];
      file.seek(position);
      file.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      failedFiles.add(path);
      throw e;
    }
  }

  /**
   * Reads each failed file again, and deletes those whose {@code timeout} has expired. Returns
   * whether it has deleted any; the order must then be opened again.
   */
  boolean deleteUnreadableFiles(ReadErrorTimeout timeout) {
    boolean hasDeleted = false;
    for (Path path : new ArrayList<>(failedFiles)) {
      if (isUnreadable(path)) {
        if (!timeout.recordFailure(path) || !path.toFile().delete()) {
          continue;
        }
        LoggerFactory.getLogger(BalticNode.class)
            .warn("rebuilding the device stream: {} is unreadable", path);
        hasDeleted = true;
      }
      timeout.resetTimeout(path);
      failedFiles.remove(path);
    }
    return hasDeleted;
  }

  private static boolean isUnreadable(Path path) {
    try {
      byte[] unused = Files.readAllBytes(path);
      return false;
    } catch (IOException e) {
      return !(e instanceof NoSuchFileException);
    }
  }
}
