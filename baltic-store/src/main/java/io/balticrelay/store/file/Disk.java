package io.balticrelay.store.file;

import io.balticrelay.protocol.port.StoreException;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** File operations. Tests override {@link #openFile} and {@link #moveFile} to inject faults. */
public class Disk {
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** The free space below which any failed write counts as a full disk. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  /** The pauses between the attempts double, and add up to one second. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final boolean isWindows;

  public Disk() {
    this(File.separator.equals("\\"));
  }

  public Disk(boolean isWindows) {
    this.isWindows = isWindows;
  }

  public FileChannel openFile(Path path, OpenOption... options) throws IOException {
    return FileChannel.open(path, options);
  }

  /** Makes a directory's entries durable. Windows has no such operation. */
  public final void syncDirectory(Path directory) throws IOException {
    if (!isWindows) {
      try (FileChannel channel = openFile(directory, StandardOpenOption.READ)) {
        channel.force(true);
      }
    }
  }

  /** Atomically and durably replaces {@code path} with the blocks that {@code source} emits. */
  public final long replaceFile(Path path, BlockSource source) throws IOException {
    long byteCount = writeReplacement(path, source);
    installReplacement(path);
    return byteCount;
  }

  /** Durably writes the next content of {@code path} beside it, and returns its size. */
  public final long writeReplacement(Path path, BlockSource source) throws IOException {
    try (FileChannel channel =
        openFile(
            getTemporaryPath(path),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      // The stream owns nothing but the channel.
      OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
      source.emitBlocks(output);
      output.flush();
      channel.force(false);
      return channel.size();
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(getTemporaryPath(path));
      throw e;
    }
  }

  /** Renames the file of {@link #writeReplacement} to {@code path}, durably. */
  public final void installReplacement(Path path) throws IOException {
    try {
      renameFile(getTemporaryPath(path), path);
    } catch (IOException e) {
      Files.deleteIfExists(getTemporaryPath(path));
      throw e;
    }
  }

  /** Atomically and durably renames a file, or a directory that has only files. */
  public final void renameFile(Path source, Path target) throws IOException {
    retryWhileInUse(() -> moveFile(source, target));
    if (!isWindows) {
      syncDirectory(getParent(target));
    } else if (Files.isDirectory(target)) {
      for (String name : listFileNames(target)) {
        syncMetadata(target.resolve(name));
      }
    } else {
      syncMetadata(target);
    }
  }

  /** The JDK renames without MOVEFILE_WRITE_THROUGH, so the file is flushed under its new name. */
  private void syncMetadata(Path file) throws IOException {
    retryWhileInUse(
        () -> {
          try (FileChannel channel = openFile(file, StandardOpenOption.WRITE)) {
            channel.force(true);
          }
        });
  }

  /** Windows refuses while another program, such as a virus scanner, has the file open. */
  private void retryWhileInUse(FileOperation operation) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        operation.run();
        return;
      } catch (FileSystemException e) {
        // The JDK has no subclass for ERROR_SHARING_VIOLATION.
        boolean mayBeInUse =
            e instanceof AccessDeniedException
                || (isWindows && e.getClass() == FileSystemException.class);
        if (!mayBeInUse || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1L << attemptCount));
      }
    }
  }

  /** Not durable. Only {@link #renameFile} calls it. */
  public void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path getTemporaryPath(Path path) {
    return path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
  }

  /** Returns the names in {@code directory}, or none if it is missing. */
  public static List<String> listFileNames(Path directory) throws IOException {
    // File.list would return a partial result after a read error.
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      files.forEach(file -> names.add(file.getFileName().toString()));
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
    return names;
  }

  /** Returns 0 for a missing file. Unlike {@link File#length}, it throws for other errors. */
  public static long readFileBytes(Path path) throws IOException {
    try {
      return Files.size(path);
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  /** Returns the identity of the file at {@code path}, or null if the file system has none. */
  public static @Nullable Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  public static Path getParent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }

  public static void writeFully(FileChannel channel, ByteBuffer bytes, long position)
      throws IOException {
    long next = position;
    while (bytes.hasRemaining()) {
      next += channel.write(bytes, next);
    }
  }

  /**
   * Fills {@code target} from {@code channel}, the file at {@code path}, up to its end, and flips
   * it.
   */
  static void readFully(Path path, FileChannel channel, ByteBuffer target, long position)
      throws IOException {
    try {
      int byteCount = 0;
      while (target.hasRemaining() && byteCount >= 0) {
        byteCount = channel.read(target, position + target.position());
      }
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(path, e);
    }
    ((Buffer) target).flip();
  }

  /** Returns the free space that this process may use, or the maximum if that is unknown. */
  public long readUsableBytes(Path directory) {
    File location = directory.toFile();
    return location.getTotalSpace() == 0 ? Long.MAX_VALUE : location.getUsableSpace();
  }

  /** Returns whether a full disk explains {@code cause}, a failure in {@code directory}. */
  public static boolean isDiskFull(Path directory, IOException cause) {
    // The message is localized, so the free space is checked too.
    String reason = String.valueOf(cause.getMessage());
    File location = directory.toFile();
    return reason.contains("No space left")
        || reason.contains("quota exceeded")
        || reason.contains("File too large")
        || (location.exists() && location.getUsableSpace() < MIN_FREE_BYTES);
  }

  /** Describes a failed {@code operation} on a file in {@code directory}. */
  public static StoreException createFailure(String operation, Path directory, IOException cause) {
    boolean isDiskFull = isDiskFull(directory, cause);
    return new StoreException(
        "cannot "
            + operation
            + " in "
            + directory
            + ": "
            + (isDiskFull ? "the disk is full" : cause),
        isDiskFull,
        cause);
  }

  private interface FileOperation {
    void run() throws IOException;
  }

  /** Emits the blocks of a file. */
  public interface BlockSource {
    void emitBlocks(OutputStream output) throws IOException;
  }
}
