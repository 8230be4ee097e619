package io.balticrelay.cli.device;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.identity.DeviceIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients where a data directory's node serves its API. The node locks the file while it
 * runs, so that after a crash no client sends the token to another program on the same port.
 */
final class ApiAddressFile implements Closeable {
  /** The lock lies beyond the content, because a lock blocks reads on Windows. */
  private static final long LOCK_POSITION = 1024;

  /**
   * A constant size lets a restart on a full disk overwrite the file in place. A shell drops the
   * padding, which is line feeds.
   */
  private static final int FILE_BYTES = 64;

  private static final int MAX_PORT = 65_535;

  private static final int RETRY_INTERVAL_SECONDS = 2;

  private final Path path;
  private final byte[] content;

  // Guarded by this.
  private @Nullable FileChannel lockedFile;
  private boolean isClosed;

  private ApiAddressFile(Path path, byte[] content) {
    this.path = path;
    this.content = content;
  }

  /**
   * Publishes {@code address} until the result is closed or the process ends. A node serves its
   * peers without this file, so a failure is only reported, and retried in the background.
   */
  static ApiAddressFile publishAddress(Path dataDirectory, InetSocketAddress address) {
    InetSocketAddress reachableAddress =
        address.getAddress().isAnyLocalAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort())
            : address;
    String text = Addresses.format(reachableAddress);
    ApiAddressFile file =
        new ApiAddressFile(
            getPath(dataDirectory),
            (text + "\n".repeat(FILE_BYTES - text.length())).getBytes(StandardCharsets.UTF_8));
    IOException failure = file.tryPublish();
    if (failure != null) {
      System.err.println(
          "warning: commands cannot find this node until "
              + file.path
              + " can be written: "
              + failure.getMessage());
    }
    return file;
  }

  /** Returns the failure, after which it schedules another attempt, or null. */
  synchronized @Nullable IOException tryPublish() {
    try {
      if (lockedFile == null && !isClosed) {
        lockedFile = writeAndLockFile();
      }
      return null;
    } catch (IOException e) {
      CompletableFuture.delayedExecutor(RETRY_INTERVAL_SECONDS, TimeUnit.SECONDS)
          .execute(this::tryPublish);
      return e;
    }
  }

  /** A stale address stays unlocked, so that no client uses it. */
  private FileChannel writeAndLockFile() throws IOException {
    FileChannel file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      ByteBuffer previous = ByteBuffer.allocate(FILE_BYTES);
      file.read(previous, 0);
      // On a copy-on-write file system, even overwriting needs space.
      ByteBuffer bytes = ByteBuffer.wrap(content);
      while (!Arrays.equals(previous.array(), content) && bytes.hasRemaining()) {
        file.write(bytes);
      }
      file.lock(LOCK_POSITION, 1, false);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (lockedFile != null) {
      lockedFile.close();
    }
  }

  /** Returns the address as {@code HOST:PORT}, or null if no node is running. */
  static @Nullable String findAddress(Path dataDirectory) throws IOException {
    try (FileChannel file = FileChannel.open(getPath(dataDirectory), StandardOpenOption.READ)) {
      boolean isRunning = file.tryLock(LOCK_POSITION, 1, true) == null;
      return isRunning ? Files.readString(getPath(dataDirectory)).strip() : null;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Returns the last run's port, or 0 if the file is damaged. */
  static int readLastPort(Path dataDirectory) throws IOException {
    String address = Files.readString(getPath(dataDirectory)).strip();
    String digits = address.substring(address.lastIndexOf(':') + 1);
    int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
    return port <= MAX_PORT ? port : 0;
  }

  private static Path getPath(Path dataDirectory) {
    return DeviceIdentity.getDirectory(dataDirectory).resolve("api-address");
  }
}
