package io.balticrelay.node.internal.codec;

import io.balticrelay.node.ChannelMembers;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.wire.TokenText;
import java.util.List;

/**
 * An appointment, and the unverified credentials of the devices that it lists and that have not
 * followed. Without credentials, the text equals that of {@link StatementText}.
 */
public record AppointmentText(Statement statement, List<Credential> credentials) {
  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  public static AppointmentText parseText(String text) {
    return TokenText.parseToken(
        "appointment",
        "",
        text,
        reader ->
            new AppointmentText(
                Statement.readFrom(reader),
                reader.hasRemaining()
                    ? reader.readList(ChannelMembers.MAX_MEMBER_COUNT, Credential::readFrom)
                    : List.of()));
  }

  public String formatText() {
    return TokenText.formatToken(
        "",
        writer -> {
          statement.writeTo(writer);
          if (!credentials.isEmpty()) {
            writer.writeList(credentials, Credential::writeTo);
          }
        });
  }
}
