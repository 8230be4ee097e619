package io.balticrelay.store.state;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.replication.WatermarkAuthors;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;

/**
 * Ties a store to one member, whose outbox, holders and own-feed values it has. The id is the name
 * of an empty file, which damage to file contents cannot change. Format 3 has only the watermarks.
 */
public final class StoreOwner {
  private static final String FILE_PREFIX = "member-";

  private StoreOwner() {}

  /** Implements {@code DiskStore.requireOwnStore}. */
  public static void requireOwner(StoreContext context, StateStore state) throws IOException {
    Path directory = context.getDirectory();
    Set<String> owners = new TreeSet<>();
    for (String name : Disk.listFileNames(directory)) {
      if (name.matches(FILE_PREFIX + "[0-9a-f]{16}")) {
        owners.add(name.substring(FILE_PREFIX.length()));
      }
    }
    boolean isRecorded = !owners.isEmpty();
    if (!isRecorded) {
      WatermarkAuthors.findAuthors(state).forEach(author -> owners.add(author.toString()));
    }
    // A store with both members' watermarks is one that an earlier release has let this one use.
    if (!owners.isEmpty()
        && (isRecorded
            ? !owners.equals(Set.of(context.self().toString()))
            : !owners.contains(context.self().toString()))) {
      throw new IOException(
          directory
              + " belongs to member "
              + String.join(" and ", owners)
              + ", but identity/ is that of member "
              + context.self()
              + "; restore the first member's identity/, or move store/ away, which abandons that member's unsaved posts");
    }
    if (!isRecorded && !context.lock().isReadOnly()) {
      try {
        // The first sync of the outbox or of the state syncs the directory too.
        Files.createFile(directory.resolve(FILE_PREFIX + context.self()));
      } catch (IOException expected) {
        // A full disk must not prevent a start, and the next one tries again.
      }
    }
  }
}
