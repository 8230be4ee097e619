package io.balticrelay.store;

/** Receives the progress of a migration from store format 2, on the thread that opens the store. */
public interface MigrationListener {
  /** Takes the size of the indexed records, and of all records. The last call has equal values. */
  void onProgress(long doneBytes, long totalBytes);
}
