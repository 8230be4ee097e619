package io.balticrelay.protocol.overlay;

/** Whether the members on this member's LAN are linked to the fleet. The defaults have no LAN. */
public interface LanState {
  LanState NO_LAN = new LanState() {};

  /** Returns whether no link of this member, or of those that it reaches, leaves the LAN. */
  default boolean isLanOnly() {
    return false;
  }

  /** Returns false only for a LAN-only member that has found no path beyond its LAN. */
  default boolean mayReachFleet() {
    return true;
  }

  /**
   * Returns whether this member has a link on its LAN, and has just entered or ceased to be
   * LAN-only. {@link Overlay#isSettled} may then describe only the LAN.
   */
  default boolean isEntryPending() {
    return false;
  }
}
