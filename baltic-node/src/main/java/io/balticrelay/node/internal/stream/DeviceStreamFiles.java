package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticNode;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes the files of the device stream, and deletes those that stay unreadable. They are
 * derived from the channels' logs. Not thread-safe.
 */
public class DeviceStreamFiles {
  /** The files that have not been read completely since a read error. */
  private final Set<Path> failedFiles = new TreeSet<>();

  /** The last segment, if it has been appended to. */
  private @Nullable RandomAccessFile activeFile;

  void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectory(directory);
    }
  }

  List<String> listFileNames(Path directory) throws IOException {
    return Disk.listFileNames(directory);
  }

  /** Returns 0 if {@code path} is missing. */
  long readFileBytes(Path path) throws IOException {
    return DurableFiles.readFileBytes(path);
  }

  /** Returns no bytes if {@code path} is missing. */
  byte[] readFile(Path path) throws IOException {
    int byteCount = (int) readFileBytes(path);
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

  /** Atomic and durable. */
  void replaceFile(Path path, byte[] bytes) throws IOException {
    DurableFiles.replaceFile(path, bytes);
  }

  /**
   * Writes {@code bytes} durably, and zeros after them if the disk has space. The file stays open,
   * so {@link #closeActiveFile} must precede a call with another {@code path}.
   */
  void writeBytes(Path path, long position, byte[] bytes, int paddingBytes) throws IOException {
    if (activeFile == null) {
      activeFile = new RandomAccessFile(path.toFile(), "rw");
    }
    activeFile.seek(position);
    activeFile.write(bytes);
    try {
      activeFile.write(new byte[paddingBytes]);
    } catch (IOException expected) {
      // A nearly full disk may still take the records themselves.
    }
    // Unlike the mode "rwd", this also empties the drive's cache on macOS.
    activeFile.getChannel().force(false);
  }

  /**
   * Makes the bytes from {@code position} on durable. After a failed sync, the operating system may
   * still serve them, but would leave them out of the next sync unless they are written again.
   */
  void syncInheritedBytes(Path path, long position) throws IOException {
    byte[] bytes = readBytes(path, position, (int) (readFileBytes(path) - position));
    try {
      writeBytes(path, position, bytes, 0);
    } catch (IOException e) {
      // A full copy-on-write file system refuses the write, and must still serve the stream.
      if (!Disk.isDiskFull(Disk.getParent(path), e)) {
        throw e;
      }
    } finally {
      closeActiveFile();
    }
  }

  void syncFile(Path path) {
    DurableFiles.syncFile(path);
  }

  void closeActiveFile() {
    try {
      if (activeFile != null) {
        activeFile.close();
      }
    } catch (IOException expected) {
      // Every write has been synced, or has already failed.
    }
    activeFile = null;
  }

  void truncateFile(Path path, long size) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(size);
      file.getChannel().force(false);
    }
  }

  void deleteFile(Path path) throws IOException {
    Files.deleteIfExists(path);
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
