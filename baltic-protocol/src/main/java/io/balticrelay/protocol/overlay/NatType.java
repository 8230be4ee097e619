package io.balticrelay.protocol.overlay;

/** How a member can be reached, as far as it has discovered. */
public enum NatType {
  /** Accepts unsolicited packets, and is therefore a contact. */
  PUBLIC,
  /** Can punch. Assumed until peers report different external ports. */
  CONE,
  /** Reaches only public members, or others through a relay. */
  SYMMETRIC
}
