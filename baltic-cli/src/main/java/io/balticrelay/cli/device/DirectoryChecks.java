package io.balticrelay.cli.device;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.identity.DeviceIdentity;
import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;

/** The checks of {@code baltic doctor} that need no running node. */
final class DirectoryChecks {
  private static final long MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 16 * MIB;

  /** Eight hours of three busy channels take about 400 MB. */
  private static final long RECOMMENDED_FREE_BYTES = 1024 * MIB;

  private DirectoryChecks() {}

  static List<Finding> checkDirectory(Path dataDirectory) throws IOException {
    return List.of(
        checkIdentity(dataDirectory),
        checkPermissions(DeviceIdentity.getDirectory(dataDirectory)),
        checkConfiguration(new NodeConfiguration(dataDirectory)),
        checkFreeSpace(measureFreeBytes(dataDirectory)),
        checkStoreAccess(dataDirectory));
  }

  /** Either directory may be a volume of its own. */
  static long measureFreeBytes(Path dataDirectory) throws IOException {
    long freeBytes = Long.MAX_VALUE;
    for (Path path :
        List.of(dataDirectory.resolve("store"), DeviceIdentity.getDirectory(dataDirectory))) {
      Path existing = Files.exists(path) ? path : dataDirectory;
      freeBytes = Math.min(freeBytes, Files.getFileStore(existing).getUsableSpace());
    }
    return freeBytes;
  }

  private static Finding checkIdentity(Path dataDirectory) throws IOException {
    try {
      DeviceIdentity identity = DeviceIdentity.loadIdentity(dataDirectory);
      identity.checkConsistency();
      DeviceIdentity.readApiToken(dataDirectory);
      return Finding.createOk("identity", "member " + identity.getMemberId());
    } catch (IOException e) {
      if (Files.notExists(DeviceIdentity.getDirectory(dataDirectory))) {
        throw e;
      }
      return Finding.createError(
          "identity",
          ExitCodes.describeFailure(e),
          "Restore the file from a backup; authority.pub is the same on every device. Otherwise,"
              + " enroll the device again, in a new data directory.");
    }
  }

  /** Only a write reveals a read-only mount or a quota. */
  private static Finding checkStoreAccess(Path dataDirectory) {
    Path store = dataDirectory.resolve("store");
    Path directory = Files.exists(store, LinkOption.NOFOLLOW_LINKS) ? store : dataDirectory;
    try {
      Files.delete(Files.createTempFile(directory, "doctor-", ".tmp"));
      checkWritable(store.toFile());
      return Finding.createOk("store", "writable");
    } catch (IOException e) {
      return Finding.createError(
          "store",
          "not writable: " + ExitCodes.describeFailure(e),
          "Let the node's account read and write " + store + ", on a writable mount.");
    }
  }

  /** Unlike {@link Files#walk}, tolerates the files that a running node deletes meanwhile. */
  private static void checkWritable(File file) throws AccessDeniedException {
    if (!(file.canRead() && file.canWrite()) && file.exists()) {
      throw new AccessDeniedException(file.toString());
    }
    for (File child : Objects.requireNonNullElse(file.listFiles(), new File[0])) {
      checkWritable(child);
    }
  }

  private static Finding checkPermissions(Path directory) throws IOException {
    PosixFileAttributeView view =
        Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    if (view == null) {
      return Finding.createWarning(
          "permissions",
          "the file system has no POSIX permissions",
          "Make sure that only your account can read " + directory + ".");
    }
    String permissions = PosixFilePermissions.toString(view.readAttributes().permissions());
    return permissions.endsWith("------")
        ? Finding.createOk("permissions", "only the owner can read the key and the token")
        : Finding.createError(
            "permissions",
            directory + " has permissions " + permissions,
            "Run: chmod -R go= " + directory);
  }

  private static Finding checkConfiguration(NodeConfiguration configuration) throws IOException {
    try {
      List<String> channels = configuration.readChannels();
      int contactCount = configuration.readContacts().size();
      for (String name : configuration.readPriorities().keySet()) {
        if (!channels.contains(name)) {
          return Finding.createWarning(
              "configuration",
              "identity/priorities names '" + name + "', which is not followed",
              "Spell the name as identity/channels does, or remove the line.");
        }
      }
      for (String name : channels) {
        if (!ChannelNames.isNormalized(name)) {
          return Finding.createWarning(
              "configuration",
              "the channel name "
                  + ApiClient.encodeComponent(name)
                  + " is not in NFC, or has an invisible character",
              "Others reach this channel only with 'baltic follow --exact' and the same bytes.");
        }
      }
      return Finding.createOk(
          "configuration",
          "followed channels: " + channels.size() + ", configured contacts: " + contactCount);
    } catch (IllegalArgumentException e) {
      return Finding.createError(
          "configuration",
          String.valueOf(e.getMessage()),
          "Correct the file; the node cannot start.");
    }
  }

  static Finding checkFreeSpace(long freeBytes) {
    String message = freeBytes / MIB + " MiB free";
    if (freeBytes >= RECOMMENDED_FREE_BYTES) {
      return Finding.createOk("disk", message);
    }
    String advice = "Free some space. On a full disk the node refuses posts and stops catching up.";
    return freeBytes < MIN_FREE_BYTES
        ? Finding.createError("disk", message, advice)
        : Finding.createWarning("disk", message, advice);
  }
}
