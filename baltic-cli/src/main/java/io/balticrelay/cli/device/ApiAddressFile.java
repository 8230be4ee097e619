package io.balticrelay.cli.device;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients where a data directory's node serves its API. The node locks the file while it
 * runs, so that after a crash no client sends the token to another program on the same port.
 */
final class ApiAddressFile {
  /** The lock lies beyond the content, because a lock blocks reads on Windows. */
  private static final long LOCK_POSITION = 1024;

  /**
   * A constant size lets a restart on a full disk overwrite the file in place. A shell drops the
   * padding, which is line feeds.
   */
  private static final int FILE_BYTES = 64;

  private static final int MIN_EPHEMERAL_PORT = 32_768;
  private static final int MAX_PORT = 65_535;

  private ApiAddressFile() {}

  /** Publishes {@code address} until the returned channel is closed or the process ends. */
  static FileChannel publishAddress(Path dataDirectory, InetSocketAddress address)
      throws IOException {
    InetSocketAddress reachableAddress =
        address.getAddress().isAnyLocalAddress()
            ? new InetSocketAddress(InetAddress.getLoopbackAddress(), address.getPort())
            : address;
    String text = Addresses.format(reachableAddress);
    FileChannel file =
        FileChannel.open(
            getPath(dataDirectory), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.write(StandardCharsets.UTF_8.encode(text + "\n".repeat(FILE_BYTES - text.length())));
    file.lock(LOCK_POSITION, 1, false);
    return file;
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

  /** Returns the last run's port, or 0 if that is one which operators assign. */
  static int readEphemeralPort(Path dataDirectory) throws IOException {
    String address = Files.readString(getPath(dataDirectory)).strip();
    String digits = address.substring(address.lastIndexOf(':') + 1);
    int port = digits.matches("[0-9]{5}") ? Integer.parseInt(digits) : 0;
    return port >= MIN_EPHEMERAL_PORT && port <= MAX_PORT ? port : 0;
  }

  private static Path getPath(Path dataDirectory) {
    return DeviceIdentity.getDirectory(dataDirectory).resolve("api-address");
  }
}
