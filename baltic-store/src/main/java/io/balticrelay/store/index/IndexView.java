package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.NewestRows;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.RowSource;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.row.Rows.OrderRow;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches a channel's message index: a checkpoint's runs and then the memtables, each of which
 * covers the records after the previous one. Thread-safe. The last memtable keeps growing.
 */
public final class IndexView {
  private final LogPrefix floor;
  private final List<LogPrefix> runEnds;
  private final List<RowSource> sources;

  IndexView(Checkpoint checkpoint, List<Memtable> memtables, LogPrefix floor) {
    this.floor = floor;
    runEnds = checkpoint.runEnds();
    sources = new ArrayList<>(checkpoint.messageRuns().runs());
    sources.addAll(memtables);
  }

  /** Returns the totals of the pruned records. */
  public LogPrefix getFloor() {
    return floor;
  }

  /**
   * Returns the OFFSET rows in log order, from the first whose last offset is {@code offset} or
   * more.
   */
  public RowCursor scanOffsets(long offset) {
    return new RowCursor() {
      private int nextSource = findFirstSource(offset);
      private RowCursor rows = () -> null;

      @Override
      public long @Nullable [] readRow() throws IOException {
        long[] row = rows.readRow();
        while ((row == null || row[0] != Rows.OFFSET) && nextSource < sources.size()) {
          rows =
              sources
                  .get(nextSource++)
                  .seekRow(
                      Rows.OFFSET, offset, offset == floor.lastOffset() ? floor.position() : 0);
          row = rows.readRow();
        }
        return row == null || row[0] != Rows.OFFSET ? null : row;
      }
    };
  }

  /** Returns the extent with {@code offset}, which must be assigned and not pruned. */
  public Extent getExtentAt(long offset) throws IOException {
    long[] row = scanOffsets(offset).readRow();
    if (row == null) {
      throw new IndexDamagedException("the index lacks offset " + offset);
    }
    return new Extent(row);
  }

  /** Returns the prefix hash of an assigned offset, from the last pruned one. */
  public int getPrefixHash(long offset) throws IOException {
    if (offset == floor.lastOffset()) {
      return floor.prefixHash();
    }
    Extent extent = getExtentAt(offset);
    return extent.isGap(offset)
        ? getPrefixHash(offset - 1) + extent.getGapSalt()
        : extent.getPrefixHash(extent.getSequence(offset));
  }

  /** Returns the last offset, up to {@code maxOffset}, whose record is before {@code position}. */
  public long findOffsetBefore(long position, long maxOffset) throws IOException {
    long low = floor.lastOffset();
    long high = maxOffset;
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getExtentAt(middle).getPosition() < position) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the extent of a message that the feed holds. */
  public Extent getExtent(long author, int branch, long sequence) throws IOException {
    return new FeedCursor(author).getExtent(branch, sequence);
  }

  /** Returns the first extent of a branch that passes {@code test}, as all later ones must. */
  public @Nullable Extent findFirstExtent(
      long author, int branch, long minOffset, Predicate<Extent> test) throws IOException {
    for (RowSource source : sources.subList(findFirstSource(minOffset), sources.size())) {
      // An exponential and then a binary search. The extents that end before low fail the test.
      Extent result = null;
      long low = 0;
      long high = Long.MAX_VALUE;
      for (long step = 0; low < high; step = 2 * step + 1) {
        long sequence = low + (high == Long.MAX_VALUE ? step : (high - low) / 2);
        Extent extent =
            toExtent(source.seekRow(Rows.FEED, author, branch, sequence).readRow(), author, branch);
        if (extent == null || (extent.getPosition() >= floor.position() && test.test(extent))) {
          result = extent == null ? result : extent;
          high = sequence;
        } else {
          low = Math.max(sequence, extent.getLastSequence()) + 1;
        }
      }
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  /**
   * Returns the first sequence number of a branch in the inclusive range with {@code tag}, or 0.
   */
  public long findTag(long author, int branch, long minSequence, long maxSequence, int tag)
      throws IOException {
    FeedCursor cursor = new FeedCursor(author);
    for (long sequence = minSequence; sequence <= maxSequence; sequence++) {
      if (cursor.getExtent(branch, sequence).getTag(sequence) == tag) {
        return sequence;
      }
    }
    return 0;
  }

  /**
   * Returns the held messages of {@code author} whose post ids are in an unsigned, inclusive range.
   */
  public List<PostRow> findPosts(long author, long minPostId, long maxPostId) throws IOException {
    List<PostRow> posts = new ArrayList<>(1);
    long[] maxKey = {Rows.POST, author, maxPostId};
    for (RowSource source : sources) {
      RowCursor rows = source.seekRow(Rows.POST, author, minPostId);
      for (long[] row = rows.readRow();
          row != null && RowCursor.compareKeys(row, maxKey, maxKey.length) <= 0;
          row = rows.readRow()) {
        if (Rows.getPosition(row) >= floor.position()) {
          posts.add(PostRow.fromRow(row));
        }
      }
    }
    return posts;
  }

  /** Returns the newest REPAIR row of a message, or null. */
  long @Nullable [] findRepair(Extent extent, long sequence) throws IOException {
    long[] key = {Rows.REPAIR, extent.getAuthor(), extent.getBranch(), sequence};
    for (int index = sources.size() - 1;
        index >= findFirstSource(extent.getLastOffset());
        index--) {
      long[] row = sources.get(index).findRow(key);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /**
   * Returns the last {@code maxCount} messages in conversation order that precede {@code before},
   * newest first, among the held records before {@code endPosition}.
   */
  public List<OrderRow> findNewest(
      @Nullable ConversationPosition before, int maxCount, long endPosition) throws IOException {
    NewestRows newest = new NewestRows(before, maxCount, floor.position(), endPosition);
    for (int index = sources.size() - 1; index >= 0; index--) {
      if (sources.get(index) instanceof Memtable memtable) {
        memtable.findNewest(newest);
      } else if (runEnds.get(index).newestClock() >= newest.getMinClock()) {
        RowCursor rows = sources.get(index).seekRow(newest.getStartKey());
        long[] row = rows.readRow();
        while (row != null && newest.addRow(row)) {
          row = rows.readRow();
        }
      }
    }
    return newest.getRows();
  }

  private int findFirstSource(long offset) {
    int index = 0;
    while (index < runEnds.size() && runEnds.get(index).lastOffset() < offset) {
      index++;
    }
    return index;
  }

  private static @Nullable Extent toExtent(long @Nullable [] row, long author, int branch) {
    return row != null && row[0] == Rows.FEED && row[1] == author && row[2] == branch
        ? new Extent(row)
        : null;
  }

  /** Finds the extents of one feed. Ascending sequence numbers need no further search. */
  public final class FeedCursor {
    private final long author;
    private RowCursor rows = () -> null;
    private @Nullable Extent current;

    public FeedCursor(long author) {
      this.author = author;
    }

    /** Returns the extent of a message that the feed holds. */
    public Extent getExtent(int branch, long sequence) throws IOException {
      Extent extent = current;
      if (extent != null && !extent.hasMessage(branch, sequence)) {
        extent = toExtent(rows.readRow(), author, branch);
      }
      for (int index = sources.size() - 1;
          extent == null || !extent.hasMessage(branch, sequence);
          index--) {
        if (index < 0) {
          throw new IndexDamagedException(
              "the index lacks message " + sequence + " of " + new MemberId(author));
        }
        rows = sources.get(index).seekRow(Rows.FEED, author, branch, sequence);
        extent = toExtent(rows.readRow(), author, branch);
      }
      current = extent;
      return extent;
    }
  }
}
