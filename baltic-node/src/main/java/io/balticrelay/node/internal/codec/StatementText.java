package io.balticrelay.node.internal.codec;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.wire.TokenText;

/** The text form of the authority's statements: URL-safe base64. */
public final class StatementText {
  private StatementText() {}

  public static String formatStatement(Statement statement) {
    return TokenText.formatToken("", statement::writeTo);
  }

  public static Statement parseStatement(String description, String text) {
    return TokenText.parseToken(description, "", text, Statement::readFrom);
  }
}
