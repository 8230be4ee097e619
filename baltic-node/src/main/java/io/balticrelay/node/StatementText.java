package io.balticrelay.node;

import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Base64;

/** The text form of the authority's statements: URL-safe base64. */
final class StatementText {
  private StatementText() {}

  static String formatStatement(Statement statement) {
    return Base64.getUrlEncoder().encodeToString(WireWriter.encodeValue(statement::writeTo));
  }

  static Statement parseStatement(String description, String text) {
    try {
      return WireReader.decodeValue(
          ByteBuffer.wrap(Base64.getUrlDecoder().decode(text)), Statement::readFrom);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("malformed " + description + ": " + e.getMessage(), e);
    }
  }
}
