package io.balticrelay.protocol.wire;

/**
 * One of a connection's independent, reliable, ordered streams, by descending priority. Frames of
 * different lanes may overtake each other.
 */
public enum Lane {
  /** Membership and handshakes: the only lane that a signaling connection may use. */
  CONTROL,
  /** Broadcast, digests, requests and acknowledgements. */
  LIVE,
  /** Catch-up payloads. */
  BULK
}
