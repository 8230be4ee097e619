package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a log keeps of each pruned message, in sorted runs: enough to check a cursor, and to
 * recognize the post if its author signs it again. A damaged row counts as absent. Thread-safe.
 *
 * <pre>
 * OFFSET  last offset, and for each offset up to it the prefix hash and the post id's low half
 * POST    a hash of the author, the post id and the content; of the author alone for a lost message
 * KEY     the hash of an own post's idempotency key
 * KEYED   the id of an own post with such a key
 * OWN     the hash of POST again, for an own post; that of a lost one also for a missing run
 * </pre>
 */
public final class Tombstones {
  public static final String SUFFIX = ".tombstones";

  private static final String FILTER_SUFFIX = ".filter";

  /** A cache keeps so many offsets at any limit, so that cursors survive {@code evict}. */
  private static final int MIN_OFFSET_COUNT = 4_096;

  private static final long OFFSET = 0;
  private static final long POST = 1;
  private static final long KEY = 2;
  private static final long KEYED = 3;
  private static final long OWN = 4;
  private static final long LOST_CONTENT_HASH = 0;
  private static final int KEY_LENGTH = 2;
  private static final int MAX_ROW_OFFSET_COUNT = 128;

  /** Bounds the heap of one pruning. */
  private static final int MAX_BUFFERED_ROW_COUNT = 65_536;

  private final StoreContext context;
  private final Path directory;
  private volatile RunList runs;

  /** The rows of a {@link TombstoneFilter}, or null if no row was ever dropped. */
  private volatile @Nullable SortedRun filter;

  private volatile boolean isCancelled;
  private volatile boolean hasDamagedRun;
  private long nextRunId;

  /** The size above which a cache drops its oldest run. The filter takes half as much again. */
  private volatile long maxBytes = Long.MAX_VALUE;

  public Tombstones(StoreContext context, Path directory) throws IOException {
    this.context = context;
    this.directory = directory;
    List<SortedRun> found = new ArrayList<>();
    List<SortedRun> filters = new ArrayList<>();
    for (String name : new TreeSet<>(Disk.listFileNames(directory))) {
      if (name.matches("[0-9a-f]{16}(\\" + SUFFIX + "|\\" + FILTER_SUFFIX + ")")) {
        Path path = directory.resolve(name);
        nextRunId = Identifiers.parseHex(name.substring(0, name.indexOf('.'))) + 1;
        (name.endsWith(SUFFIX) ? found : filters)
            .add(new SortedRun(context, path, Files.size(path)));
      }
    }
    filter = filters.isEmpty() ? null : filters.remove(filters.size() - 1);
    filters.forEach(replaced -> context.files().deleteFile(replaced.getPath()));
    runs = new RunList(found);
  }

  public void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  private long countBytes(int start) {
    return runs.runs().stream().skip(start).mapToLong(SortedRun::getFileBytes).sum();
  }

  /** Moves its posts to the filter, and keeps own rows and the offsets from {@code minOffset}. */
  private void dropOldestRun(long minOffset) throws IOException {
    SortedRun oldest = runs.runs().get(0);
    SortedRun previousFilter = filter;
    TombstoneFilter extended = new TombstoneFilter(previousFilter, maxBytes / 2);
    RowCursor posts = scanIntactRows(oldest, row -> row[0] == POST);
    for (long[] row = posts.readRow(); row != null; row = posts.readRow()) {
      extended.addHash(row[1]);
    }
    filter = writeFile(FILTER_SUFFIX, extended.scanRows());
    if (previousFilter != null) {
      context.files().deleteFile(previousFilter.getPath());
    }
    Predicate<long[]> isKept = row -> row[0] >= KEY || (row[0] == OFFSET && row[1] >= minOffset);
    if (scanIntactRows(oldest, isKept).readRow() != null) {
      writeRun(runs.runs().size(), scanIntactRows(oldest, isKept));
    }
    runs = new RunList(new ArrayList<>(runs.runs().subList(1, runs.runs().size())));
    context.files().deleteFile(oldest.getPath());
  }

  private static RowCursor scanIntactRows(SortedRun run, Predicate<long[]> isIncluded)
      throws IOException {
    RowCursor rows;
    try {
      rows = run.scanRows();
    } catch (IndexDamagedException e) {
      return () -> null;
    }
    return () -> {
      while (true) {
        try {
          long[] row = rows.readRow();
          if (row == null || isIncluded.test(row)) {
            return row;
          }
        } catch (IndexDamagedException e) {
          // The cursor continues behind the damaged page.
        }
      }
    };
  }

