package io.balticrelay.node;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.wire.TokenText;

/** The text form of a revocation, in which an operator passes it to any member. */
public final class Revocations {
  /** The text of version 1 has no prefix, and base64 has no colon. */
  private static final String PREFIX = "revocation2:";

  private Revocations() {}

  /** Returns {@code revocation} as a prefix and URL-safe base64. */
  public static String format(Revocation revocation) {
    return TokenText.formatToken(PREFIX, revocation::writeTo);
  }

  /**
   * Parses the text of {@link #format} or of an earlier release, without checking its signature.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static Revocation parse(String text) {
    return text.contains(":")
        ? TokenText.parseToken("revocation", PREFIX, text, Revocation::readFrom)
        : TokenText.parseToken("revocation", "", text, Revocation::readLegacyFrom);
  }
}
