package io.balticrelay.store.row;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.store.row.Rows.OrderRow;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Selects the newest ORDER rows before a conversation position, in a range of the log. */
public final class NewestRows {
  private final long[] startKey;
  private final long maxClock;
  private final int maxCount;
  private final long startPosition;
  private final long endPosition;
  private final NavigableSet<long[]> rows = new TreeSet<>(RowCursor::compareRows);
  private long minClock;

  public NewestRows(
      @Nullable ConversationPosition before, int maxCount, long startPosition, long endPosition) {
    this.startKey = before == null ? new long[] {Rows.ORDER} : OrderRow.createKeyBefore(before);
    this.maxClock = before == null ? Long.MAX_VALUE : before.clock();
    this.maxCount = maxCount;
    this.startPosition = startPosition;
    this.endPosition = endPosition;
  }

  public long[] getStartKey() {
    return startKey;
  }

  /** Returns the clock below which no row is accepted any more. */
  public long getMinClock() {
    return minClock;
  }

  public boolean mayAcceptClock(long clock) {
    return clock >= minClock && clock <= maxClock;
  }

  public boolean coversPosition(long position) {
    return position >= startPosition && position < endPosition;
  }

  /** Returns false if {@code row} is too old, as all rows after it are. */
  public boolean addRow(long[] row) {
    if (rows.size() == maxCount && RowCursor.compareRows(row, rows.last()) > 0) {
      return false;
    }
    if (coversPosition(Rows.getPosition(row)) && RowCursor.compareRows(row, startKey) >= 0) {
      rows.add(row);
      if (rows.size() > maxCount) {
        rows.pollLast();
      }
      minClock = rows.size() == maxCount ? OrderRow.fromRow(rows.last()).clock() : 0;
    }
    return true;
  }

  /** Returns the selected rows, newest first. */
  public List<OrderRow> getRows() {
    List<OrderRow> result = new ArrayList<>(rows.size());
    rows.forEach(row -> result.add(OrderRow.fromRow(row)));
    return result;
  }
}
