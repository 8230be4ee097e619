package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.overlay.PeerDescriptor;

/** Tells which relayed links deserve the few punches that the NATs of their ends afford. */
public interface PunchPolicy {
  /** Reads the progress of the catch-ups, on which the other methods depend. */
  void updateDemand();

  /** Returns whether a relay would limit the largest running catch-up from {@code peer}. */
  boolean isMajorSource(PeerDescriptor peer);

  /** Returns how long a link to {@code peer} leaves the mappings to better sources. */
  long getDelayMillis(PeerDescriptor peer);

  /** Returns whether {@code peer} lacks a channel whose backlog is unknown, or is the largest. */
  boolean mayLackLargestBacklog(PeerDescriptor peer);

  /** Returns whether {@code peer} cannot end the catch-up in time, and another candidate can. */
  boolean isTooSlow(PeerDescriptor peer);

  /** Returns whether {@code peer} is a source that the catch-up can do without. */
  boolean isRedundantSource(PeerDescriptor peer);

  /** Returns the downlink as an uplink's class, or 0 if it is not known to limit a catch-up. */
  int getDownlinkClass();

  /** Assumes {@code downlinkClass}, which may be 0, until a catch-up measures the downlink. */
  void setDownlinkClass(int downlinkClass);
}
