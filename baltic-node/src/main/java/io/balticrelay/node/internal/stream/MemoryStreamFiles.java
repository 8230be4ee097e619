package io.balticrelay.node.internal.stream;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The files of the device stream on a read-only file system. A file is copied to memory at its
 * first change. A later process may choose another order, and then refuses this one's cursors.
 */
final class MemoryStreamFiles extends DeviceStreamFiles {
  private final long maxBytes;
  private final Map<Path, Content> changedFiles = new HashMap<>();
  private final Set<Path> deletedFiles = new HashSet<>();

  private static final class Content {
    byte[] bytes;
    int size;

    Content(byte[] bytes) {
      this.bytes = bytes;
      size = bytes.length;
    }
  }

  MemoryStreamFiles(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  void createDirectory(Path directory) {}

  @Override
  List<String> listFileNames(Path directory) throws IOException {
    Set<String> names = new TreeSet<>(super.listFileNames(directory));
    names.removeIf(name -> deletedFiles.contains(directory.resolve(name)));
    changedFiles.keySet().forEach(path -> names.add(String.valueOf(path.getFileName())));
    return new ArrayList<>(names);
  }

  @Override
  long readFileBytes(Path path) throws IOException {
    Content content = changedFiles.get(path);
    if (content != null) {
      return content.size;
    }
    return deletedFiles.contains(path) ? 0 : super.readFileBytes(path);
  }

  @Override
  byte[] readBytes(Path path, long position, int byteCount) throws IOException {
    Content content = changedFiles.get(path);
    if (content == null) {
      return super.readBytes(path, position, byteCount);
    } else if (position + byteCount > content.size) {
      throw new EOFException(path + " has " + content.size + " bytes");
    }
    return Arrays.copyOfRange(content.bytes, (int) position, (int) position + byteCount);
  }

  @Override
  void replaceFile(Path path, byte[] bytes) throws IOException {
    requireMemory();
    changedFiles.put(path, new Content(bytes));
  }

  @Override
  void writeBytes(Path path, long position, byte[] bytes, int paddingBytes) throws IOException {
    Content content = loadContent(path);
    int end = (int) position + bytes.length;
    if (end > content.bytes.length) {
      content.bytes = Arrays.copyOf(content.bytes, end + end / 4);
    }
    System.arraycopy(bytes, 0, content.bytes, (int) position, bytes.length);
    content.size = Math.max(content.size, end);
  }

  @Override
  void syncInheritedBytes(Path path, long position) {}

  @Override
  void syncFile(Path path) {}

  @Override
  void truncateFile(Path path, long size) throws IOException {
    replaceFile(path, Arrays.copyOf(readFile(path), (int) size));
  }

  @Override
  void deleteFile(Path path) {
    changedFiles.remove(path);
    deletedFiles.add(path);
  }

  private Content loadContent(Path path) throws IOException {
    Content content = changedFiles.get(path);
    if (content == null) {
      requireMemory();
      content = new Content(readFile(path));
      changedFiles.put(path, content);
    }
    return content;
  }

  private void requireMemory() throws IOException {
    if (changedFiles.values().stream().mapToLong(content -> content.bytes.length).sum()
        > maxBytes) {
      throw new IOException(
          "the file system is read-only, and the new order exceeds " + maxBytes + " bytes");
    }
  }
}
