package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.index.IndexDamagedException;
import io.balticrelay.store.index.RunList;
import io.balticrelay.store.index.SortedRun;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The holders of saved posts. Recent ones are in memory and in the outbox's file, and older ones in
 * sorted runs. A row is the channel, the post id, a position after the post in its log, and the
 * holders. Merges drop the rows of pruned posts. The protocol thread owns it.
 */
public final class HolderTable {
  static final String DIRECTORY_NAME = "holders";

  /** The position of a post whose log was not open. */
  public static final long UNKNOWN_POSITION = Long.MAX_VALUE;

  private static final int KEY_LENGTH = 2;
  private static final int POSITION = 2;
  private static final int FIRST_HOLDER = 3;

  /** Exceeds a row's heap, and so also bounds the number of updates that a start replays. */
  private static final int ROW_WEIGHT = 600;

  private final StoreContext context;
  private final Path directory;
  private final LogPositions positions;
  private final NavigableSet<long[]> recentRows =
      new TreeSet<>((left, right) -> RowCursor.compareKeys(left, right, KEY_LENGTH));
  private RunList runs;
  private long nextRunId;
  private long recentBytes;
  private long addedCount;
  private boolean isFlushRunning;
  private volatile boolean isClosed;

  HolderTable(StoreContext context, LogPositions positions) throws IOException {
    this.context = context;
    this.positions = positions;
    directory = context.getDirectory().resolve(DIRECTORY_NAME);
    List<SortedRun> found = new ArrayList<>();
    for (String name : new TreeSet<>(Disk.listFileNames(directory))) {
      Path path = directory.resolve(name);
      if (name.matches("[0-9a-f]{16}\\" + RunList.SUFFIX)) {
        nextRunId = RunList.getRunId(path) + 1;
        SortedRun run = new SortedRun(context, path, Files.size(path));
        try {
          run.scanRows();
        } catch (IOException e) {
          context.reportFailure("read the holders of saved posts", directory, e);
          if (e instanceof IndexDamagedException) {
            continue;
          }
        }
        found.add(run);
      }
    }
    runs = new RunList(found);
  }

  void addHolders(ChannelId channel, long postId, List<MemberId> holders) {
    long[] row = Arrays.copyOf(new long[] {channel.value(), postId}, FIRST_HOLDER + holders.size());
    for (int index = 0; index < holders.size(); index++) {
      row[FIRST_HOLDER + index] = holders.get(index).value();
    }
    removeRecentRow(findRecentRow(row));
    recentRows.add(row);
    recentBytes += countBytes(row);
    addedCount++;
  }

  /** Returns an empty list if the post is unknown, or if its row is damaged. */
  List<MemberId> getHolders(ChannelId channel, long postId) {
    long[] key = {channel.value(), postId};
    long[] row = findRecentRow(key);
    for (int index = runs.runs().size() - 1; row == null && index >= 0; index--) {
      try {
        row = runs.runs().get(index).findRow(key);
      } catch (IndexDamagedException e) {
        context.reportFailure("read the holders of saved posts", directory, e);
      } catch (IOException e) {
        throw context.reportFailure("read the holders of saved posts", directory, e);
      }
    }
    return row == null ? List.of() : toHolders(row);
  }

  /** Returns at least the size of the updates that describe the rows in memory. */
  long getRecentBytes() {
    return recentBytes;
  }

  void emitRecentRows(HolderConsumer consumer) {
    for (long[] row : recentRows) {
      consumer.accept(new ChannelId(row[0]), row[1], toHolders(row));
    }
  }

  /** Moves the recent rows to a run if they far exceed their limit, as in an outbox of format 2. */
  void flushDuringReplay() throws IOException {
    if (addedCount * ROW_WEIGHT >= context.limits().getTotalMemtableBytes()) {
      List<long[]> rows = freezeRows();
      try {
        installRuns(writeRun(runs, rows, nextRunId++), rows);
      } catch (IOException e) {
        if (context.limits().exceedsHeapShare((long) rows.size() * ROW_WEIGHT)) {
          throw new IOException(
              Disk.createFailure("write the holders of saved posts", context.getDirectory(), e)
                  .getMessage(),
              e);
        }
      }
    }
  }

