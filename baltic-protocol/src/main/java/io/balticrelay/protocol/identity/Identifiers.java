package io.balticrelay.protocol.identity;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Derivation and text form of 64-bit identifiers. */
public final class Identifiers {
  private static final int HEX_DIGIT_COUNT = 16;

  /** The lookup of a digest costs six times the hash of a key. */
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Identifiers::createDigest);

  private Identifiers() {}

  /** Returns the first 8 bytes of the SHA-256 hash of {@code bytes}. */
  public static long hashToLong(byte[] bytes) {
    return ByteBuffer.wrap(DIGEST.get().digest(bytes)).getLong();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the platform has no SHA-256 provider", e);
    }
  }

  public static String formatHex(long value) {
    String digits = Long.toHexString(value);
    return "0000000000000000".substring(digits.length()) + digits;
  }

  /** Parses exactly 16 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static long parseHex(String text) {
    if (text.length() != HEX_DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "an identifier must have 16 hexadecimal digits, got " + text.length() + " characters");
    }
    // parseUnsignedLong alone would accept a plus sign and non-ASCII digits.
    if (!text.chars().allMatch(digit -> digit < 0x80 && Character.digit(digit, 16) >= 0)) {
      throw new NumberFormatException(
          "an identifier must have only hexadecimal digits, got \"" + text + "\"");
    }
    return Long.parseUnsignedLong(text, 16);
  }

  /** Returns the SplitMix64 output for the state {@code value}. It is not cryptographic. */
  public static long mixBits(long value) {
    long mixed = value + 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
