package io.balticrelay.store.row;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over rows in ascending order. A row is a tuple of unsigned 64-bit words. */
public interface RowCursor {
  /** Returns the next row, which the caller must not modify, or null after the last. */
  long @Nullable [] readRow() throws IOException;

  /** Orders rows lexicographically; a row follows its prefixes. */
  static int compareRows(long[] left, long[] right) {
    return compareKeys(left, right, Integer.MAX_VALUE);
  }

  /** Compares the first {@code keyLength} words. */
  static int compareKeys(long[] left, long[] right, int keyLength) {
    int length = Math.min(keyLength, Math.min(left.length, right.length));
    for (int index = 0; index < length; index++) {
      if (left[index] != right[index]) {
        return left[index] + Long.MIN_VALUE < right[index] + Long.MIN_VALUE ? -1 : 1;
      }
    }
    return length == keyLength ? 0 : left.length - right.length;
  }

  static RowCursor iterateRows(Iterable<long[]> sortedRows) {
    Iterator<long[]> rows = sortedRows.iterator();
    return () -> rows.hasNext() ? rows.next() : null;
  }

  /**
   * Merges {@code cursors}. Of rows with equal first {@code keyLength} words, the last one wins.
   */
  static RowCursor mergeCursors(List<RowCursor> cursors, int keyLength) throws IOException {
    if (cursors.size() <= 1) {
      return cursors.isEmpty() ? () -> null : cursors.get(0);
    }
    // Earlier cursors have more rows, so they get the shorter paths.
    int split = Math.max(1, cursors.size() / 3);
    RowCursor older = mergeCursors(cursors.subList(0, split), keyLength);
    RowCursor newer = mergeCursors(cursors.subList(split, cursors.size()), keyLength);
    return new RowCursor() {
      private long @Nullable [] olderRow = older.readRow();
      private long @Nullable [] newerRow = newer.readRow();

      @Override
      public long @Nullable [] readRow() throws IOException {
        int order =
            olderRow == null
                ? 1
                : newerRow == null ? -1 : compareKeys(olderRow, newerRow, keyLength);
        long[] row = order < 0 ? olderRow : newerRow;
        olderRow = order <= 0 ? older.readRow() : olderRow;
        newerRow = order >= 0 ? newer.readRow() : newerRow;
        return row;
      }
    };
  }
}
