package io.balticrelay.node;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.MemberId;

/**
 * Signs appointments in virtual time, with increasing versions, as an authority's directory does.
 */
public final class VirtualAppointments {
  private final Authority authority;
  private long lastVersion;

  public VirtualAppointments(Authority authority) {
    this.authority = authority;
  }

  public String signAppointment(
      String channel, MemberId administrator, ChannelMembers roster, long timeMillis) {
    lastVersion = Math.max(timeMillis, 1 + Math.max(lastVersion, roster.version()));
    return Appointments.signAppointment(authority, channel, administrator, roster, lastVersion);
  }
}
