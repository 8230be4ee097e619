package io.balticrelay.protocol.signaling;

/** How much a member needs a direct path, in ascending order, and its limits on NAT mappings. */
public enum LinkPriority {
  /** The link works through its relay. */
  UPGRADE(448, 448, 896),
  /**
   * The relay's uplink limits a catch-up. 896 leaves an eighth of a NAT of 1,024 to other flows.
   */
  CATCH_UP(640, 896, 2 * 896),
  /** No relay works, and a scope has no link or is split. That is worth filling a small NAT. */
  ISOLATED(896, 3 * 896, 3 * 896);

  final int shortTermLimit;
  final int longTermLimit;

  /** A cone NAT sends all probes from one port, so a carrier's quota of ports does not bind. */
  final int coneLongTermLimit;

  LinkPriority(int shortTermLimit, int longTermLimit, int coneLongTermLimit) {
    this.coneLongTermLimit = coneLongTermLimit;
    this.shortTermLimit = shortTermLimit;
    this.longTermLimit = longTermLimit;
  }
}
