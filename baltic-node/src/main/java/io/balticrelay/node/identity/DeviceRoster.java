package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The authority's directory {@code devices/}. The file {@code ID} holds a class and a name, {@code
 * ID.key} the public key, and {@code ID.revoked} marks a revocation, so concurrent enrollments need
 * no lock.
 */
final class DeviceRoster {
  private static final String KEY_SUFFIX = ".key";
  private static final String REVOKED_SUFFIX = ".revoked";

  private final Path directory;

  DeviceRoster(Path authorityDirectory) {
    directory = authorityDirectory.toAbsolutePath().resolve("devices");
  }

  /**
   * Adds or updates a device. An id has only 64 bits, so a known id needs its recorded key.
   *
   * @throws IllegalStateException if the id is revoked, or may be another device's
   */
  void addDevice(MemberId id, byte[] publicKey, DeviceClass deviceClass, @Nullable String name) {
    String key = SecretDirectory.formatHex(publicKey);
    String refusal = "; delete the device's data directory, and make a new request";
    if (isRevoked(id)) {
      throw new IllegalStateException("member " + id + " is revoked" + refusal);
    } else if (hasDevice(id) && !key.equals(findKey(id))) {
      throw new IllegalStateException(
          "member " + id + " is in the roster with another or an unrecorded key" + refusal);
    }
    writeFile(id + KEY_SUFFIX, key + "\n");
    writeFile(id.toString(), deviceClass.name() + (name == null ? "" : " " + name) + "\n");
  }

  void markRevoked(MemberId id) {
    writeFile(id + REVOKED_SUFFIX, "");
  }

  boolean hasDevice(MemberId id) {
    return Files.exists(directory.resolve(id.toString()));
  }

  private boolean isRevoked(MemberId id) {
    return Files.exists(directory.resolve(id + REVOKED_SUFFIX));
  }

  private @Nullable String findKey(MemberId id) {
    try {
      return new SecretDirectory(directory).readLine(id + KEY_SUFFIX);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the roster " + directory, e);
    }
  }

  /** Logs and omits an invalid entry. */
  List<EnrolledDevice> listDevices() throws IOException {
    List<EnrolledDevice> devices = new ArrayList<>();
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "????????????????")) {
        for (Path file : files) {
          try {
            devices.add(readDevice(file.getFileName().toString()));
          } catch (IllegalArgumentException e) {
            LoggerFactory.getLogger(Authority.class)
                .warn("{} is not a valid roster entry, and is omitted", file);
          }
        }
      }
    }
    devices.sort(Comparator.comparing(device -> device.id().toString()));
    return devices;
  }

  private EnrolledDevice readDevice(String id) throws IOException {
    String[] fields = new SecretDirectory(directory).readLine(id).split(" ", 2);
    MemberId member = MemberId.parse(id);
    return new EnrolledDevice(
        member,
        DeviceClass.valueOf(fields[0]),
        fields.length == 2 ? fields[1] : null,
        isRevoked(member));
  }

  private void writeFile(String fileName, String text) {
    try {
      new SecretDirectory(directory).replaceFile(fileName, text);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot update the roster " + directory, e);
    }
  }
}
