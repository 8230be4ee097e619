package io.balticrelay.node.internal.roster;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The names of private channels: {@code private:}, the creator's id, 128 secret bits, a colon and a
 * label. Carriers see only the name's hash.
 */
public final class PrivateChannelNames {
  public static final String PREFIX = "private:";
  private static final int ID_DIGIT_COUNT = 16;
  public static final int LABEL_INDEX = PREFIX.length() + 3 * ID_DIGIT_COUNT + 1;

  /** The digits of a private name, which may follow a mistyped prefix. */
  private static final Pattern DIGITS =
      Pattern.compile("(?<!\\p{XDigit})\\p{XDigit}{" + 3 * ID_DIGIT_COUNT + "}:");

  private PrivateChannelNames() {}

  public static boolean isPrivate(String name) {
    if (!name.startsWith(PREFIX) || name.length() <= LABEL_INDEX) {
      return false;
    }
    for (int index = PREFIX.length(); index < LABEL_INDEX - 1; index++) {
      if ("0123456789abcdef".indexOf(name.charAt(index)) < 0) {
        return false;
      }
    }
    return name.charAt(LABEL_INDEX - 1) == ':';
  }

  /** Returns whether {@code name} is open, but has the prefix or the digits of a private name. */
  public static boolean isMistyped(String name) {
    return !isPrivate(name)
        && (hasPrefix(name) || (name.length() > 3 * ID_DIGIT_COUNT && DIGITS.matcher(name).find()));
  }

  private static boolean hasPrefix(String name) {
    return name.regionMatches(true, 0, PREFIX, 0, PREFIX.length());
  }

  /** Refuses a mistyped private name, which would otherwise name an open channel. */
  public static void checkPrefix(String name) {
    if (hasPrefix(name) && !isPrivate(name)) {
      throw new IllegalArgumentException(
          "the prefix '"
              + PREFIX
              + "' is reserved for the names of created private channels, got '"
              + name
              + "'");
    }
  }

  public static MemberId getCreator(String name) {
    return MemberId.parse(name.substring(PREFIX.length(), PREFIX.length() + ID_DIGIT_COUNT));
  }

  /** Returns the id by which the headers of {@code author} in other channels name this one. */
  public static ChannelId computeAlias(String name, MemberId author) {
    byte[] mac =
        ChannelCrypto.computeMac(
            name.getBytes(StandardCharsets.UTF_8),
            "alias",
            WireWriter.encodeValue(author::writeTo));
    return new ChannelId(ByteBuffer.wrap(mac).getLong());
  }
}
