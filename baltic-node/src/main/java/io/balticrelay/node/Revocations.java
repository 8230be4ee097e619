package io.balticrelay.node;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.wire.TokenText;

/** The text form of a revocation, in which an operator passes it to any member. */
public final class Revocations {
  private Revocations() {}

  /** Returns {@code revocation} in URL-safe base64. */
  public static String format(Revocation revocation) {
    return TokenText.formatToken("", revocation::writeTo);
  }

  /**
   * Parses the text of {@link #format}, without checking its signature.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static Revocation parse(String text) {
    return TokenText.parseToken("revocation", "", text, Revocation::readFrom);
  }
}
