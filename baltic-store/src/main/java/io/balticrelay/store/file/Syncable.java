package io.balticrelay.store.file;

import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A file whose writes {@link GroupCommitter} makes durable. */
public interface Syncable {
  /** Captures the writes so far. Runs on the protocol thread. */
  Commit prepareCommit();

  /** Returns the directory that an error message names. */
  Path getDirectory();

  /** Returns the channel that a failure affects, or null if it affects all. */
  @Nullable ChannelId getChannel();

  /** One sync of one file. */
  interface Commit {
    /**
     * Offers the writes to a write-ahead log, before {@link #syncWrites}. Runs on a sync thread.
     *
     * @return whether the sync of {@code batch} makes that of the file unnecessary
     */
    default boolean addWrites(WriteAheadLog.Batch batch) {
      return false;
    }

    /** Runs on a sync thread. */
    void syncWrites() throws IOException;

    /** Runs on the protocol thread, after {@link #syncWrites}. */
    default void finishCommit(boolean isDurable) {}
  }
}
