package io.balticrelay.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file whose writes {@link GroupCommitter} makes durable. */
interface Syncable {
  /** Captures the writes so far. Runs on the protocol thread. */
  Commit prepareCommit();

  /** Returns the directory that an error message names. */
  Path getDirectory();

  /** One sync of one file. */
  interface Commit {
    /** Runs on a sync thread. */
    void syncWrites() throws IOException;

    /** Runs on the protocol thread, after {@link #syncWrites}. */
    default void finishCommit(boolean isDurable) {}
  }
}