  /**
   * Moves the recent rows to a run in the background if they are many, and then runs {@code
   * listener}.
   */
  void flushIfFull(Runnable listener) {
    if (isFlushRunning || addedCount * ROW_WEIGHT < context.limits().memtableBytes()) {
      return;
    }
    isFlushRunning = true;
    List<long[]> rows = freezeRows();
    RunList base = runs;
    long runId = nextRunId++;
    context
        .committer()
        .runInBackground(
            () -> {
              try {
                RunList written = writeRun(base, rows, runId);
                return () -> {
                  isFlushRunning = false;
                  installRuns(written, rows);
                  listener.run();
                };
              } catch (IOException e) {
                return () -> {
                  isFlushRunning = false;
                  context.reportFailure(
                      "write the holders of saved posts", context.getDirectory(), e);
                };
              }
            });
  }

  /** Aborts the write in progress, and waits for it. */
  void cancelWrites() {
    isClosed = true;
    synchronized (this) {
      context.files().evictFiles(directory);
    }
  }

  private long @Nullable [] findRecentRow(long[] key) {
    long[] row = recentRows.ceiling(key);
    return row != null && RowCursor.compareKeys(row, key, KEY_LENGTH) == 0 ? row : null;
  }

  private void removeRecentRow(long @Nullable [] row) {
    if (row != null) {
      recentRows.remove(row);
      recentBytes -= countBytes(row);
    }
  }

  private List<long[]> freezeRows() {
    addedCount = 0;
    for (long[] row : recentRows) {
      row[POSITION] = positions.getEndPosition(new ChannelId(row[0]));
    }
    return new ArrayList<>(recentRows);
  }

  private synchronized RunList writeRun(RunList base, List<long[]> newRows, long runId)
      throws IOException {
    requireOpenTable();
    context.lock().requireIntactStore();
    Files.createDirectories(directory);
    context.disk().syncDirectory(context.getDirectory());
    try {
      return mergeRuns(base, base.findMergeStart(newRows.size(), 1), newRows, runId);
    } catch (IOException e) {
      // A merge needs more space, and readable runs.
      return mergeRuns(base, base.runs().size(), newRows, runId);
    }
  }

  /** Replaces the runs from {@code start} with one that also has {@code newRows}. */
  private RunList mergeRuns(RunList base, int start, List<long[]> newRows, long runId)
      throws IOException {
    List<RowCursor> cursors = new ArrayList<>();
    for (SortedRun run : base.runs().subList(start, base.runs().size())) {
      cursors.add(skipDamagedPages(run.scanRows()));
    }
    cursors.add(RowCursor.iterateRows(newRows));
    RowCursor rows = RowCursor.mergeCursors(cursors, KEY_LENGTH);
    RowCursor unprunedRows =
        () -> {
          requireOpenTable();
          long[] row = rows.readRow();
          while (row != null
              && row[POSITION] > 0
              && row[POSITION] <= positions.getFloorPosition(new ChannelId(row[0]))) {
            row = rows.readRow();
          }
          return row;
        };
    return base.replaceSuffix(
        start, SortedRun.writeRun(context, RunList.getRunPath(directory, runId), unprunedRows));
  }

  private void installRuns(RunList written, List<long[]> rows) {
    for (SortedRun run : runs.runs().subList(written.runs().size() - 1, runs.runs().size())) {
      context.files().deleteFile(run.getPath());
    }
    runs = written;
    for (long[] row : rows) {
      if (Arrays.equals(findRecentRow(row), row)) {
        removeRecentRow(row);
      }
    }
  }

  private void requireOpenTable() throws IOException {
    if (isClosed) {
      throw new IOException("the store is closed");
    }
  }

  private static RowCursor skipDamagedPages(RowCursor rows) {
    return () -> {
      while (true) {
        try {
          return rows.readRow();
        } catch (IndexDamagedException expected) {
          // A retry of such a post finds it in the log, and collects its holders again.
        }
      }
    };
  }

  private static long countBytes(long[] row) {
    return (row.length + 1L) * Long.BYTES;
  }

  private static List<MemberId> toHolders(long[] row) {
    List<MemberId> holders = new ArrayList<>();
    for (int index = FIRST_HOLDER; index < row.length; index++) {
      holders.add(new MemberId(row[index]));
    }
    return holders;
  }

  /** The positions of the store's open logs. */
  public interface LogPositions {
    /** Returns {@link #UNKNOWN_POSITION} for a log that is not open. */
    long getEndPosition(ChannelId channel);

    /** Returns 0 for a log that is not open. Thread-safe. */
    long getFloorPosition(ChannelId channel);
  }

  /** Receives the holders of a post. */
  interface HolderConsumer {
    void accept(ChannelId channel, long postId, List<MemberId> holders);
  }
}
