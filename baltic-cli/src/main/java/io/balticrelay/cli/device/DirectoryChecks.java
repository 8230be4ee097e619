package io.balticrelay.cli.device;

import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** The checks of {@code baltic doctor} that need no running node. */
final class DirectoryChecks {
  private static final long MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 16 * MIB;

  /** Eight hours of three busy channels take about 400 MB. */
  private static final long RECOMMENDED_FREE_BYTES = 1024 * MIB;

  private DirectoryChecks() {}

  static List<Finding> checkDirectory(Path dataDirectory) throws IOException {
    DeviceIdentity identity = DeviceIdentity.loadIdentity(dataDirectory);
    return List.of(
        Finding.createOk("identity", "member " + identity.getMemberId()),
        checkPermissions(DeviceIdentity.getDirectory(dataDirectory)),
        checkConfiguration(new NodeConfiguration(dataDirectory)),
        checkFreeSpace(Files.getFileStore(dataDirectory).getUsableSpace()));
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
      return Finding.createOk(
          "configuration",
          "followed channels: "
              + configuration.readChannels().size()
              + ", configured contacts: "
              + configuration.readContacts().size());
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
