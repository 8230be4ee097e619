package io.balticrelay.protocol.signaling;

/** How much a member needs a direct path to a peer, in ascending order. */
public enum LinkPriority {
  /** The link works through its relay. */
  UPGRADE,
  /** The relay's uplink limits a catch-up. */
  CATCH_UP,
  /** No relay is available, and a scope has no link or is split. */
  ISOLATED
}
