package io.balticrelay.node.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.store.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;

/** A directory of one-line text files that only its owner can read. */
final class SecretDirectory {
  private static final int MAX_FILE_BYTES = 4096;

  private final Path directory;

  SecretDirectory(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /**
   * Creates the directory with all its files, atomically and durably.
   *
   * @throws IllegalArgumentException if the directory exists and is not empty
   */
  void createFiles(Map<String, String> linesByFileName) throws IOException {
    if (Files.exists(directory) && !isEmptyDirectory()) {
      throw new IllegalArgumentException(
          directory + " exists and is not an empty directory; its contents were not changed");
    }
    Path parent = Files.createDirectories(directory.getParent());
    // On POSIX file systems, a temporary directory has the mode 0700.
    Path staging = Files.createTempDirectory(parent, ".baltic-");
    for (Map.Entry<String, String> entry : linesByFileName.entrySet()) {
      Path file =
          Files.write(
              staging.resolve(entry.getKey()),
              (entry.getValue() + "\n").getBytes(StandardCharsets.UTF_8));
      setPermissions(file, "rw-------");
      syncPath(file, StandardOpenOption.WRITE);
    }
    syncDirectory(staging);
    Files.deleteIfExists(directory);
    Files.move(staging, directory, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(parent);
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

  private boolean isEmptyDirectory() throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return !entries.findAny().isPresent();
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
