package io.balticrelay.protocol.overlay;

/** The state of a device's access link, in either direction. */
public enum CongestionLevel {
  NORMAL,
  /** Packets have queued for seconds: the device takes on no optional work. */
  CONGESTED,
  /** The queue has persisted although the device took on no work: it sheds its current work. */
  OVERLOADED
}
