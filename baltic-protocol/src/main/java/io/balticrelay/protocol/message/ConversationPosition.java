package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.MemberId;
import org.jspecify.annotations.Nullable;

/**
 * A message's sort key in conversation order, which is the same on every device. Messages of format
 * 1 have a clock of 0, and so sort first; a store gives them their offset as the timestamp.
 *
 * @param shortHash only orders messages of one author whose other fields are equal
 */
public record ConversationPosition(
    long clock, long timestampMillis, MemberId author, long sequence, int shortHash)
    implements Comparable<ConversationPosition> {
  public static ConversationPosition of(
      MemberId author, long sequence, @Nullable MessageHeader header, int shortHash) {
    return header == null
        ? new ConversationPosition(0, 0, author, sequence, shortHash)
        : new ConversationPosition(
            header.clock(), header.timestampMillis(), author, sequence, shortHash);
  }

  public static ConversationPosition of(
      MemberId author, long sequence, @Nullable MessageHeader header, Hash hash) {
    return of(author, sequence, header, hash.getShortHash());
  }

  /**
   * Parses the text that {@link #toString} returns.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static ConversationPosition parse(String text) {
    if (!text.matches("\\d{1,18}-\\d{1,18}-[0-9a-f]{16}-\\d{1,18}-[0-9a-f]{1,8}")) {
      throw new IllegalArgumentException(
          "a position must have the form CLOCK-TIMESTAMP-AUTHOR-SEQUENCE-HASH, as in a page of history");
    }
    String[] parts = text.split("-", -1);
    return new ConversationPosition(
        Long.parseLong(parts[0]),
        Long.parseLong(parts[1]),
        MemberId.parse(parts[2]),
        Long.parseLong(parts[3]),
        Integer.parseUnsignedInt(parts[4], 16));
  }

  @Override
  public int compareTo(ConversationPosition other) {
    int order = Long.compare(clock, other.clock);
    order = order != 0 ? order : Long.compare(timestampMillis, other.timestampMillis);
    order = order != 0 ? order : Long.compare(sequence, other.sequence);
    order = order != 0 ? order : Long.compareUnsigned(author.value(), other.author.value());
    return order != 0 ? order : Integer.compareUnsigned(shortHash, other.shortHash);
  }

  @Override
  public String toString() {
    return clock
        + "-"
        + timestampMillis
        + "-"
        + author
        + "-"
        + sequence
        + "-"
        + Integer.toHexString(shortHash);
  }
}
