package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A directory of one-line text files that only its owner can read. */
final class SecretDirectory {
  private static final int MAX_FILE_BYTES = 4096;

  private final Path directory;

  SecretDirectory(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /**
   * Creates the directory with all its files, durably, or else leaves none of them. An existing
   * directory may be a mount point or a link to another volume, so no file is written outside it.
   *
   * @throws IllegalArgumentException if the directory exists and is not empty
   */
  void createFiles(Map<String, String> linesByFileName) throws IOException {
    checkUnused();
    boolean exists = Files.isDirectory(directory);
    Path parent = exists ? directory : Files.createDirectories(directory.getParent());
    // On POSIX file systems, a temporary directory has the mode 0700.
    Path staging = Files.createTempDirectory(parent, ".baltic-");
    Deque<Path> createdPaths = new ArrayDeque<>(List.of(staging));
    try {
      for (Map.Entry<String, String> entry : linesByFileName.entrySet()) {
        Path file = staging.resolve(entry.getKey());
        createdPaths.push(file);
        Files.write(file, (entry.getValue() + "\n").getBytes(StandardCharsets.UTF_8));
        setPermissions(file, "rw-------");
        syncPath(file, StandardOpenOption.WRITE);
      }
      if (exists) {
        moveFiles(staging, linesByFileName.keySet(), createdPaths);
        syncDirectory(directory);
      } else {
        syncDirectory(staging);
        try {
          renamePath(staging, directory, createdPaths);
        } finally {
          if (createdPaths.contains(directory)) {
            linesByFileName.keySet().forEach(name -> createdPaths.push(directory.resolve(name)));
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      for (Path path : createdPaths) {
        try {
          Files.deleteIfExists(path);
        } catch (IOException deletionFailure) {
          e.addSuppressed(deletionFailure);
        }
      }
      throw e;
    }
  }

  /** Moves the key last, because its presence marks the directory as complete. */
  private void moveFiles(Path staging, Set<String> fileNames, Deque<Path> createdPaths)
      throws IOException {
    // Of two concurrent calls, at least one sees the other's files.
    if (countEntries() > 1) {
      throw createInUseException();
    }
    setPermissions(directory, "rwx------");
    List<String> names = new ArrayList<>(fileNames);
    names.sort(Comparator.comparing(name -> name.endsWith(".key")));
    for (String name : names) {
      renamePath(staging.resolve(name), directory.resolve(name), createdPaths);
    }
    Files.delete(staging);
  }

  /** Adds {@code target} to {@code createdPaths} also if only the sync after the rename fails. */
  private static void renamePath(Path source, Path target, Deque<Path> createdPaths)
      throws IOException {
    try {
      DurableFiles.renameFile(source, target);
    } finally {
      if (Files.notExists(source)) {
        createdPaths.push(target);
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless the directory is absent or empty. */
  void checkUnused() throws IOException {
    // A link to a volume that is not mounted is not an absent directory.
    if (Files.exists(directory, LinkOption.NOFOLLOW_LINKS)
        && (!Files.isDirectory(directory) || countEntries() > 0)) {
      throw createInUseException();
    }
  }

  private IllegalArgumentException createInUseException() {
    return new IllegalArgumentException(
        directory + " exists and is not an empty directory; its contents were not changed");
  }

  /** Writes one file atomically and durably, and creates the directory if necessary. */
  void replaceFile(String fileName, String text) throws IOException {
    setPermissions(Files.createDirectories(directory), "rwx------");
    DurableFiles.replaceFile(directory.resolve(fileName), text.getBytes(StandardCharsets.UTF_8));
    setPermissions(directory.resolve(fileName), "rw-------");
  }

  private void setPermissions(Path path, String permissions) throws IOException {
    if (isPosix()) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    }
  }

  /** Returns a file's text without a byte-order mark or surrounding white space. */
  String readLine(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    long byteCount = Files.size(file);
    if (byteCount > MAX_FILE_BYTES) {
      throw new IOException(
          file + " must have at most " + MAX_FILE_BYTES + " bytes, got " + byteCount);
    }
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
        .replace("\uFEFF", "")
        .trim();
  }

  byte[] readHex(String fileName, int byteCount) throws IOException {
    String text = readLine(fileName);
    if (text.length() != 2 * byteCount || !text.matches("\\p{XDigit}*")) {
      throw new IOException(
          directory.resolve(fileName) + " must hold " + 2 * byteCount + " hexadecimal digits");
    }
    return ByteString.fromHex(text).toByteArray();
  }

  ByteString readHex(String fileName) throws IOException {
    return ByteString.copyFrom(readHex(fileName, readLine(fileName).length() / 2));
  }

  static String formatHex(byte[] bytes) {
    return String.format("%0" + 2 * bytes.length + "x", new BigInteger(1, bytes));
  }

  /** Throws {@link NoSuchFileException} with {@code advice} unless the file exists. */
  void requireFile(String fileName, String advice) throws NoSuchFileException {
    Path file = directory.resolve(fileName);
    if (!Files.exists(file)) {
      throw new NoSuchFileException(file.toString(), null, "the file does not exist; " + advice);
    }
  }

  private long countEntries() throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.count();
    }
  }

  private boolean isPosix() {
    return directory.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  private void syncDirectory(Path path) throws IOException {
    if (isPosix()) {
      syncPath(path, StandardOpenOption.READ);
    }
  }

  private static void syncPath(Path path, StandardOpenOption mode) throws IOException {
    try (FileChannel channel = FileChannel.open(path, mode)) {
      channel.force(true);
    }
  }
}