  public boolean hasDroppedRows() {
    return filter != null;
  }

  boolean isOwn(MemberId author) {
    return author.equals(context.self());
  }

  /** Returns false only if no row of {@code post} was dropped. Own posts keep their rows. */
  boolean mayHaveDroppedPost(MemberId author, Post post) throws IOException {
    SortedRun current = filter;
    return current != null
        && !author.equals(context.self())
        && TombstoneFilter.mayContainHash(
            current, createPostRow(author.value(), post.hashContent())[1]);
  }

  /** The last message up to a pruned offset. */
  public record Entry(int prefixHash, int shortPostId) {}

  /** Returns null if nothing is known of {@code offset}. */
  public @Nullable Entry findEntry(long offset) throws IOException {
    long[] row =
        findRow(
            run -> {
              long[] next = run.seekRow(OFFSET, offset).readRow();
              return next != null
                      && next[0] == OFFSET
                      && next[1] - offset < next.length - KEY_LENGTH
                  ? next
                  : null;
            });
    if (row == null) {
      return null;
    }
    long word = row[row.length - 1 - (int) (row[1] - offset)];
    return new Entry((int) (word >>> Integer.SIZE), (int) word);
  }

  public boolean containsPost(MemberId author, Post post) throws IOException {
    return !runs.runs().isEmpty() && containsPost(author, post.hashContent());
  }

  /** Takes a value of {@link Post#hashContent}. */
  public boolean containsPost(MemberId author, long contentHash) throws IOException {
    long[] row = createPostRow(author.value(), contentHash);
    return containsRow(row) || (author.equals(context.self()) && containsRow(OWN, row[1]));
  }

  /** Implements {@code ChannelReader.hasPrunedKeyConflict}. */
  public boolean hasKeyConflict(long keyHash, long postId) throws IOException {
    return containsRow(KEY, keyHash) && !containsRow(KEYED, postId);
  }

  private boolean containsRow(long... key) throws IOException {
    return findRow(run -> run.findRow(key)) != null;
  }

  /** Returns whether each post of {@code author} up to {@code floorOffset} has a row. */
  boolean isComplete(MemberId author, long floorOffset) throws IOException {
    long[] rowAfterMissingRun =
        findRow(
            run -> {
              long[] first = run.seekRow(OFFSET, 0).readRow();
              long previousOffset =
                  first == null || first[0] != OFFSET ? 0 : first[1] - (first.length - KEY_LENGTH);
              return previousOffset > 0 && findEntry(previousOffset) == null ? first : null;
            });
    return rowAfterMissingRun == null
        && findEntry(floorOffset) != null
        && !containsPost(author, LOST_CONTENT_HASH)
        && !hasDamagedRun
        && !hasDroppedRows();
  }

  /**
   * Returns whether a pruned own post may have no row. A backup of a running store can have a
   * pruning's floor without its run.
   */
  public boolean mayLackOwnPost(long floorOffset) throws IOException {
    return (floorOffset > 0 && findEntry(floorOffset) == null)
        || containsPost(context.self(), LOST_CONTENT_HASH)
        || hasDamagedRun;
  }

  /** Durably adds the messages from the floor of {@code records} to {@code position}. */
  public synchronized void addMessages(RecordReader records, long position) throws IOException {
    LogPrefix floor = records.getView().getFloor();
    for (int count = runs.runs().size() - 1; count > 0 && countBytes(0) > maxBytes; count--) {
      dropOldestRun(floor.lastOffset() - MIN_OFFSET_COUNT);
    }
    List<long[]> rows = new ArrayList<>();
    if (floor.lastOffset() > 0 && findEntry(floor.lastOffset()) == null) {
      rows.add(new long[] {OWN, createPostRow(context.self().value(), LOST_CONTENT_HASH)[1]});
    }
    List<Long> words = new ArrayList<>();
    long offset = floor.lastOffset();
    long word = Rows.joinWords(floor.prefixHash(), 0);

    RowCursor extents = records.getView().scanOffsets(offset);
    for (long[] row = extents.readRow();
        row != null && Rows.getPosition(row) < position;
        row = extents.readRow()) {
      Extent extent = new Extent(row);
      // Those without offsets too: a fork's pruned prefix would otherwise count as never held.
      for (long sequence = extent.getFirstSequence();
          sequence <= extent.getLastSequence();
          sequence++) {
        RecordReader.Message message = records.readMessage(extent, sequence);
        rows.add(
            createPostRow(
                extent.getAuthor(),
                message == null ? LOST_CONTENT_HASH : message.getPost().hashContent()));
        if (extent.getAuthor() == context.self().value()) {
          rows.add(new long[] {OWN, rows.get(rows.size() - 1)[1]});
          if (message != null) {
            addKeyRows(message.getPost(), rows);
          }
        }
      }
      while (offset < extent.getLastOffset()) {
        offset++;
        if (extent.isGap(offset)) {
          word += Rows.joinWords(extent.getGapSalt(), 0);
        } else {
          long sequence = extent.getSequence(offset);
          word = Rows.joinWords(extent.getPrefixHash(sequence), extent.getShortPostId(sequence));
        }
        words.add(word);
        if (words.size() == MAX_ROW_OFFSET_COUNT) {
          moveOffsetRow(words, offset, rows);
        }
      }
      if (rows.size() >= MAX_BUFFERED_ROW_COUNT) {
        moveRowsToRun(rows);
      }
    }
    moveOffsetRow(words, offset, rows);
    moveRowsToRun(rows);
  }

