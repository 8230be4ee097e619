package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;

/** The stream behind a {@link Subscription}. Reads block on the disk. */
interface MessageSource {
  /** Bounds the duration of {@link #mayEndAtGap}. */
  int MAX_GAP_SEARCH_COUNT = 1 << 18;

  /**
   * Reads after {@code cursor}. The first message may exceed {@code maxPayloadBytes}.
   *
   * @param includesBackfill see {@link Subscription#setBackfill}
   * @throws BalticException if {@code cursor} is no position in the stream
   */
  Batch readBatch(Cursor cursor, int maxCount, int maxPayloadBytes, boolean includesBackfill);

  /** Implements {@link Subscription#mayEndAtGap}. */
  default boolean mayEndAtGap(Cursor cursor) {
    return true;
  }

  /** After a restore, such a cursor may name other messages than its reader has had. */
  static BalticException createUncheckedCursorException(Cursor cursor) {
    return createMismatchException(
        "messages after cursor "
            + cursor
            + " were evicted or pruned, with the hash that checks it");
  }

  static BalticException createMismatchException(String cause) {
    return new BalticException(
        Reason.OFFSET_MISMATCH,
        cause + "; read again from offset 0 and skip the processed messages by channel and id");
  }

  /** A cache does not record which of its missing messages had also expired. */
  static BalticException createPrunedException(
      Cursor cursor, Cursor resumeCursor, boolean isCache) {
    String cause =
        isCache
            ? "this device's max_bytes or evict has removed or skipped messages after offset "
                + cursor.offset()
                + ", which peers keep unless they have expired"
            : "retention has removed messages after offset " + cursor.offset();
    return new BalticException(
        Reason.PRUNED, cause + "; resume from cursor " + resumeCursor, resumeCursor);
  }

  /**
   * The result of a read.
   *
   * @param end the cursor of the next read
   */
  record Batch(List<Message> messages, Cursor end, Remainder remainder) {}

  /** What follows a batch. */
  enum Remainder {
    /** Another read makes progress. */
    AVAILABLE,
    NONE,
    /** Unknown until the log is open with an intact index, which a delivery reports. */
    OPENING,

    /** A damaged message, which a peer must supply again, or a log that has failed to open. */
    DAMAGED
  }
}
