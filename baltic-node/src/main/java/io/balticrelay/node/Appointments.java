package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.codec.AppointmentText;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.RosterCopy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The text by which the authority replaces the administrator of a private channel. */
public final class Appointments {
  private Appointments() {}

  /**
   * Returns a signed appointment for {@link BalticNode#applyAppointment}, in URL-safe base64. It
   * includes the credentials that {@code authority} has of the listed devices that have not
   * followed.
   *
   * @param roster only its members remain, so take it from a caught-up member
   * @throws IllegalArgumentException if {@code roster} is of a device that has received none, or is
   *     full and lacks {@code administrator}
   */
  public static String signAppointment(
      Authority authority, String channel, MemberId administrator, ChannelMembers roster) {
    return signAppointment(authority, channel, administrator, roster, System.currentTimeMillis());
  }

  static String signAppointment(
      Authority authority,
      String channel,
      MemberId administrator,
      ChannelMembers roster,
      long minVersion) {
    if (roster.version() == 0
        && (roster.members().isEmpty()
            || roster.unconfirmedMembers().contains(roster.administrator()))) {
      throw new IllegalArgumentException(
          "no roster has arrived at this device, so an appointment would remove every member;"
              + " check the name, and wait until a carrier of the channel is in reach");
    } else if (!roster.members().contains(administrator)
        && roster.members().size() >= ChannelMembers.MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "a private channel has at most "
              + ChannelMembers.MAX_MEMBER_COUNT
              + " members; appoint one of them instead of "
              + administrator);
    }
    String kind = ChannelRoster.APPOINTMENT_KIND;
    ChannelId id = ChannelNames.toChannelId(channel);
    long version = authority.reserveVersion(id, Math.max(roster.version() + 1, minVersion));
    ByteString body =
        RosterCopy.encodeBody(roster.members(), roster.version(), roster.readmissionVersions());
    byte[] subject = Statement.encodeSubject(id, kind, administrator.value(), version, body);
    ByteString signature =
        ByteString.copyFrom(authority.signStatement(Statement.SIGNATURE_KIND, subject));
    Statement statement =
        new Statement(kind, administrator.value(), version, body, null, signature);
    return new AppointmentText(statement, findCredentials(authority, administrator, roster))
        .formatText();
  }

  private static List<Credential> findCredentials(
      Authority authority, MemberId administrator, ChannelMembers roster) {
    List<MemberId> members = new ArrayList<>(roster.unconfirmedMembers());
    if (!roster.members().contains(administrator)) {
      members.add(administrator);
    }
    List<Credential> credentials = new ArrayList<>();
    for (MemberId member : members) {
      try {
        Credential credential = authority.findCredential(member);
        if (credential != null) {
          credentials.add(credential);
        }
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the credential of member " + member, e);
      }
    }
    return credentials;
  }
}
