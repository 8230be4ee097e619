package io.balticrelay.protocol.link;

import io.balticrelay.protocol.overlay.PeerDescriptor;

/** The order in which a member prefers its peers as neighbors, from the best. */
public enum PeerRanking {
  /** Stays online, and has an uplink that nobody else depends on. */
  LAPTOP,
  /** Its uplink is reserved for the members that need a contact or a relay. */
  PUBLIC_LAPTOP,
  PHONE,
  /** A direct path to it needs hundreds of probes, or does not exist. */
  SYMMETRIC_LAPTOP,
  SYMMETRIC_PHONE;

  public static PeerRanking rankPeer(PeerDescriptor self, PeerDescriptor peer) {
    if (peer.isSymmetric()) {
      return peer.isLaptop() ? SYMMETRIC_LAPTOP : SYMMETRIC_PHONE;
    }
    if (!peer.isLaptop()) {
      return PHONE;
    }
    // Every link of a member behind a symmetric NAT starts on a public uplink in any case.
    return peer.isPublic() && !self.isSymmetric() ? PUBLIC_LAPTOP : LAPTOP;
  }

  /** Returns whether such a peer stays online, is reached directly, and can broker for others. */
  public boolean isBackbone() {
    return this == LAPTOP || this == PUBLIC_LAPTOP;
  }
}
