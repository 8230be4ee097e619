package io.balticrelay.store.index;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Writes a log's checkpoints, and deletes the files that they make obsolete. Thread-safe. */
public final class CheckpointWriter {
  /** Merges about four runs of equal size. */
  private static final double MESSAGE_SIZE_RATIO = 2.5;

  /** A start reads all feed runs, so they are merged as soon as they double the rows. */
  private static final double FEED_SIZE_RATIO = 1;

  private final StoreContext context;
  private final SegmentDirectory directory;
  private final FloorFiles floors;
  private volatile boolean isCancelled;

  public CheckpointWriter(StoreContext context, SegmentDirectory directory, FloorFiles floors) {
    this.floors = floors;
    this.context = context;
    this.directory = directory;
  }

  /** What a new checkpoint adds to the checkpoint {@code base}. */
  public record Changes(
      Checkpoint base,
      LogPrefix floor,
      LogPrefix end,
      List<Memtable> memtables,
      List<long[]> feedRows) {}

  /** Writes the runs, and then the file that names them. The records must be durable. */
  public synchronized Checkpoint writeCheckpoint(Changes changes) throws IOException {
    requireNotCancelled();
    Checkpoint base = changes.base;
    boolean hasPruned = changes.floor.position() > base.floor().position();
    if (hasPruned) {
      // These copies are redundant, and their space lets pruning finish on a full disk.
      directory.deleteIndexFilesBefore(changes.floor.position(), context.files());
    }
    try {
      return writeFiles(changes, RunMode.MERGE);
    } catch (IOException e) {
      if (isCancelled || !Disk.isDiskFull(directory.getPath(), e) || !hasPruned) {
        throw e;
      }
      context.reserve().releaseAfter(e);
      return writeFiles(changes, RunMode.APPEND);
    }
  }

  /**
   * Returns a checkpoint whose new runs are in memory, where they take a fraction of the memtables'
   * heap. The next {@link #writeCheckpoint} merges them into its runs.
   */
  public synchronized Checkpoint encodeCheckpoint(Changes changes) throws IOException {
    return addRuns(changes, RunMode.MEMORY);
  }

  private Checkpoint writeFiles(Changes changes, RunMode mode) throws IOException {
    Checkpoint base = changes.base;
    try {
      Checkpoint checkpoint = addRuns(changes, mode);
      if (changes.floor.position() > base.floor().position()
          || floors.isStale(changes.floor.position())) {
        floors.writeCopies(changes.floor, checkpoint.feedRuns());
      }
      syncIndexFiles(base.end().position(), changes.end.position());
      checkpoint.writeFile(context, directory.getPath().resolve(Checkpoint.FILE_NAME));
      return checkpoint;
    } catch (IOException e) {
      deleteUnusedFiles(base);
      throw e;
    }
  }

  /** No recovery reads the entries before a checkpoint, so none would repair a power loss there. */
  private void syncIndexFiles(long startPosition, long endPosition) {
    for (long start = directory.findStartPosition(startPosition);
        start < endPosition;
        start = directory.findEndPosition(start)) {
      directory.syncIndexFile(context, start);
    }
  }

  /**
   * Deletes the runs that neither {@code current} nor the checkpoint file names, and pruned
   * segments.
   */
  public synchronized void deleteUnusedFiles(Checkpoint current) {
    try {
      requireNotCancelled();
      Set<Path> usedPaths = new HashSet<>();
      current.listRuns().forEach(run -> usedPaths.add(run.getPath()));
      directory.deleteSegmentsBefore(current.floor().position(), context.files());

      Checkpoint written =
          Checkpoint.readFile(context, directory.getPath().resolve(Checkpoint.FILE_NAME));
      if (written != null) {
        written.listRuns().forEach(run -> usedPaths.add(run.getPath()));
      }
      deleteRuns(context, directory.getPath(), floors, usedPaths);
    } catch (IOException expected) {
      // The next checkpoint retries.
    }
  }

