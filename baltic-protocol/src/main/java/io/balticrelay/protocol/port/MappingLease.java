package io.balticrelay.protocol.port;

/** The right to create NAT mappings for one half of a birthday punch. */
public interface MappingLease {
  /**
   * The cone end's probes in one round. It serves many members, so its mappings are the scarcer
   * ones.
   */
  int PROBE_COUNT = 448;

  /** The symmetric end's sockets in one stage, which meets a probe 59 times in 100. */
  int SOCKET_COUNT = 128;

  /** Mappings are created, and checked against the NAT's limit, in batches of this size. */
  int BATCH_SIZE = 32;

  /** Returns how many mappings are reserved and not yet consumed. */
  default int getReservedCount() {
    return 0;
  }

  /** Charges {@code mappingCount} new mappings. Returns false if they must not be created. */
  boolean tryConsume(int mappingCount);

  /** Reports that the NAT was full, and has not created {@code mappingCount} consumed mappings. */
  default void onNatFull(int mappingCount) {}

  /** Reports, once, whether the NAT holds enough sockets for the peer's probes to be worthwhile. */
  default void onSocketsTested(boolean areOpen) {}

  /** Returns the unused mappings to the budget. Further calls have no effect. */
  void release();
}
