package io.balticrelay.protocol.identity;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Derivation and text form of 64-bit identifiers. */
public final class Identifiers {
  private static final int HEX_DIGIT_COUNT = 16;

  private Identifiers() {}

  /** Returns the first 8 bytes of the SHA-256 hash of {@code bytes}. */
  public static long hashToLong(byte[] bytes) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the platform has no SHA-256 provider", e);
    }
  }

  public static String formatHex(long value) {
    return HexFormat.of().toHexDigits(value);
  }

  /** Parses exactly 16 hexadecimal digits, or throws {@link IllegalArgumentException}. */
  public static long parseHex(String text) {
    if (text.length() != HEX_DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "an identifier must have 16 hexadecimal digits, got " + text.length() + " characters");
    }
    return HexFormat.fromHexDigitsToLong(text);
  }

  /** Returns the SplitMix64 output for the state {@code value}. It is not cryptographic. */
  public static long mixBits(long value) {
    long mixed = value + 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
