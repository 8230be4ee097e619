package io.balticrelay.store.record;

import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.row.Rows;

/**
 * Consecutive messages of one record on one branch, which either all have offsets or all repeat
 * posts of their forked feed. It is a view of an OFFSET or a FEED row. Both have the same fields,
 * with their own key first, and then one word for each message: the prefix hash and the post id's
 * low half in an OFFSET row, and the short hash and the tag in a FEED row. An extent without
 * messages is the gap of a floor.
 */
public final class Extent {
  private static final int KEY_LENGTH = 3;
  private static final int BODY_BYTES = 7;

  /**
   * The high half is {@link #getGapSalt}. The low half is 0 for messages without offsets, or else 1
   * plus the code of their {@link Arrival}.
   */
  private static final int DELIVERY = 8;

  private static final int PAYLOAD_BYTES = 9;
  private static final int MAX_CLOCK = 10;
  private static final int MAX_TIMESTAMP_MINUS_CLOCK = 11;
  private static final int FIRST_MESSAGE = 12;

  /** Replaces the first message's index in the gap of a floor without a successor. */
  private static final int DEFERRED_GAP_INDEX = 1;

  private final long[] row;
  private final int offsetKeyStart;
  private final int feedKeyStart;

  public Extent(long[] row) {
    this.row = row;
    offsetKeyStart = row[0] == Rows.OFFSET ? 1 : 1 + KEY_LENGTH;
    feedKeyStart = row[0] == Rows.OFFSET ? 1 + KEY_LENGTH : 1;
  }

  /**
   * Creates the FEED row of the messages of {@code header} from {@code start} to {@code end},
   * exclusive, which are the last of {@code branch}.
   *
   * @param lastOffset the log's last offset after these messages
   */
  public static Extent createFeedExtent(
      RecordHeader header, int start, int end, Branch branch, long position, long lastOffset) {
    long[] row = new long[FIRST_MESSAGE + end - start];
    row[0] = Rows.FEED;
    row[1] = header.author().value();
    row[2] = branch.getIndex();
    row[3] = branch.getLastSequence();
    row[4] = lastOffset;
    row[5] = position;
    row[6] = header.isGapDeferred() ? DEFERRED_GAP_INDEX : start;
    row[BODY_BYTES] = header.bodyBytes();
    int delivery =
        header.isFloor() || Placement.isRepeated(header.placements()[start])
            ? 0
            : 1 + Placement.getArrival(header.placements()[start]).code;
    row[DELIVERY] = Rows.joinWords(start == 0 ? header.gapSalt() : 0, delivery);
    long[] postIds = header.postIds();
    long[] timestamps = header.timestamps();
    long[] clocks = header.clocks();
    int[] payloadSizes = header.payloadSizes();
    int[] shortHashes = header.shortHashes();
    for (int index = start; index < end; index++) {
      row[PAYLOAD_BYTES] += payloadSizes[index];
      row[MAX_CLOCK] = Math.max(row[MAX_CLOCK], clocks[index]);
      row[FIRST_MESSAGE + index - start] =
          Rows.joinWords(shortHashes[index], Post.computeTag(postIds[index], timestamps[index]));
    }
    row[MAX_TIMESTAMP_MINUS_CLOCK] = branch.getMaxTimestamp() - row[MAX_CLOCK];
    return new Extent(row);
  }

  /**
   * Creates the OFFSET row of this FEED row, after messages that have {@code previousPrefixHash}.
   */
  public Extent createOffsetExtent(RecordHeader header, int previousPrefixHash) {
    long[] copy = row.clone();
    copy[0] = Rows.OFFSET;
    System.arraycopy(row, offsetKeyStart, copy, feedKeyStart, KEY_LENGTH);
    System.arraycopy(row, feedKeyStart, copy, offsetKeyStart, KEY_LENGTH);
    int prefixHash = previousPrefixHash + getGapSalt();
    boolean isDelivered = isDelivered();
    long[] postIds = header.postIds();
    for (int word = FIRST_MESSAGE, index = getFirstIndex(); word < copy.length; word++, index++) {
      prefixHash += isDelivered ? header.hashMessage(index) : 0;
      copy[word] = Rows.joinWords(prefixHash, (int) postIds[index]);
    }
    return new Extent(copy);
  }

