package io.balticrelay.store.row;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A sorted set of rows. Thread-safe. */
public interface RowSource {
  /** Returns a cursor at the first row that is not less than {@code key}. */
  RowCursor seekRow(long... key) throws IOException;

  /** Returns the first row that starts with {@code key}, or null. */
  default long @Nullable [] findRow(long... key) throws IOException {
    long[] row = seekRow(key).readRow();
    return row != null && RowCursor.compareKeys(row, key, key.length) == 0 ? row : null;
  }
}
