package io.balticrelay.node;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * The names of private channels: {@code private:}, the creator's id, 128 secret bits, a colon and a
 * label. Carriers see only the name's hash.
 */
final class PrivateChannelNames {
  private static final String PREFIX = "private:";
  private static final int ID_DIGIT_COUNT = 16;
  private static final int LABEL_INDEX = PREFIX.length() + 3 * ID_DIGIT_COUNT + 1;

  /** The digits of a private name, which may follow a mistyped prefix. */
  private static final Pattern DIGITS =
      Pattern.compile("(?<!\\p{XDigit})\\p{XDigit}{" + 3 * ID_DIGIT_COUNT + "}:");

  private PrivateChannelNames() {}

  /** The same device and label always give the same name. */
  static String deriveName(DeviceIdentity creator, String label) {
    String normalized = ChannelNames.normalizeName(label);
    byte[] labelBytes = normalized.getBytes(StandardCharsets.UTF_8);
    if (LABEL_INDEX + labelBytes.length > ChannelNames.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the label of a private channel must have at most "
              + (ChannelNames.MAX_BYTES - LABEL_INDEX)
              + " UTF-8 bytes, got "
              + labelBytes.length);
    }
    ByteBuffer secret =
        ByteBuffer.wrap(ChannelCrypto.computeMac(creator.getPrivateKey(), "name", labelBytes));
    return PREFIX
        + creator.getMemberId()
        + Identifiers.formatHex(secret.getLong())
        + Identifiers.formatHex(secret.getLong())
        + ":"
        + normalized;
  }

  static boolean isPrivate(String name) {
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
  static boolean isMistyped(String name) {
    return !isPrivate(name)
        && (hasPrefix(name) || (name.length() > 3 * ID_DIGIT_COUNT && DIGITS.matcher(name).find()));
  }

  private static boolean hasPrefix(String name) {
    return name.regionMatches(true, 0, PREFIX, 0, PREFIX.length());
  }

  /** Refuses a mistyped private name, which would otherwise name an open channel. */
  static void checkPrefix(String name) {
    if (hasPrefix(name) && !isPrivate(name)) {
      throw new IllegalArgumentException(
          "the prefix '"
              + PREFIX
              + "' is reserved for the names of created private channels, got '"
              + name
              + "'");
    }
  }

  /** Refuses a name that has the id of {@code device} and that it cannot have created. */
  static void checkOwnName(DeviceIdentity device, String name) {
    if (isPrivate(name)
        && getCreator(name).equals(device.getMemberId())
        && !deriveName(device, name.substring(LABEL_INDEX)).equals(name)) {
      throw new IllegalArgumentException(
          "this device has not created private channel '"
              + name
              + "'; use the exact name that its creation returned");
    }
  }

  static MemberId getCreator(String name) {
    return MemberId.parse(name.substring(PREFIX.length(), PREFIX.length() + ID_DIGIT_COUNT));
  }

  /** Returns the id by which the headers of {@code author} in other channels name this one. */
  static ChannelId computeAlias(String name, MemberId author) {
    byte[] mac =
        ChannelCrypto.computeMac(
            name.getBytes(StandardCharsets.UTF_8),
            "alias",
            WireWriter.encodeValue(author::writeTo));
    return new ChannelId(ByteBuffer.wrap(mac).getLong());
  }
}
