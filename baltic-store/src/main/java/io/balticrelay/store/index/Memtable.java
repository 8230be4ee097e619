package io.balticrelay.store.index;

import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.row.NewestRows;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.RowSource;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.row.Rows.OrderRow;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index rows of the records after a checkpoint. An append only lists its extents; the first
 * search for an author's POST rows builds those. One thread adds rows, while any may read.
 */
final class Memtable implements RowSource {
  /** Exceeds an extent's heap, and so also bounds the number of records that a start replays. */
  private static final int EXTENT_WEIGHT = 600;

  private static final int MESSAGE_WEIGHT = 48;
  private static final int ROW_WEIGHT = 112;

  /** The REPAIR rows, and the POST rows that a search has needed. */
  private final NavigableSet<long[]> rows = new TreeSet<>(RowCursor::compareRows);

  private final Map<Long, FeedEntries> feeds = new HashMap<>();

  /** All extents, oldest first. */
  private final List<Entry> entries = new ArrayList<>();

  private long weight;
  private long rowCount;

  /** Returns an upper bound on the heap that the rows take. */
  synchronized long getWeight() {
    return weight;
  }

  synchronized long getRowCount() {
    return rowCount;
  }

  /** Counts a record that has no rows. */
  synchronized void addFloorRecord() {
    weight += EXTENT_WEIGHT;
  }

  synchronized void addRow(long[] row) {
    rows.add(row);
    rowCount++;
    weight += ROW_WEIGHT;
  }

  synchronized void addExtent(Extent byFeed, Extent byOffset, RecordHeader header) {
    Entry entry = new Entry(byFeed, byOffset, header);
    Long author = byFeed.getAuthor();
    FeedEntries feed = feeds.get(author);
    if (feed == null) {
      feed = new FeedEntries();
      feeds.put(author, feed);
    }
    feed.addEntry(entry);
    entries.add(entry);
    rowCount += 2 + 2L * byFeed.getCount();
    weight += EXTENT_WEIGHT + (long) MESSAGE_WEIGHT * byFeed.getCount();
  }

  /**
   * The cursor is complete only for the key's kind, and for FEED and POST rows only for its author.
   * It has no ORDER rows.
   */
  @Override
  public RowCursor seekRow(long... key) {
    if (key[0] == Rows.OFFSET) {
      return seekOffsetRow(key);
    }
    if (key[0] == Rows.FEED) {
      return seekFeedRow(key);
    }
    while (key[0] == Rows.POST && insertPostRows(key[1])) {
      // An append can take the lock between two entries.
    }
    return new RowCursor() {
      private long @Nullable [] last;

      @Override
      public long @Nullable [] readRow() {
        synchronized (Memtable.this) {
          long[] row = last == null ? rows.ceiling(key) : rows.higher(last);
          last = row == null ? last : row;
          return row;
        }
      }
    };
  }

  private RowCursor seekFeedRow(long[] key) {
    return new RowCursor() {
      private long @Nullable [] last;

      @Override
      public long @Nullable [] readRow() {
        synchronized (Memtable.this) {
          FeedEntries feed = feeds.get(key[1]);
          long[] row = feed == null ? null : feed.findRow(last == null ? key : last, last == null);
          last = row == null ? last : row;
          return row;
        }
      }
    };
  }

  /** OFFSET rows are appended in their sort order, and most readers seek the last. */
  private synchronized RowCursor seekOffsetRow(long[] key) {
    int low = 0;
    int high = entries.size();
    for (int probe = high - 2; low < high; probe = (low + high) >>> 1) {
      int index = Math.max(low, probe);
      if (RowCursor.compareRows(entries.get(index).offsetRow, key) < 0) {
        low = index + 1;
      } else {
        high = index;
      }
    }
    int firstIndex = low;
    return new RowCursor() {
      private int index = firstIndex;

      @Override
      public long @Nullable [] readRow() {
        synchronized (Memtable.this) {
          return index < entries.size() ? entries.get(index++).offsetRow : null;
        }
      }
    };
  }

