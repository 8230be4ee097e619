package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Reads the messages of one feed, which are all that an acknowledgement of its author covers. */
public final class FeedCheck {
  private FeedCheck() {}

  /**
   * Returns whether each message of {@code author} before {@code endPosition} is readable, or
   * already counts as lost. Returns false once {@code isCancelled} is true.
   */
  public static boolean isFeedIntact(
      ChannelIndex index,
      RecordReader records,
      MemberId author,
      long endPosition,
      BooleanSupplier isCancelled)
      throws IOException {
    IndexView.FeedCursor extents = records.getView().new FeedCursor(author.value());
    for (Branch branch : index.copyFeed(author).getBranches()) {
      for (long sequence = branch.getFirstHeldSequence();
          branch.hasSequence(sequence) && branch.getStartPosition() < endPosition;
          sequence++) {
        Extent extent = extents.getExtent(branch.getIndex(), sequence);
        if (extent.getPosition() >= endPosition) {
          break;
        } else if (isCancelled.getAsBoolean()
            || (records.readMessage(extent, sequence) == null
                && !index.isLostOrPruned(extent, sequence))) {
          return false;
        }
      }
    }
    return true;
  }
}
