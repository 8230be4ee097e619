package io.balticrelay.protocol.port;

import java.net.InetSocketAddress;

/** One path over which this device may reach a peer: where it sends packets, and how. */
public record Candidate(Kind kind, InetSocketAddress address) {
  /** The kinds of path, from the best to the worst. */
  public enum Kind {
    /** UDP to the peer's own address: on a LAN, on IPv4 or IPv6, or mapped by its NAT. */
    DIRECT,
    /** UDP to a member that has opened a relay for the ticket. */
    RELAY,
    /** TCP to the peer's own address. */
    TCP,
    /** TCP to a member that has opened a relay for the ticket. */
    RELAY_TCP,
    /** The path of another connection, whose peer has opened a relay for the ticket. */
    TUNNEL
  }

  public static Candidate createDirect(InetSocketAddress address) {
    return new Candidate(Kind.DIRECT, address);
  }

  public boolean isRelayed() {
    return kind == Kind.RELAY || kind == Kind.RELAY_TCP || kind == Kind.TUNNEL;
  }

  public boolean isTcp() {
    return kind == Kind.TCP || kind == Kind.RELAY_TCP;
  }
}
