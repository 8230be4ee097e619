package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;

/** The text by which the authority replaces the administrator of a private channel. */
public final class Appointments {
  private Appointments() {}

  /**
   * Returns a signed appointment for {@link BalticNode#applyAppointment}, in URL-safe base64.
   *
   * @param roster it replaces the earlier administrator's, so take it from a caught-up member
   */
  public static String signAppointment(
      Authority authority, String channel, MemberId administrator, ChannelMembers roster) {
    String kind = ChannelRoster.APPOINTMENT_KIND;
    long version = Math.max(roster.version() + 1, System.currentTimeMillis());
    ByteString body = ChannelRoster.encodeRoster(roster);
    byte[] subject =
        Statement.encodeSubject(
            ChannelNames.toChannelId(channel), kind, administrator.value(), version, body);
    ByteString signature =
        ByteString.copyFrom(authority.signStatement(Statement.SIGNATURE_KIND, subject));
    return StatementText.formatStatement(
        new Statement(kind, administrator.value(), version, body, null, signature));
  }
}