  /** Aborts the write in progress, waits for it, and prevents further writes. */
  public void cancelWrites() {
    isCancelled = true;
    synchronized (this) {
      context.files().evictFiles(directory);
    }
  }

  private static long[] createPostRow(long author, long contentHash) {
    return new long[] {POST, Identifiers.mixBits(author) ^ contentHash};
  }

  /** Release 0.1.0 used the key's hash as the id, and wrote no header. */
  private static void addKeyRows(Post post, List<long[]> rows) {
    long keyHash = post.header() == null ? post.id() : HeaderExtension.getKeyHash(post.header());
    if (keyHash != 0) {
      rows.add(new long[] {KEY, keyHash});
      rows.add(new long[] {KEYED, post.id()});
    }
  }

  private static void moveOffsetRow(List<Long> words, long lastOffset, List<long[]> rows) {
    if (!words.isEmpty()) {
      long[] row = new long[KEY_LENGTH + words.size()];
      row[0] = OFFSET;
      row[1] = lastOffset;
      for (int index = 0; index < words.size(); index++) {
        row[KEY_LENGTH + index] = words.get(index);
      }
      rows.add(row);
      words.clear();
    }
  }

  private void moveRowsToRun(List<long[]> rows) throws IOException {
    if (rows.isEmpty()) {
      return;
    }
    rows.sort(RowCursor::compareRows);
    try {
      int start = runs.findMergeStart(rows.size(), 1);
      while (start < runs.runs().size() && countBytes(start) > maxBytes / 4) {
        start++; // Otherwise a cache would drop its newest rows with its oldest.
      }
      writeRun(start, RowCursor.iterateRows(rows));
    } catch (IOException e) {
      // A merge needs more space, and intact runs.
      writeRun(runs.runs().size(), RowCursor.iterateRows(rows));
    }
    rows.clear();
  }

  /** Replaces the runs from {@code start} with one that also has {@code rows}. */
  private void writeRun(int start, RowCursor rows) throws IOException {
    RunList base = runs;
    SortedRun run = writeFile(SUFFIX, base.mergeRows(start, List.of(rows), KEY_LENGTH));
    runs = base.replaceSuffix(start, run);
    base.runs()
        .subList(start, base.runs().size())
        .forEach(replaced -> context.files().deleteFile(replaced.getPath()));
  }

  private SortedRun writeFile(String suffix, RowCursor rows) throws IOException {
    requireNotCancelled();
    SortedRun run =
        SortedRun.writeRun(
            context,
            directory.resolve(Identifiers.formatHex(nextRunId) + suffix),
            () -> {
              requireNotCancelled();
              return rows.readRow();
            });
    nextRunId++;
    return run;
  }

  private void requireNotCancelled() throws IOException {
    if (isCancelled) {
      throw new IOException("the log is closed");
    }
  }

  /** Searches the newest run first, and starts again if a merge has deleted a file meanwhile. */
  private long @Nullable [] findRow(RunSearch search) throws IOException {
    RunList searched = runs;
    for (int index = searched.runs().size() - 1; index >= 0; index--) {
      try {
        long[] row = search.findRow(searched.runs().get(index));
        if (row != null) {
          return row;
        }
      } catch (IndexDamagedException e) {
        if (!searched.equals(runs)) {
          return findRow(search);
        }
        hasDamagedRun = true;
        context.reportFailure("read the tombstones of pruned messages", directory, e);
      }
    }
    return null;
  }

  private interface RunSearch {
    long @Nullable [] findRow(SortedRun run) throws IOException;
  }
}
