package io.balticrelay.node;

import io.balticrelay.protocol.identity.ChannelId;
import java.nio.charset.StandardCharsets;

/** The rules for channel names. Names are compared exactly, without normalization. */
public final class ChannelNames {
  /** The limit on the UTF-8 length of a name. */
  public static final int MAX_BYTES = 255;

  private ChannelNames() {}

  /**
   * Validates {@code name} and returns its identifier.
   *
   * @throws IllegalArgumentException if the name is empty, too long, "." or "..", begins or ends
   *     with white space, or contains a control character or invalid Unicode
   */
  public static ChannelId toChannelId(String name) {
    int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount == 0 || byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "a channel name must have 1 to " + MAX_BYTES + " UTF-8 bytes, got " + byteCount);
    }
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      int codePoint = name.codePointAt(index);
      if (isForbidden(codePoint)) {
        throw new IllegalArgumentException(
            String.format("a channel name must not contain U+%04X (index %d)", codePoint, index));
      }
    }
    if (!name.strip().equals(name) || name.equals(".") || name.equals("..")) {
      throw new IllegalArgumentException(
          "a channel name must not be '.' or '..', or begin or end with white space, got '"
              + name
              + "'");
    }
    return ChannelId.fromName(name);
  }

  /** U+FEFF is the byte-order mark, and U+FFFD is what a decoder leaves of invalid bytes. */
  private static boolean isForbidden(int codePoint) {
    return Character.isISOControl(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE
        || codePoint == 0xFEFF
        || codePoint == 0xFFFD;
  }
}
