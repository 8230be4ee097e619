package io.balticrelay.protocol.port;

/** The right to create NAT mappings for one half of a birthday punch. */
public interface MappingLease {
  /** The cone end's probes. It serves many members, so its mappings are the scarcer ones. */
  int PROBE_COUNT = 448;

  /** The symmetric end's sockets in one stage, which meets a probe 59 times in 100. */
  int SOCKET_COUNT = 128;

  /** Charges {@code mappingCount} new mappings. Returns false if they must not be created. */
  boolean tryConsume(int mappingCount);

  /** Returns the unused mappings to the budget. Further calls have no effect. */
  void release();
}
