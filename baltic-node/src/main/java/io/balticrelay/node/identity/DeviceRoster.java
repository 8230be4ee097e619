package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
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
  private static final String ATTESTED_SUFFIX = ".attested";

  private final Path directory;

  DeviceRoster(Path authorityDirectory) {
    directory = authorityDirectory.toAbsolutePath().resolve("devices");
  }

  /**
   * Adds a device. An id has only 64 bits, so a known id needs its recorded key. It also needs its
   * recorded class and name, which the device may have installed.
   *
   * @throws IllegalStateException if the id is revoked, may be another device's, or has another
   *     entry
   */
  void addDevice(MemberId id, byte[] publicKey, DeviceClass deviceClass, @Nullable String name) {
    String key = SecretDirectory.formatHex(publicKey);
    String refusal = "; delete the device's data directory, and make a new request";
    if (isRevoked(id)) {
      throw new IllegalStateException("member " + id + " is revoked" + refusal);
    } else if (hasDevice(id) && !key.equals(findLine(id + KEY_SUFFIX))) {
      throw new IllegalStateException(
          "member " + id + " is in the roster with another or an unrecorded key" + refusal);
    }
    String entry = deviceClass.name() + (name == null ? "" : " " + name);
    String recordedEntry = findLine(id.toString());
    if (recordedEntry != null && !recordedEntry.isEmpty() && !recordedEntry.equals(entry)) {
      throw new IllegalStateException(
          "member "
              + id
              + " was approved with the class and name '"
              + recordedEntry
              + "', got '"
              + entry
              + "'; repeat those, or revoke it and enroll the device again");
    }
    writeFile(id + KEY_SUFFIX, key + "\n");
    writeFile(id.toString(), entry + "\n");
  }

  /** Undoes the {@link #addDevice} of a key that no device has received. */
  void removeDevice(MemberId id) throws IOException {
    Files.deleteIfExists(directory.resolve(id.toString()));
    Files.deleteIfExists(directory.resolve(id + KEY_SUFFIX));
  }

  void markRevoked(MemberId id) {
    writeFile(id + REVOKED_SUFFIX, "");
  }

  /** Writes {@code revocationId} to the file {@code ID.attested}. Returns false if that exists. */
  boolean markAttested(MemberId id, long revocationId) {
    if (Files.exists(directory.resolve(id + ATTESTED_SUFFIX))) {
      return false;
    }
    writeFile(id + ATTESTED_SUFFIX, revocationId + "\n");
    return true;
  }

  /** Returns the id in {@code ID.attested}, or {@link Revocation#LEGACY_ID} if none is readable. */
  long readAttestedRevocationId(MemberId id) {
    try {
      return Long.parseLong(new SecretDirectory(directory).readLine(id + ATTESTED_SUFFIX));
    } catch (IOException | IllegalArgumentException e) {
      // A new id admits no device, so this failure must not prevent a revocation.
      return Revocation.LEGACY_ID;
    }
  }

  /** Returns the recorded public key of {@code id}, or null. */
  byte @Nullable [] findPublicKey(MemberId id) throws IOException {
    return Files.exists(directory.resolve(id + KEY_SUFFIX))
        ? new SecretDirectory(directory).readHex(id + KEY_SUFFIX, CryptoProvider.KEY_BYTES)
        : null;
  }

  boolean hasDevice(MemberId id) {
    return Files.exists(directory.resolve(id.toString()));
  }

  boolean isRevoked(MemberId id) {
    return Files.exists(directory.resolve(id + REVOKED_SUFFIX));
  }

  private @Nullable String findLine(String fileName) {
    try {
      return new SecretDirectory(directory).readLine(fileName);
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
