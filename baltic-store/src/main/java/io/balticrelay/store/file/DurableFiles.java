package io.balticrelay.store.file;

import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Durable writes of small files outside a store. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Returns the size of {@code file}, or 0 if it is missing. Other errors throw. */
  public static long readFileBytes(Path file) throws IOException {
    return Disk.readFileBytes(file);
  }

  /** Atomically and durably renames a file, or a directory that has only files. */
  public static void renameFile(Path source, Path target) throws IOException {
    new Disk().renameFile(source, target.toAbsolutePath());
  }

  /**
   * Creates {@code directory} unless it exists, and makes its entry in its parent durable.
   *
   * @throws StoreException if the creation or the sync fails
   */
  public static void createDirectory(Path directory) {
    Path path = directory.toAbsolutePath();
    try {
      Files.createDirectories(path);
      new Disk().syncDirectory(Disk.getParent(path));
    } catch (IOException e) {
      throw Disk.createFailure("create " + path.getFileName(), Disk.getParent(path), e);
    }
  }

  /**
   * Makes {@code file} and its directory entry durable.
   *
   * @throws StoreException if a sync fails
   */
  public static void syncFile(Path file) {
    Path path = file.toAbsolutePath();
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
      new Disk().syncDirectory(Disk.getParent(path));
    } catch (IOException e) {
      throw Disk.createFailure("sync " + path.getFileName(), Disk.getParent(path), e);
    }
  }

  /**
   * Writes {@code records} after the last complete record of {@code file}, without a sync.
   *
   * @throws StoreException if the write fails
   */
  public static void appendRecords(Path file, int recordBytes, byte[] records) {
    Path path = file.toAbsolutePath();
    try (RandomAccessFile output = new RandomAccessFile(path.toFile(), "rw")) {
      output.seek(output.length() / recordBytes * recordBytes);
      output.write(records);
    } catch (IOException e) {
      throw Disk.createFailure("append to " + path.getFileName(), Disk.getParent(path), e);
    }
  }

  /**
   * Atomically and durably replaces the contents of {@code file}.
   *
   * @throws StoreException if the write fails
   */
  public static void replaceFile(Path file, byte[] contents) {
    Path path = file.toAbsolutePath();
    try {
      new Disk().replaceFile(path, output -> output.write(contents));
    } catch (IOException e) {
      throw Disk.createFailure("write " + path.getFileName(), Disk.getParent(path), e);
    }
  }
}
