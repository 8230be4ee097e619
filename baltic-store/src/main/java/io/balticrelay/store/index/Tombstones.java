package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.RecordHeader;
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
 * TAG     the tag of an own post, and its sequence number
 * KEY     the hash of an own post's idempotency key
 * KEYED   the id of an own post; earlier builds wrote it only for a post with such a key
 * OWN     the hash of POST again, for an own post; that of a lost one also for a missing run
 * LENGTH  the highest own sequence number that may have no row, subtracted from Long.MAX_VALUE
 * DAMAGED the post id's low half and the prefix hash's term of a message that was unreadable
 * </pre>
 *
 * <p>A cache drops old OFFSET and POST rows. It moves the others to permanent runs, outside its
 * limit, since no bounded record recognizes the retry of every own post.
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
  private static final long LENGTH = 5;
  private static final long DAMAGED = 6;
  private static final long LOST_CONTENT_HASH = 0;
  private static final int KEY_LENGTH = 2;
  private static final int MAX_ROW_OFFSET_COUNT = 128;
  private static final long TAG = 7;

  /** Bounds the heap of one pruning. */
  private static final int MAX_BUFFERED_ROW_COUNT = 65_536;

  private final StoreContext context;
  private final Path directory;
  private volatile Runs runs;

  /** The rows of a {@link TombstoneFilter}, or null if no row was ever dropped. */
  private volatile @Nullable SortedRun filter;

  private volatile boolean isCancelled;
  private volatile boolean hasDamagedRun;
  private long nextRunId;

  /** The size above which a cache drops its oldest run. The filter takes half as much again. */
  private volatile long maxBytes = Long.MAX_VALUE;

  /** The permanent runs have only rows from {@link #KEY} on. */
  private record Runs(RunList recent, RunList permanent) {
    List<SortedRun> listOldestFirst() {
      List<SortedRun> all = new ArrayList<>(permanent.runs());
      all.addAll(recent.runs());
      return all;
    }
  }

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
    List<SortedRun> permanent = new ArrayList<>();
    for (SortedRun run : found) {
      if (filter != null && isPermanent(run)) {
        permanent.add(run);
      }
    }
    found.removeAll(permanent);
    runs = new Runs(new RunList(found), new RunList(permanent));
  }

  /** An unreadable run counts as recent, and its drop keeps the same rows. */
  private static boolean isPermanent(SortedRun run) {
    try {
      long[] first = run.scanRows().readRow();
      return first != null && first[0] >= KEY;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns the bytes that a cache's limit does not cover: the permanent runs, and the part of the
   * filter that only an earlier, higher limit had space for.
   */
  public long countExemptBytes() {
    SortedRun current = filter;
    long filterBytes = current == null ? 0 : current.getFileBytes();
    return countBytes(runs.permanent(), 0)
        + (filterBytes > maxBytes ? filterBytes - maxBytes / 2 : 0);
  }

  public void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  private static long countBytes(RunList list, int start) {
    return list.runs().stream().skip(start).mapToLong(SortedRun::getFileBytes).sum();
  }

  /**
   * Moves its posts to the filter. It keeps the offsets from {@code minOffset}, and {@code
   * floorOffset}, which stays the log's floor if the pruning fails.
   */
  private void dropOldestRun(long floorOffset, long minOffset) throws IOException {
    SortedRun oldest = runs.recent().runs().get(0);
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
    keepPermanentRows(oldest);
    Predicate<long[]> isKept =
        row -> row[0] == OFFSET && (row[1] >= minOffset || hasOffset(row, floorOffset));
    if (scanIntactRows(oldest, isKept).readRow() != null) {
      writeRun(false, runs.recent().runs().size(), scanIntactRows(oldest, isKept));
    }
    List<SortedRun> remaining = new ArrayList<>(runs.recent().runs());
    remaining.remove(0);
    runs = new Runs(new RunList(remaining), runs.permanent());
    context.files().deleteFile(oldest.getPath());
  }

  private void keepPermanentRows(SortedRun run) throws IOException {
    Predicate<long[]> isPermanent = row -> row[0] >= KEY;
    long rowCount = 0;
    for (RowCursor rows = scanIntactRows(run, isPermanent); rows.readRow() != null; ) {
      rowCount++;
    }
    if (rowCount == 0) {
      return;
    }
    try {
      writeRun(
          true, runs.permanent().findMergeStart(rowCount, 1), scanIntactRows(run, isPermanent));
    } catch (IOException e) {
      // A merge needs more space, and intact runs.
      writeRun(true, runs.permanent().runs().size(), scanIntactRows(run, isPermanent));
    }
  }

  private static boolean hasOffset(long[] row, long offset) {
    return row[0] == OFFSET && offset <= row[1] && row[1] - offset < row.length - KEY_LENGTH;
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
              return next != null && hasOffset(next, offset) ? next : null;
            });
    if (row == null) {
      return null;
    }
    long word = row[row.length - 1 - (int) (row[1] - offset)];
    return new Entry((int) (word >>> Integer.SIZE), (int) word);
  }

  public boolean containsPost(MemberId author, Post post) throws IOException {
    return !runs.recent().runs().isEmpty()
        && (containsPost(author, post.hashContent())
            || containsRow(
                DAMAGED, Rows.joinWords(RecordHeader.hashMessage(author, post), (int) post.id())));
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

  public boolean containsOwnId(long postId) throws IOException {
    return containsRow(KEYED, postId);
  }

  /** Returns the sequence number of the own post with {@code tag}, or 0. */
  public long findOwnSequence(int tag) throws IOException {
    long[] row = findRow(run -> run.findRow(new long[] {TAG, Integer.toUnsignedLong(tag)}));
    return row == null ? 0 : row[KEY_LENGTH];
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

  /**
   * Returns the highest sequence number of a pruned own post that may have no row, or 0. Later
   * prunings do not change it, so a draft that is signed again gets the same header.
   *
   * @param prunedLength {@link Feed#getPrunedLength} of the own feed
   */
  long findLostOwnLength(long floorOffset, long prunedLength) throws IOException {
    if (!mayLackOwnPost(floorOffset)) {
      return 0;
    }
    long[] maxLength = {-1};
    findRow(
        run -> {
          long[] row = run.seekRow(LENGTH, 0).readRow();
          if (row != null && row[0] == LENGTH) {
            maxLength[0] = Math.max(maxLength[0], Long.MAX_VALUE - row[1]);
          }
          return null;
        });
    return maxLength[0] < 0 || findEntry(floorOffset) == null || hasDamagedRun
        ? prunedLength
        : maxLength[0];
  }

  private static long[] createLengthRow(long sequence) {
    return new long[] {LENGTH, Long.MAX_VALUE - sequence};
  }

  /**
   * Durably adds the messages from the floor of {@code records} to {@code position}.
   *
   * @param ownPrunedLength {@link Feed#getPrunedLength} of the own feed at that floor
   */
  public synchronized void addMessages(RecordReader records, long position, long ownPrunedLength)
      throws IOException {
    LogPrefix floor = records.getView().getFloor();
    List<long[]> rows = new ArrayList<>();
    if ((floor.lastOffset() > 0 && findEntry(floor.lastOffset()) == null)
        || containsPost(context.self(), LOST_CONTENT_HASH)) {
      rows.add(new long[] {OWN, createPostRow(context.self().value(), LOST_CONTENT_HASH)[1]});
      rows.add(createLengthRow(findLostOwnLength(floor.lastOffset(), ownPrunedLength)));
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
            rows.add(
                new long[] {TAG, Integer.toUnsignedLong(message.getPost().getTag()), sequence});
            addKeyRows(message.getPost(), rows);
          } else {
            rows.add(createLengthRow(sequence));
          }
        }
        if (message == null && extent.isDelivered()) {
          int term =
              extent.getPrefixHash(sequence)
                  - records.getView().getPrefixHash(extent.getOffset(sequence) - 1);
          rows.add(new long[] {DAMAGED, Rows.joinWords(term, extent.getShortPostId(sequence))});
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
    for (int count = runs.recent().runs().size() - 1;
        count > 0 && countBytes(runs.recent(), 0) > maxBytes;
        count--) {
      dropOldestRun(floor.lastOffset(), offset - MIN_OFFSET_COUNT);
    }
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
    }
    rows.add(new long[] {KEYED, post.id()});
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
    RunList recent = runs.recent();
    try {
      int start = recent.findMergeStart(rows.size(), 1);
      while (start < recent.runs().size() && countBytes(recent, start) > maxBytes / 4) {
        start++; // Otherwise a cache would drop its newest rows with its oldest.
      }
      writeRun(false, start, RowCursor.iterateRows(rows));
    } catch (IOException e) {
      // A merge needs more space, and intact runs.
      writeRun(false, recent.runs().size(), RowCursor.iterateRows(rows));
    }
    rows.clear();
  }

  /**
   * Replaces the permanent or recent runs from {@code start} with one that also has {@code rows}.
   */
  private void writeRun(boolean isPermanent, int start, RowCursor rows) throws IOException {
    RunList base = isPermanent ? runs.permanent() : runs.recent();
    SortedRun run = writeFile(SUFFIX, base.mergeRows(start, List.of(rows), KEY_LENGTH));
    RunList merged = base.replaceSuffix(start, run);
    runs = isPermanent ? new Runs(runs.recent(), merged) : new Runs(merged, runs.permanent());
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
    Runs searched = runs;
    List<SortedRun> searchedRuns = searched.listOldestFirst();
    for (int index = searchedRuns.size() - 1; index >= 0; index--) {
      try {
        long[] row = search.findRow(searchedRuns.get(index));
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
