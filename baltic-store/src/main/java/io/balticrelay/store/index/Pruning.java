package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The effect of deleting a log's oldest segments: its new floor, and those of its branches. */
public record Pruning(LogPrefix floor, List<BranchFloor> branchFloors) {
  /** The last pruned message of a branch. */
  record BranchFloor(
      MemberId author, int branch, long sequence, Hash hash, long clock, long timestampMillis) {}

  /** Reads the index of the records before {@code position}, in a log that ends at {@code end}. */
  public static Pruning planPruning(RecordReader records, long position, LogPrefix end)
      throws IOException {
    LogPrefix floor = records.getView().getFloor();
    long lastOffset = floor.lastOffset();
    int prefixHash = floor.prefixHash();
    long payloadBytes = floor.payloadBytes();
    Map<List<Long>, Extent> lastExtents = new LinkedHashMap<>();
    RowCursor rows = records.getView().scanOffsets(lastOffset);
    for (long[] row = rows.readRow();
        row != null && Rows.getPosition(row) < position;
        row = rows.readRow()) {
      Extent extent = new Extent(row);
      lastOffset = extent.getLastOffset();
      if (extent.getCount() == 0) {
        prefixHash += extent.getGapSalt();
        continue;
      }
      lastExtents.put(List.of(extent.getAuthor(), (long) extent.getBranch()), extent);
      prefixHash = extent.getPrefixHash(extent.getLastSequence());
      payloadBytes += extent.getPayloadBytes();
    }
    List<BranchFloor> branchFloors = new ArrayList<>();
    for (Extent extent : lastExtents.values()) {
      branchFloors.add(
          new BranchFloor(
              new MemberId(extent.getAuthor()),
              extent.getBranch(),
              extent.getLastSequence(),
              readLastHash(records, extent),
              extent.getMaxClock(),
              extent.getMaxTimestamp()));
    }
    return new Pruning(
        new LogPrefix(
            position,
            0,
            lastOffset,
            prefixHash,
            payloadBytes,
            end.newestClock(),
            end.newestTimestamp()),
        branchFloors);
  }

  /** A damaged message's hash is also in its successor's record, or else is its branch's last. */
  private static Hash readLastHash(RecordReader records, Extent extent) throws IOException {
    long sequence = extent.getLastSequence();
    RecordReader.Message last = records.readMessage(extent, sequence);
    if (last != null) {
      return last.getHash();
    }
    Extent next =
        records
            .getView()
            .findFirstExtent(
                extent.getAuthor(),
                extent.getBranch(),
                extent.getLastOffset(),
                other -> other.getLastSequence() > sequence);
    RecordReader.Message successor = next == null ? null : records.readMessage(next, sequence + 1);
    return successor == null ? Hash.ZERO : successor.body().getHash(successor.index() - 1);
  }
}
