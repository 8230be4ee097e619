package io.balticrelay.testbed.firewall;

/** How a simulated NAT maps and filters packets. */
public enum NatBehavior {
  /** Filters nothing. */
  PUBLIC,
  /** One external port; accepts packets only from addresses and ports that it has sent to. */
  CONE,
  /** Filters like {@link #CONE}, and uses another external port for each destination. */
  SYMMETRIC
}
