package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the lost messages of a whole segment, so that one exchange with a peer repairs them all.
 */
final class SegmentCheck {
  private SegmentCheck() {}

  /** Consecutive lost messages of one branch. */
  record LostSpan(MemberId author, int branch, long firstSequence, long lastSequence) {}

  /** Reads the messages of the segment at {@code startPosition} that are before {@code end}. */
  static List<LostSpan> findLostMessages(
      StoreContext context,
      SegmentDirectory directory,
      IndexView view,
      long startPosition,
      LogPrefix end)
      throws IOException {
    // The cached descriptor may be of a file that has been deleted.
    context.files().evictFiles(directory.getPath());
    RecordReader records =
        new RecordReader(context.files(), directory, view, (extent, sequence) -> {});
    long endPosition = Math.min(end.position(), directory.findEndPosition(startPosition));
    List<LostSpan> spans = new ArrayList<>();
    RowCursor rows = view.scanOffsets(view.findOffsetBefore(startPosition, end.lastOffset()));
    for (long[] row = rows.readRow();
        row != null && Rows.getPosition(row) < endPosition;
        row = rows.readRow()) {
      Extent extent = new Extent(row);
      if (extent.getPosition() < startPosition) {
        continue;
      }
      for (long sequence = extent.getFirstSequence();
          sequence <= extent.getLastSequence();
          sequence++) {
        long firstLost = sequence;
        while (sequence <= extent.getLastSequence()
            && records.readMessage(extent, sequence) == null) {
          sequence++;
        }
        if (sequence > firstLost) {
          spans.add(
              new LostSpan(
                  new MemberId(extent.getAuthor()), extent.getBranch(), firstLost, sequence - 1));
        }
      }
    }
    return spans;
  }
}
