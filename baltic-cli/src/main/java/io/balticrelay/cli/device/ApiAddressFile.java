package io.balticrelay.cli.device;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.store.file.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients where a data directory's node serves its API. The node locks the file while it
 * runs, so that after a crash no client sends the token to another program on the same port. While
 * that file cannot be written, a second one in {@code java.io.tmpdir} stands in for it.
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
  private @Nullable FileChannel lockedFallbackFile;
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
    if (failure != null && !file.tryPublishFallback(dataDirectory)) {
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
        lockedFile =
            writeAndLockFile(
                FileChannel.open(
                    path,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE));
      }
      return null;
    } catch (IOException e) {
      CompletableFuture.delayedExecutor(RETRY_INTERVAL_SECONDS, TimeUnit.SECONDS)
          .execute(this::tryPublish);
      return e;
    }
  }

  private synchronized boolean tryPublishFallback(Path dataDirectory) {
    try {
      Path fallbackPath = getFallbackPath(dataDirectory);
      if (Files.notExists(fallbackPath, LinkOption.NOFOLLOW_LINKS)) {
        // A temporary file is private from the start, so no other user can ever lock it.
        Files.move(Files.createTempFile("baltic-relay-", null), fallbackPath);
      }
      if (isTrusted(fallbackPath, dataDirectory)) {
        lockedFallbackFile =
            writeAndLockFile(
                FileChannel.open(fallbackPath, StandardOpenOption.READ, StandardOpenOption.WRITE));
      }
      return lockedFallbackFile != null;
    } catch (IOException e) {
      return false;
    }
  }

  /** Any user can create the fallback file, and would then get the token. */
  private static boolean isTrusted(Path fallbackPath, Path dataDirectory) throws IOException {
    return Files.isRegularFile(fallbackPath, LinkOption.NOFOLLOW_LINKS)
        && Files.getOwner(fallbackPath, LinkOption.NOFOLLOW_LINKS)
            .equals(Files.getOwner(DeviceIdentity.getDirectory(dataDirectory)));
  }

  /** A stale address stays unlocked, so that no client uses it. */
  private FileChannel writeAndLockFile(FileChannel file) throws IOException {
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
    if (lockedFallbackFile != null) {
      lockedFallbackFile.close();
    }
  }

  /** Returns the address as {@code HOST:PORT}, or null if no node is running. */
  static @Nullable String findAddress(Path dataDirectory) throws IOException {
    String address = readLockedFile(getPath(dataDirectory));
    if (address != null || !Files.isDirectory(DeviceIdentity.getDirectory(dataDirectory))) {
      return address;
    }
    Path fallbackPath = getFallbackPath(dataDirectory);
    return isTrusted(fallbackPath, dataDirectory) ? readLockedFile(fallbackPath) : null;
  }

  private static @Nullable String readLockedFile(Path path) throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
      boolean isRunning = file.tryLock(LOCK_POSITION, 1, true) == null;
      return isRunning ? Files.readString(path).strip() : null;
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

  static Path getFallbackPath(Path dataDirectory) throws IOException {
    Path directory = DeviceIdentity.getDirectory(dataDirectory).toRealPath();
    // Containers can have one path for different directories.
    String identity = directory + " " + Disk.readFileKey(directory);
    long hash = Identifiers.hashToLong(identity.getBytes(StandardCharsets.UTF_8));
    return Path.of(
        System.getProperty("java.io.tmpdir"),
        "baltic-relay-" + Identifiers.formatHex(hash) + ".address");
  }

  private static Path getPath(Path dataDirectory) {
    return DeviceIdentity.getDirectory(dataDirectory).resolve("api-address");
  }
}