  /** Deletes the runs in {@code directory} other than {@code usedPaths}. */
  public static void deleteRuns(
      StoreContext context, Path directory, FloorFiles floors, Set<Path> usedPaths)
      throws IOException {
    for (String name : floors.mayNeedRuns() ? List.<String>of() : Disk.listFileNames(directory)) {
      if (name.contains(RunList.SUFFIX) && !usedPaths.contains(directory.resolve(name))) {
        context.files().deleteFile(directory.resolve(name));
      }
    }
  }

  /** Aborts the write in progress, waits for it, and prevents further writes. */
  public void cancelWrites() {
    isCancelled = true;
    synchronized (this) {
      context.files().evictFiles(directory.getPath());
    }
  }

  private Checkpoint addRuns(Changes changes, RunMode mode) throws IOException {
    RunList runs = changes.base.feedRuns();
    int start = findMergeStart(runs, changes.feedRows.size(), FEED_SIZE_RATIO, mode);
    RowCursor rows =
        runs.mergeRows(
            start, List.of(RowCursor.iterateRows(changes.feedRows)), FeedTable.KEY_LENGTH);
    return addMessageRun(
        changes, runs.replaceSuffix(start, writeRun(rows, row -> row, mode)), mode);
  }

  private static int findMergeStart(RunList runs, long newRowCount, double sizeRatio, RunMode mode)
      throws IOException {
    return switch (mode) {
      case MERGE -> Math.min(runs.countWrittenRuns(), runs.findMergeStart(newRowCount, sizeRatio));
      case APPEND -> runs.countWrittenRuns();
      case MEMORY -> Math.max(runs.countWrittenRuns(), runs.findMergeStart(newRowCount, sizeRatio));
    };
  }

  private Checkpoint addMessageRun(Changes changes, RunList feedRuns, RunMode mode)
      throws IOException {
    long floorPosition = changes.floor.position();
    List<SortedRun> keptRuns = new ArrayList<>(changes.base.messageRuns().runs());
    List<LogPrefix> runEnds = new ArrayList<>(changes.base.runEnds());
    while (!runEnds.isEmpty() && runEnds.get(0).position() <= floorPosition) {
      runEnds.remove(0);
      keptRuns.remove(0);
    }
    List<RowCursor> newRows = new ArrayList<>();
    long newRowCount = 0;
    for (Memtable memtable : changes.memtables) {
      newRows.addAll(memtable.scanRows());
      newRowCount += memtable.getRowCount();
    }
    RunList runs = new RunList(keptRuns);
    int start = findMergeStart(runs, newRowCount, MESSAGE_SIZE_RATIO, mode);
    SortedRun merged =
        writeRun(
            runs.mergeRows(start, newRows, Integer.MAX_VALUE),
            row -> Rows.getPosition(row) < floorPosition ? null : row,
            mode);
    runEnds.subList(start, runEnds.size()).clear();
    runEnds.add(changes.end);
    return new Checkpoint(
        changes.floor, changes.end, feedRuns, runs.replaceSuffix(start, merged), runEnds);
  }

  /**
   * The name is random, so that a checkpoint from a backup cannot name a run of another history.
   */
  private SortedRun writeRun(RowCursor rows, RowMapper mapper, RunMode mode) throws IOException {
    Path path = RunList.getRunPath(directory.getPath(), ThreadLocalRandom.current().nextLong());
    RowCursor mappedRows =
        () -> {
          requireNotCancelled();
          for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
            long[] mapped = mapper.mapRow(row);
            if (mapped != null) {
              return mapped;
            }
          }
          return null;
        };
    return (mode == RunMode.MEMORY
            ? SortedRun.encodeRun(context, path, mappedRows)
            : SortedRun.writeRun(context, path, mappedRows))
        .asDerived();
  }

  private void requireNotCancelled() throws IOException {
    if (isCancelled) {
      throw new InterruptedIOException("the log is closed");
    }
  }

  private enum RunMode {
    /** Merges files of similar size, which needs the space of a second copy of them. */
    MERGE,

    /** Adds a file, and rewrites none. */
    APPEND,

    /** Writes no file, and merges only runs that are in memory. */
    MEMORY
  }

  private interface RowMapper {
    /** Returns the row to write, or null for none. */
    long @Nullable [] mapRow(long[] row);
  }
}
