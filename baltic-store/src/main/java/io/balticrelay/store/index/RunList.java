package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sorted runs of a log-structured merge tree, oldest first. Immutable. */
public record RunList(List<SortedRun> runs) {
  public static final RunList EMPTY = new RunList(List.of());
  public static final String SUFFIX = ".run";

  /** Bounds the time and the temporary disk space of one merge. */
  private static final long MAX_MERGED_ROW_COUNT = 8 << 20;

  public static Path getRunPath(Path directory, long runId) {
    return directory.resolve(Identifiers.formatHex(runId) + SUFFIX);
  }

  public static long getRunId(Path path) {
    return Identifiers.parseHex(path.getFileName().toString().replace(SUFFIX, ""));
  }

  /**
   * Returns the index of the first run to merge with {@code newRowCount} new rows: the oldest one
   * that all newer rows together outnumber {@code sizeRatio} times. A higher ratio rewrites each
   * row less often, and leaves more runs.
   */
  public int findMergeStart(long newRowCount, double sizeRatio) throws IOException {
    int start = runs.size();
    long newerCount = newRowCount;
    for (int index = runs.size() - 1; index >= 0; index--) {
      long rowCount = runs.get(index).readRowCount();
      if (rowCount * sizeRatio <= newerCount && rowCount + newerCount <= MAX_MERGED_ROW_COUNT) {
        start = index;
      }
      newerCount += rowCount;
    }
    return start;
  }

  /** Returns the number of runs before the first that is only in memory. */
  int countWrittenRuns() {
    int count = 0;
    while (count < runs.size() && !runs.get(count).isInMemory()) {
      count++;
    }
    return count;
  }

  /**
   * Merges the runs from {@code start} with {@code newRows}; see {@link RowCursor#mergeCursors}.
   */
  RowCursor mergeRows(int start, List<RowCursor> newRows, int keyLength) throws IOException {
    List<RowCursor> cursors = new ArrayList<>();
    for (SortedRun run : runs.subList(start, runs.size())) {
      cursors.add(run.scanRows());
    }
    cursors.addAll(newRows);
    return RowCursor.mergeCursors(cursors, keyLength);
  }

  public RunList replaceSuffix(int start, SortedRun merged) {
    List<SortedRun> result = new ArrayList<>(runs.subList(0, start));
    result.add(merged);
    return new RunList(result);
  }

  /** Returns the newest row that starts with {@code key}, or null. */
  long @Nullable [] findRow(long... key) throws IOException {
    for (int index = runs.size() - 1; index >= 0; index--) {
      long[] row = runs.get(index).findRow(key);
      if (row != null) {
        return row;
      }
    }
    return null;
  }
}
