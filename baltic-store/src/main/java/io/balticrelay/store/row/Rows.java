package io.balticrelay.store.row;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;

/**
 * The kinds of rows in a channel's message index. The first word of a row is its kind. A position
 * is that of a record's body in the log.
 *
 * <pre>
 * OFFSET  last offset, position, first index, author, branch, last sequence, ... see {@code Extent}
 * FEED    author, branch, last sequence, last offset, position, first index, ... see {@code Extent}
 * REPAIR  author, branch, sequence, ~position, body size, index in the record
 * POST    author, post id, sequence, branch, position, payload size and CRC-32C
 * ORDER   ~clock, ~timestamp, ~sequence, ~author, ~short hash, position, branch
 * </pre>
 *
 * <p>The timestamp of an ORDER row whose clock is 0 is the message's offset.
 */
public final class Rows {
  public static final long OFFSET = 0;
  public static final long FEED = 1;

  /** Another copy of a message whose record is damaged. The newest copy sorts first. */
  public static final long REPAIR = 2;

  public static final long POST = 3;

  /** Conversation order, newest first. */
  public static final long ORDER = 4;

  private Rows() {}

  /** Returns the position of the record that {@code row} describes. */
  public static long getPosition(long[] row) {
    if (row[0] == REPAIR) {
      return ~row[4];
    }
    return row[row[0] == OFFSET ? 2 : row[0] == ORDER ? 6 : 5];
  }

  public static long joinWords(int high, int low) {
    return ((long) high << Integer.SIZE) | Integer.toUnsignedLong(low);
  }

  public static long[] createRepairRow(
      long author, int branch, long sequence, long position, int bodyBytes, int index) {
    return new long[] {REPAIR, author, branch, sequence, ~position, bodyBytes, index};
  }

  /** A POST row. */
  public record PostRow(
      long author, long postId, long sequence, int branch, long position, long payloadDigest) {
    public static PostRow fromRow(long[] row) {
      return new PostRow(row[1], row[2], row[3], (int) row[4], row[5], row[6]);
    }

    public long[] toRow() {
      return new long[] {POST, author, postId, sequence, branch, position, payloadDigest};
    }
  }

  /** An ORDER row. */
  public record OrderRow(
      long clock,
      long timestampMillis,
      long sequence,
      long author,
      int shortHash,
      long position,
      int branch) {
    static OrderRow fromRow(long[] row) {
      return new OrderRow(~row[1], ~row[2], ~row[3], ~row[4], ~(int) row[5], row[6], (int) row[7]);
    }

    /** Returns the lowest key of the messages that precede {@code position} in the conversation. */
    static long[] createKeyBefore(ConversationPosition position) {
      return new long[] {
        ORDER,
        ~position.clock(),
        ~position.timestampMillis(),
        ~position.sequence(),
        ~position.author().value(),
        Integer.toUnsignedLong(~position.shortHash()) + 1
      };
    }

    public ConversationPosition toConversationPosition() {
      return new ConversationPosition(
          clock, timestampMillis, new MemberId(author), sequence, shortHash);
    }

    public long[] toRow() {
      return new long[] {
        ORDER,
        ~clock,
        ~timestampMillis,
        ~sequence,
        ~author,
        Integer.toUnsignedLong(~shortHash),
        position,
        branch
      };
    }
  }
}
