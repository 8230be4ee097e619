package io.balticrelay.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Ties a store to one member, whose outbox, holders and own-feed values it has. The id is the name
 * of an empty file, which damage to file contents cannot change.
 */
final class StoreOwner {
  private static final String FILE_PREFIX = "member-";

  private StoreOwner() {}

  /** Implements {@link DiskStore#requireOwnStore}. */
  static void requireOwner(StoreContext context) throws IOException {
    Path directory = context.getDirectory();
    String expectedName = FILE_PREFIX + context.self();
    List<String> names = Disk.listFileNames(directory);
    for (String name : names) {
      if (name.startsWith(FILE_PREFIX) && !name.startsWith(expectedName)) {
        throw new IOException(
            directory
                + " belongs to member "
                + name.substring(FILE_PREFIX.length())
                + ", but identity/ is that of member "
                + context.self()
                + "; restore the first member's identity/, or move store/ away, which abandons that member's unsaved posts");
      }
    }
    if (!names.contains(expectedName)) {
      try {
        // The first sync of the outbox or of the state syncs the directory too.
        Files.createFile(directory.resolve(expectedName));
      } catch (IOException expected) {
        // A full disk must not prevent a start, and the next one tries again.
      }
    }
  }
}