  public long[] getRow() {
    return row;
  }

  public long getAuthor() {
    return row[feedKeyStart];
  }

  public int getBranch() {
    return (int) row[feedKeyStart + 1];
  }

  public int getCount() {
    return row.length - FIRST_MESSAGE;
  }

  public long getFirstSequence() {
    return getLastSequence() - getCount() + 1;
  }

  public long getLastSequence() {
    return row[feedKeyStart + 2];
  }

  public boolean hasMessage(int branch, long sequence) {
    return branch == getBranch() && sequence >= getFirstSequence() && sequence <= getLastSequence();
  }

  public boolean isDelivered() {
    return (int) row[DELIVERY] != 0;
  }

  public Arrival getArrival() {
    return isDelivered() ? Arrival.fromCode((int) row[DELIVERY] - 1) : Arrival.IN_ORDER;
  }

  /** Returns the last offset that the log had assigned after these messages. */
  public long getLastOffset() {
    return row[offsetKeyStart];
  }

  /** Returns the offset of a delivered message. */
  public long getOffset(long sequence) {
    return getLastOffset() - (getLastSequence() - sequence);
  }

  /** Takes an offset of which this is the first extent that ends at it or later. */
  public boolean isGap(long offset) {
    return !isDelivered() || offset <= getLastOffset() - getCount();
  }

  /** Returns what this extent's gap adds to the prefix hash, or 0 if it has no gap. */
  public int getGapSalt() {
    return (int) (row[DELIVERY] >>> Integer.SIZE);
  }

  /** Returns whether this is the gap of a floor whose first successor follows another gap. */
  public boolean isDeferredGap() {
    return getCount() == 0 && getFirstIndex() == DEFERRED_GAP_INDEX;
  }

  public long getSequence(long offset) {
    return getLastSequence() - (getLastOffset() - offset);
  }

  public long getPosition() {
    return row[offsetKeyStart + 1];
  }

  /** Returns the first message's index in its record. */
  public int getFirstIndex() {
    return (int) row[offsetKeyStart + 2];
  }

  public int getRecordIndex(long sequence) {
    return getFirstIndex() + (int) (sequence - getFirstSequence());
  }

  public int getBodyBytes() {
    return (int) row[BODY_BYTES];
  }

  public long getPayloadBytes() {
    return row[PAYLOAD_BYTES];
  }

  public long getMaxClock() {
    return row[MAX_CLOCK];
  }

  /** Returns an upper bound on the timestamps of these messages and their predecessors. */
  public long getMaxTimestamp() {
    return row[MAX_CLOCK] + row[MAX_TIMESTAMP_MINUS_CLOCK];
  }

  /** Requires a FEED row. */
  public int getShortHash(long sequence) {
    return (int) (getMessageWord(sequence) >>> Integer.SIZE);
  }

  /** Requires a FEED row. */
  public int getTag(long sequence) {
    return (int) getMessageWord(sequence);
  }

  /** Requires an OFFSET row. */
  public int getPrefixHash(long sequence) {
    return (int) (getMessageWord(sequence) >>> Integer.SIZE);
  }

  /** Compares the low half of the id. Requires an OFFSET row. */
  public boolean mayHavePostId(long sequence, long postId) {
    return getShortPostId(sequence) == (int) postId;
  }

  /** Returns the low half of the id. Requires an OFFSET row. */
  public int getShortPostId(long sequence) {
    return (int) getMessageWord(sequence);
  }

  /** Returns false if {@code post}, which a valid record has, cannot be the indexed message. */
  public boolean matchesPost(long sequence, Post post) {
    return row[0] == Rows.OFFSET
        ? mayHavePostId(sequence, post.id())
        : getTag(sequence) == post.getTag();
  }

  private long getMessageWord(long sequence) {
    return row[FIRST_MESSAGE + (int) (sequence - getFirstSequence())];
  }
}
