package io.balticrelay.node;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Base64;

/** The text form of a revocation, in which an operator passes it to any member. */
public final class Revocations {
  private Revocations() {}

  /** Returns {@code revocation} in URL-safe base64. */
  public static String format(Revocation revocation) {
    return Base64.getUrlEncoder().encodeToString(WireWriter.encodeValue(revocation::writeTo));
  }

  /**
   * Parses the text of {@link #format}, without checking its signature.
   *
   * @throws IllegalArgumentException if the text is malformed
   */
  public static Revocation parse(String text) {
    try {
      return WireReader.decodeValue(
          ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)), Revocation::readFrom);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("malformed revocation: " + e.getMessage(), e);
    }
  }
}
