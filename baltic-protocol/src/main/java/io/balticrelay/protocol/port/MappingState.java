package io.balticrelay.protocol.port;

/** The result of a test of one NAT mapping. */
public enum MappingState {
  PRESENT,
  ABSENT,
  /** The server is silent, the external address has changed, or the NAT defeats the test. */
  UNKNOWN
}
