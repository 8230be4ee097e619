package io.balticrelay.store;

import io.balticrelay.store.Rows.OrderRow;
import io.balticrelay.store.Rows.PostRow;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The index rows of the records after a checkpoint. An append adds two rows for each extent. The
 * POST and ORDER rows, of which each message has its own, are built by the first search for them.
 * One thread adds rows, while any may read.
 */
final class Memtable implements RowSource {
  /** Exceeds an extent's heap, and so also bounds the number of records that a start replays. */
  private static final int EXTENT_WEIGHT = 600;

  private static final int MESSAGE_WEIGHT = 48;
  private static final int ROW_WEIGHT = 112;

  private final NavigableSet<long[]> rows = new ConcurrentSkipListSet<>(RowCursor::compareRows);
  private final Queue<Entry> entriesWithoutOrderRows = new ConcurrentLinkedQueue<>();
  private final Map<Long, Queue<Entry>> entriesWithoutPostRows = new ConcurrentHashMap<>();
  private final AtomicLong weight = new AtomicLong();
  private long rowCount;

  /** Returns an upper bound on the heap that the rows take. */
  long getWeight() {
    return weight.get();
  }

  long getRowCount() {
    return rowCount;
  }

  /** Counts a record that has no rows. */
  void addFloorRecord() {
    weight.addAndGet(EXTENT_WEIGHT);
  }

  void addRow(long[] row) {
    rows.add(row);
    rowCount++;
    weight.addAndGet(ROW_WEIGHT);
  }

  void addExtent(Extent byFeed, Extent byOffset, RecordHeader header) {
    rows.add(byFeed.getRow());
    rows.add(byOffset.getRow());
    Entry entry = new Entry(byFeed, header);
    entriesWithoutOrderRows.add(entry);
    entriesWithoutPostRows
        .computeIfAbsent(byFeed.getAuthor(), author -> new ConcurrentLinkedQueue<>())
        .add(entry);
    rowCount += 2 + 2L * byFeed.getCount();
    weight.addAndGet(EXTENT_WEIGHT + (long) MESSAGE_WEIGHT * byFeed.getCount());
  }

  /** The cursor is complete only for the key's kind, and for POST rows only for its author. */
  @Override
  public RowCursor seekRow(long... key) {
    if (key[0] == Rows.ORDER) {
      insertRows(entriesWithoutOrderRows, Rows.ORDER);
    } else if (key[0] == Rows.POST) {
      insertRows(entriesWithoutPostRows.getOrDefault(key[1], new ArrayDeque<>(0)), Rows.POST);
    }
    return RowCursor.iterateRows(rows.tailSet(key));
  }

  /** Returns cursors that together have all rows, some perhaps twice. No row may be added. */
  List<RowCursor> scanRows() {
    // An entry leaves its queue only after its rows are in the set, which is therefore read last.
    Map<Long, List<Entry>> entriesByAuthor = new TreeMap<>(Long::compareUnsigned);
    entriesWithoutPostRows.forEach(
        (author, entries) -> entriesByAuthor.put(author, new ArrayList<>(entries)));
    Queue<List<Entry>> groups = new ArrayDeque<>(entriesByAuthor.values());
    groups.add(new ArrayList<>(entriesWithoutOrderRows));
    // Builds one author's POST rows at a time, and then the ORDER rows, so that few rows are live.
    RowCursor missingRows =
        new RowCursor() {
          private RowCursor current = () -> null;

          @Override
          public long @Nullable [] readRow() throws IOException {
            long[] row = current.readRow();
            while (row == null && !groups.isEmpty()) {
              long kind = groups.size() > 1 ? Rows.POST : Rows.ORDER;
              current = sortRows(groups.remove(), kind);
              row = current.readRow();
            }
            return row;
          }
        };
    return List.of(RowCursor.iterateRows(rows), missingRows);
  }

  private void insertRows(Queue<Entry> entries, long kind) {
    synchronized (entries) {
      for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
        entry.emitRows(kind, rows);
        weight.addAndGet((long) ROW_WEIGHT * entry.extent.getCount());
        entries.remove();
      }
    }
  }

  private static RowCursor sortRows(List<Entry> entries, long kind) {
    List<long[]> sorted = new ArrayList<>();
    for (Entry entry : entries) {
      entry.emitRows(kind, sorted);
    }
    sorted.sort(RowCursor::compareRows);
    return RowCursor.iterateRows(sorted);
  }

  /** An extent, and the fields of its messages that its FEED row lacks. */
  private static final class Entry {
    private static final int FIELD_COUNT = 4;

    final Extent extent;
    private final long[] fields;

    Entry(Extent extent, RecordHeader header) {
      this.extent = extent;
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
      long author = extent.getAuthor();
      int branch = extent.getBranch();
      long position = extent.getPosition();
      long sequence = extent.getFirstSequence();
      for (int start = 0; start < fields.length; start += FIELD_COUNT, sequence++) {
        target.add(
            kind == Rows.POST
                ? new PostRow(author, fields[start], sequence, branch, position, fields[start + 1])
                    .toRow()
                : new OrderRow(
                        fields[start + 2],
                        fields[start + 3],
                        sequence,
                        author,
                        extent.getShortHash(sequence),
                        position,
                        branch)
                    .toRow());
      }
    }
  }
}
