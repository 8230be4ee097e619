package io.balticrelay.node;

import io.balticrelay.protocol.identity.Identifiers;

/**
 * A reader's position in one device's stream of a channel, or in its device stream. Unlike an
 * offset or a message id, it covers every message before it, so a restored store cannot make the
 * reader skip or repeat one.
 *
 * @param offset the offset of the last message that was read
 * @param prefixHash a hash of the set of messages up to {@code offset}
 * @param prunedCount in the device stream, the number of pruned messages when the reader last
 *     skipped some. It is not told of those again. In either stream, a high bit marks a reported
 *     gap that has no offset, and another a reader that resumes at offset 0. Otherwise 0.
 */
public record Cursor(long offset, int prefixHash, long prunedCount) {
  /** The position before the first message. */
  public static final Cursor START = new Cursor(0, 0);

  /** In {@code prunedCount}: the reader has been told of the next gap, which has no offset. */
  private static final long GAP_MARK = 1L << 59;

  /** In {@code prunedCount}: the reader has already read at offset 0, so it skips no gap. */
  private static final long RESUME_MARK = 1L << 58;

  public Cursor(long offset, int prefixHash) {
    this(offset, prefixHash, 0);
  }

  /**
   * Parses the text that {@link #toString} returns.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static Cursor parse(String text) {
    if (!text.matches("\\d{1,18}-\\p{XDigit}{8}(-\\d{1,18})?")) {
      throw new IllegalArgumentException(
          "a cursor must be an offset, '-' and 8 hexadecimal digits, and optionally '-' and a count");
    }
    String[] parts = text.split("-", 3);
    return new Cursor(
        Long.parseLong(parts[0]),
        Integer.parseUnsignedInt(parts[1], 16),
        parts.length == 3 ? Long.parseLong(parts[2]) : 0);
  }

  /** For the library only: returns whether this stands for the oldest message that is kept. */
  public boolean isStart() {
    return offset == 0 && (prunedCount & RESUME_MARK) == 0;
  }

  /** For the library only: returns this position for a reader that must be told of every gap. */
  public Cursor toResumeCursor() {
    return isStart() ? new Cursor(0, 0, RESUME_MARK) : this;
  }

  /** For the library only: returns this cursor, marked as lying before a reported gap. */
  public Cursor markGap() {
    return new Cursor(offset, prefixHash, prunedCount | GAP_MARK);
  }

  /** For the library only: returns whether this is a result of {@link #markGap}. */
  public boolean isGapMarked() {
    return (prunedCount & GAP_MARK) != 0;
  }

  /** For the library only: returns {@link #prunedCount} without its marks. */
  public long getUnmarkedCount() {
    return prunedCount & ~(GAP_MARK | RESUME_MARK);
  }

  /** Returns a text of digits, letters and hyphens, for the application to persist. */
  @Override
  public String toString() {
    return offset
        + "-"
        + Identifiers.formatHex(prefixHash).substring(8)
        + (prunedCount == 0 ? "" : "-" + prunedCount);
  }
}
