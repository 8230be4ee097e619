package io.balticrelay.cli.http;

import java.math.BigInteger;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of a content that a request selects (RFC 9110, section 14). */
record ByteRange(long offset, long length) {
  private static final Pattern SINGLE_RANGE = Pattern.compile("(?i)bytes=([0-9]*)-([0-9]*)");

  /**
   * Returns null for a header that is to be ignored: absent, invalid, or with several ranges. The
   * result is empty if the range is outside the {@code size} bytes.
   */
  static @Nullable ByteRange parseRange(@Nullable String header, long size) {
    Matcher range = SINGLE_RANGE.matcher(Objects.requireNonNullElse(header, ""));
    if (!range.matches() || (range.group(1).isEmpty() && range.group(2).isEmpty())) {
      return null;
    }
    if (range.group(1).isEmpty()) {
      long length = Math.min(size, parsePosition(range.group(2)));
      return new ByteRange(size - length, length);
    }
    long first = parsePosition(range.group(1));
    long last = range.group(2).isEmpty() ? Long.MAX_VALUE : parsePosition(range.group(2));
    return last < first
        ? null
        : new ByteRange(first, Math.max(0, Math.min(last, size - 1) - first + 1));
  }

  private static long parsePosition(String digits) {
    return new BigInteger(digits).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }

  /** Returns the value of {@code Content-Range}. */
  String formatRange(long size) {
    return "bytes " + (length == 0 ? "*" : offset + "-" + (offset + length - 1)) + "/" + size;
  }
}
