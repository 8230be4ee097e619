package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The authority's directory {@code devices/}. The file {@code ID} holds a class and a name, and
 * {@code ID.revoked} marks a revocation, so concurrent enrollments need no lock.
 */
final class DeviceRoster {
  private static final String REVOKED_SUFFIX = ".revoked";

  private final Path directory;

  DeviceRoster(Path authorityDirectory) {
    directory = authorityDirectory.toAbsolutePath().resolve("devices");
  }

  void addDevice(MemberId id, DeviceClass deviceClass, @Nullable String name) {
    writeFile(id.toString(), deviceClass.name() + (name == null ? "" : " " + name) + "\n");
  }

  void markRevoked(MemberId id) {
    writeFile(id + REVOKED_SUFFIX, "");
  }

  boolean hasDevice(MemberId id) {
    return Files.exists(directory.resolve(id.toString()));
  }

  List<EnrolledDevice> listDevices() throws IOException {
    List<EnrolledDevice> devices = new ArrayList<>();
    if (Files.exists(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "????????????????")) {
        for (Path file : files) {
          devices.add(readDevice(file.getFileName().toString()));
        }
      }
    }
    devices.sort(Comparator.comparing(device -> device.id().toString()));
    return devices;
  }

  private EnrolledDevice readDevice(String id) throws IOException {
    String[] fields = new SecretDirectory(directory).readLine(id).split(" ", 2);
    try {
      return new EnrolledDevice(
          MemberId.parse(id),
          DeviceClass.valueOf(fields[0]),
          fields.length == 2 ? fields[1] : null,
          Files.exists(directory.resolve(id + REVOKED_SUFFIX)));
    } catch (IllegalArgumentException e) {
      throw new IOException(directory.resolve(id) + " is not a valid roster entry", e);
    }
  }

  private void writeFile(String fileName, String text) {
    try {
      new SecretDirectory(directory).replaceFile(fileName, text);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot update the roster " + directory, e);
    }
  }
}
