package io.balticrelay.node;

import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.protocol.identity.ChannelId;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Arrays;

/** The rules for channel names. Names are case-sensitive, and are compared in Unicode NFC. */
public final class ChannelNames {
  /** The limit on the UTF-8 length of a name. */
  public static final int MAX_BYTES = 255;

  private static final int ZERO_WIDTH_NON_JOINER = 0x200C;
  private static final int ZERO_WIDTH_JOINER = 0x200D;
  private static final int EMOJI_VARIATION_SELECTOR = 0xFE0F;
  private static final String ENCLOSING_KEYCAP = "\u20E3";

  /**
   * Inclusive ranges: Default_Ignorable_Code_Point outside category Cf, and the blank Braille cell.
   */
  private static final int[][] IGNORABLE_RANGES = {
    {0x034F, 0x034F}, {0x115F, 0x1160}, {0x17B4, 0x17B5}, {0x180B, 0x180F}, {0x2065, 0x2065},
    {0x2800, 0x2800}, {0x3164, 0x3164}, {0xFE00, 0xFE0F}, {0xFFA0, 0xFFA0}, {0xFFF0, 0xFFF8},
    {0xE0000, 0xE0FFF}
  };

  private ChannelNames() {}

  /**
   * Returns the identifier of the normalized {@code name}.
   *
   * @throws IllegalArgumentException if {@link #normalizeName} does
   */
  public static ChannelId toChannelId(String name) {
    return ChannelId.fromName(normalizeName(name));
  }

  /**
   * Validates {@code name} and returns it in NFC.
   *
   * @throws IllegalArgumentException if {@link #checkExactName} does, or if the name contains an
   *     invisible character other than U+0020, a joiner or the variation selector of an emoji
   */
  public static String normalizeName(String name) {
    PrivateChannelNames.checkPrefix(name);
    if (name.getBytes(StandardCharsets.UTF_8).length == name.length()) {
      return checkExactName(name); // ASCII needs no Unicode tables, whose loading delays the start.
    }
    String normalized = checkExactName(Normalizer.normalize(name, Normalizer.Form.NFC));
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      if (isInvisible(name.codePointAt(index)) && !isGlyphModifier(name, index)) {
        throw createCharacterException(name, index);
      }
    }
    return normalized;
  }

  /** Returns whether {@code name} has the form of {@link BalticNode#createPrivateChannel}. */
  public static boolean isPrivate(String name) {
    return PrivateChannelNames.isPrivate(name);
  }

  /** Returns whether {@link #normalizeName} accepts {@code name} and leaves it unchanged. */
  public static boolean isNormalized(String name) {
    try {
      return normalizeName(name).equals(name);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /**
   * Returns {@code name} if release 0.1.0, which did not normalize names, accepted it.
   *
   * @throws IllegalArgumentException if the name is empty, too long, "." or "..", begins or ends
   *     with white space, or contains a control character or invalid Unicode
   */
  public static String checkExactName(String name) {
    int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount == 0 || byteCount > MAX_BYTES) {
      throw new IllegalArgumentException(
          "a channel name must have 1 to " + MAX_BYTES + " UTF-8 bytes, got " + byteCount);
    }
    for (int index = 0; index < name.length(); index = name.offsetByCodePoints(index, 1)) {
      if (isForbidden(name.codePointAt(index))) {
        throw createCharacterException(name, index);
      }
    }
    if (Character.isWhitespace(name.charAt(0))
        || Character.isWhitespace(name.charAt(name.length() - 1))
        || name.equals(".")
        || name.equals("..")) {
      throw new IllegalArgumentException(
          "a channel name must not be '.' or '..', or begin or end with white space, got '"
              + name
              + "'");
    }
    return name;
  }

  private static IllegalArgumentException createCharacterException(String name, int index) {
    return new IllegalArgumentException(
        String.format(
            "a channel name must not contain U+%04X (index %d)", name.codePointAt(index), index));
  }

  /** U+FEFF is the byte-order mark, and U+FFFD is what a decoder leaves of invalid bytes. */
  private static boolean isForbidden(int codePoint) {
    return Character.isISOControl(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE
        || codePoint == 0xFEFF
        || codePoint == 0xFFFD;
  }

  private static boolean isInvisible(int codePoint) {
    return Character.getType(codePoint) == Character.FORMAT
        || (Character.isSpaceChar(codePoint) && codePoint != ' ')
        || Arrays.stream(IGNORABLE_RANGES)
            .anyMatch(range -> codePoint >= range[0] && codePoint <= range[1]);
  }

  /** Returns whether the invisible character at {@code index} selects its neighbors' glyphs. */
  private static boolean isGlyphModifier(String name, int index) {
    if (index == 0) {
      return false;
    }
    int codePoint = name.codePointAt(index);
    int previous = name.codePointBefore(index);
    boolean isEmoji =
        (previous > 0x7F && !Character.isLetterOrDigit(previous) && !isInvisible(previous))
            || name.startsWith(ENCLOSING_KEYCAP, index + 1);
    return codePoint == ZERO_WIDTH_JOINER
        || codePoint == ZERO_WIDTH_NON_JOINER
        || (codePoint == EMOJI_VARIATION_SELECTOR && isEmoji);
  }
}