  /** Offers the ORDER rows to {@code newest}, and builds only those that it may accept. */
  synchronized void findNewest(NewestRows newest) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      entries.get(index).findNewest(newest);
    }
  }

  /** Returns cursors that together have all rows. */
  synchronized List<RowCursor> scanRows() {
    Queue<Supplier<RowCursor>> groups = new ArrayDeque<>();
    List<Entry> byOffset = new ArrayList<>(entries);
    groups.add(() -> sortRows(byOffset, Rows.OFFSET));
    Map<Long, FeedEntries> sortedFeeds = new TreeMap<>(Long::compareUnsigned);
    sortedFeeds.putAll(feeds);
    for (long kind : new long[] {Rows.FEED, Rows.POST}) {
      for (FeedEntries feed : sortedFeeds.values()) {
        List<Entry> group = feed.listEntries(kind);
        groups.add(() -> sortRows(group, kind));
      }
    }
    List<Entry> snapshot = new ArrayList<>(entries);
    snapshot.removeIf(entry -> entry.isHidden);
    groups.add(() -> new OrderCursor(snapshot));
    // Builds one group of rows at a time, so that few are live.
    RowCursor missingRows =
        new RowCursor() {
          private RowCursor current = () -> null;

          @Override
          public long @Nullable [] readRow() throws IOException {
            long[] row = current.readRow();
            while (row == null && !groups.isEmpty()) {
              current = groups.remove().get();
              row = current.readRow();
            }
            return row;
          }
        };
    return List.of(RowCursor.iterateRows(new ArrayList<>(rows)), missingRows);
  }

  /** Inserts those of one extent, or returns false if the set has all POST rows of the author. */
  private synchronized boolean insertPostRows(long author) {
    FeedEntries feed = feeds.get(author);
    Entry entry = feed == null ? null : feed.pollPendingEntry();
    if (entry != null) {
      entry.emitRows(Rows.POST, rows);
      weight += (long) ROW_WEIGHT * entry.extent.getCount();
    }
    return entry != null;
  }

  /** Takes a {@code group} that is in the order of its OFFSET or FEED rows already. */
  private static RowCursor sortRows(List<Entry> group, long kind) {
    List<long[]> sorted = new ArrayList<>();
    for (Entry entry : group) {
      entry.emitRows(kind, sorted);
    }
    if (kind == Rows.POST) {
      sorted.sort(RowCursor::compareRows);
    }
    return RowCursor.iterateRows(sorted);
  }

  /**
   * Iterates over the ORDER rows of entries. It sorts one word for each message, and builds rows
   * only as they are read, because all of them together would outlive the young generation.
   */
  private static final class OrderCursor implements RowCursor {
    private static final int MESSAGE_BIT_COUNT = countBits(MessageRange.MAX_MESSAGE_COUNT - 1);

    private final List<Entry> entries;
    private final int indexBitCount;

    /** The high bits of the distance from the newest clock, the entry's index and the message's. */
    private final long[] keys;

    /** The rows whose keys have the same high bits, the first one last. */
    private final List<long[]> group = new ArrayList<>();

    private int nextIndex;

    OrderCursor(List<Entry> entries) {
      this.entries = entries;
      indexBitCount = countBits(entries.size()) + MESSAGE_BIT_COUNT;
      long maxClock = 0;
      int count = 0;
      for (Entry entry : entries) {
        maxClock = Math.max(maxClock, entry.extent.getMaxClock());
        count += entry.extent.getCount();
      }
      int shift = Math.max(0, countBits(maxClock) + indexBitCount - (Long.SIZE - 1));
      keys = new long[count];
      for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
        Entry entry = entries.get(entryIndex);
        for (int index = entry.extent.getCount() - 1; index >= 0; index--) {
          keys[--count] =
              ((maxClock - entry.getClock(index)) >>> shift << indexBitCount)
                  | ((long) entryIndex << MESSAGE_BIT_COUNT)
                  | index;
        }
      }
      Arrays.sort(keys);
    }

    @Override
    public long @Nullable [] readRow() {
      if (group.isEmpty() && nextIndex < keys.length) {
        long highBits = keys[nextIndex] >>> indexBitCount;
        while (nextIndex < keys.length && keys[nextIndex] >>> indexBitCount == highBits) {
          long indexes = keys[nextIndex++] - (highBits << indexBitCount);
          group.add(
              entries
                  .get((int) (indexes >>> MESSAGE_BIT_COUNT))
                  .createOrderRow((int) indexes & ((1 << MESSAGE_BIT_COUNT) - 1)));
        }
        if (group.size() > 1) {
          group.sort(Collections.reverseOrder(RowCursor::compareRows));
        }
      }
      return group.isEmpty() ? null : group.remove(group.size() - 1);
    }

    private static int countBits(long value) {
      return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
  }

  /** The extents of one author. */
  private static final class FeedEntries {
    /** In the order of their FEED rows, in which a feed without forks and floors appends them. */
    private Entry[] entries = new Entry[2];

    private int count;

    /** The stack of the entries whose POST rows are not in the set. */
    private @Nullable Entry pendingEntry;

    void addEntry(Entry entry) {
      int index = findIndex(entry.extent.getRow(), false);
      if (count == entries.length) {
        entries = Arrays.copyOf(entries, 2 * count);
      }
      System.arraycopy(entries, index, entries, index + 1, count++ - index);
      entries[index] = entry;
      entry.nextPendingEntry = pendingEntry;
      pendingEntry = entry;
    }

    /** Returns the first FEED row after {@code key}, or at it if {@code isInclusive}. */
    long @Nullable [] findRow(long[] key, boolean isInclusive) {
      int index = findIndex(key, isInclusive);
      return index < count ? entries[index].extent.getRow() : null;
    }

    /** Probes the last entry first. */
    private int findIndex(long[] key, boolean isInclusive) {
      int low = 0;
      int high = count;
      for (int index = high - 1; low < high; index = (low + high) >>> 1) {
        if (RowCursor.compareRows(entries[index].extent.getRow(), key) < (isInclusive ? 0 : 1)) {
          low = index + 1;
        } else {
          high = index;
        }
      }
      return low;
    }

    @Nullable Entry pollPendingEntry() {
      Entry entry = pendingEntry;
      pendingEntry = entry == null ? null : entry.nextPendingEntry;
      return entry;
    }

    /** Returns the entries whose rows of {@code kind}, FEED or POST, are not in the set. */
    List<Entry> listEntries(long kind) {
      if (kind == Rows.FEED) {
        return Arrays.asList(Arrays.copyOf(entries, count));
      }
      List<Entry> pending = new ArrayList<>();
      for (Entry entry = pendingEntry; entry != null; entry = entry.nextPendingEntry) {
        pending.add(entry);
      }
      return pending;
    }
  }

  /** An extent, and the fields of its messages that its FEED row lacks. */
  private static final class Entry {
    private static final int FIELD_COUNT = 4;

    final Extent extent;
    final long[] offsetRow;

    /** Hidden messages have no ORDER rows. */
    final boolean isHidden;

    private final long[] fields;

    /** See {@link FeedEntries#pendingEntry}. */
    @Nullable Entry nextPendingEntry;

    Entry(Extent extent, Extent byOffset, RecordHeader header) {
      offsetRow = byOffset.getRow();
      this.extent = extent;
      isHidden =
          extent.getCount() > 0
              && Placement.getKind(header.placements()[extent.getFirstIndex()])
                  == Branch.Kind.HIDDEN;
      fields = new long[FIELD_COUNT * extent.getCount()];
      for (int start = 0, index = extent.getFirstIndex();
          start < fields.length;
          start += FIELD_COUNT, index++) {
        fields[start] = header.postIds()[index];
        fields[start + 1] = header.getPayloadDigest(index);
        fields[start + 2] = header.clocks()[index];
        fields[start + 3] = header.timestamps()[index];
      }
    }

    void emitRows(long kind, Collection<long[]> target) {
      if (kind == Rows.OFFSET || kind == Rows.FEED) {
        target.add(kind == Rows.OFFSET ? offsetRow : extent.getRow());
        return;
      }
      for (int index = 0; index < extent.getCount(); index++) {
        target.add(createPostRow(index));
      }
    }

    void findNewest(NewestRows newest) {
      if (!isHidden
          && extent.getMaxClock() >= newest.getMinClock()
          && newest.coversPosition(extent.getPosition())) {
        for (int index = extent.getCount() - 1; index >= 0; index--) {
          if (newest.mayAcceptClock(getClock(index))) {
            newest.addRow(createOrderRow(index));
          }
        }
      }
    }

    long getClock(int index) {
      return fields[FIELD_COUNT * index + 2];
    }

    private long[] createPostRow(int index) {
      int start = FIELD_COUNT * index;
      return new PostRow(
              extent.getAuthor(),
              fields[start],
              extent.getFirstSequence() + index,
              extent.getBranch(),
              extent.getPosition(),
              fields[start + 1])
          .toRow();
    }

    private long[] createOrderRow(int index) {
      int start = FIELD_COUNT * index;
      long sequence = extent.getFirstSequence() + index;
      long clock = getClock(index);
      return new OrderRow(
              clock,
              clock == 0 ? Math.max(1, extent.getOffset(sequence)) : fields[start + 3],
              sequence,
              extent.getAuthor(),
              extent.getShortHash(sequence),
              extent.getPosition(),
              extent.getBranch())
          .toRow();
    }
  }
}
