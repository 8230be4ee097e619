package io.balticrelay.protocol.wire;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.function.Function;

/** Values that people pass by hand: a prefix, and the encoding in URL-safe base64. */
public final class TokenText {
  private TokenText() {}

  public static String formatToken(String prefix, Consumer<WireWriter> encoder) {
    return prefix
        + Base64.getUrlEncoder().withoutPadding().encodeToString(WireWriter.encodeValue(encoder));
  }

  /**
   * Ignores all but printable ASCII: line breaks, byte-order marks and the zero bytes of UTF-16.
   *
   * @param description names the value in errors
   * @throws IllegalArgumentException if the text is malformed
   */
  public static <T> T parseToken(
      String description, String prefix, String text, Function<WireReader, T> decoder) {
    String token = text.replaceAll("[^!-~]", "");
    if (token.isEmpty()) {
      throw new IllegalArgumentException("the " + description + " is empty");
    }
    if (!token.startsWith(prefix)) {
      throw new IllegalArgumentException(
          "the " + description + " must start with '" + prefix + "'");
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(token.substring(prefix.length()));
      return WireReader.decodeValue(ByteBuffer.wrap(bytes), decoder);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("malformed " + description + ": " + e.getMessage(), e);
    }
  }
}
