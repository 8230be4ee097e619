package io.balticrelay.node;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.wire.TokenText;

/**
 * The text form of a device's credential, with which an administrator adds it to a private channel.
 * It identifies the device, and gives no access.
 */
public final class Credentials {
  private static final String PREFIX = "baltic-credential-1.";

  private Credentials() {}

  /** Returns {@code credential} as URL-safe text. */
  public static String formatCredential(Credential credential) {
    return TokenText.formatToken(PREFIX, credential::writeTo);
  }

  /**
   * Parses the text of {@link #formatCredential}, without checking its signature.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static Credential parseCredential(String text) {
    return TokenText.parseToken("credential", PREFIX, text, Credential::readFrom);
  }
}
