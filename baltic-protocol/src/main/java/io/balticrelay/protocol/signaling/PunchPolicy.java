package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.overlay.PeerDescriptor;

/** Tells which relayed links deserve the few punches that the NATs of their ends afford. */
public interface PunchPolicy {
  /** Returns whether a relay would limit the largest running catch-up from {@code peer}. */
  boolean isMajorSource(PeerDescriptor peer);

  /** Returns how long a link to {@code peer} leaves the mappings to better sources. */
  long getDelayMillis(PeerDescriptor peer);

  /** Returns whether {@code peer} is a fast source, and the catch-up has a direct one already. */
  boolean isRedundantSource(PeerDescriptor peer);
}
