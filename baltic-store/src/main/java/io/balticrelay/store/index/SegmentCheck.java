package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the lost messages of a whole segment, so that one exchange with a peer repairs them all.
 */
public final class SegmentCheck {
  private SegmentCheck() {}

  /** Consecutive lost messages of one branch. */
  public record LostSpan(MemberId author, int branch, long firstSequence, long lastSequence) {}

  /**
   * The messages of a segment that have no valid copy.
   *
   * @param damagedSpans those whose bytes were read, or are missing
   * @param unreadableSpans those whose read has failed
   */
  public record Result(List<LostSpan> damagedSpans, List<LostSpan> unreadableSpans) {
    public boolean hasLostMessages() {
      return !damagedSpans.isEmpty() || !unreadableSpans.isEmpty();
    }
  }

  /** Reads the messages of the segment at {@code startPosition} that are before {@code end}. */
  public static Result findLostMessages(
      StoreContext context,
      SegmentDirectory directory,
      IndexView view,
      long startPosition,
      LogPrefix end)
      throws IOException {
    // The cached descriptor may be of a file that has been deleted.
    context.files().evictFiles(directory.getPath());
    RecordReader records =
        new RecordReader(context.files(), directory, view, (extent, sequence) -> false);
    long endPosition = Math.min(end.position(), directory.findEndPosition(startPosition));
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    ByteBuffer buffer = ByteBuffer.allocate(RecordBody.MAX_BLOCK_BYTES);
    RowCursor rows = view.scanOffsets(view.findOffsetBefore(startPosition, end.lastOffset()));
    for (long[] row = rows.readRow();
        row != null && Rows.getPosition(row) < endPosition;
        row = rows.readRow()) {
      Extent extent = new Extent(row);
      if (extent.getPosition() < startPosition) {
        continue;
      }
      if (extent.getCount() > 0) {
        records.loadBody(
            extent, buffer, endPosition - extent.getPosition() - extent.getBodyBytes());
      }
      for (long sequence = extent.getFirstSequence();
          sequence <= extent.getLastSequence();
          sequence++) {
        try {
          if (records.readMessage(extent, sequence) == null) {
            addMessage(result.damagedSpans, extent, sequence);
          }
        } catch (IndexDamagedException | ClosedByInterruptException e) {
          throw e;
        } catch (IOException e) {
          addMessage(result.unreadableSpans, extent, sequence);
        }
      }
    }
    return result;
  }

  private static void addMessage(List<LostSpan> spans, Extent extent, long sequence) {
    MemberId author = new MemberId(extent.getAuthor());
    LostSpan last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
    if (last != null
        && last.author.equals(author)
        && last.branch == extent.getBranch()
        && last.lastSequence == sequence - 1) {
      spans.set(spans.size() - 1, new LostSpan(author, last.branch, last.firstSequence, sequence));
    } else {
      spans.add(new LostSpan(author, extent.getBranch(), sequence, sequence));
    }
  }
}
