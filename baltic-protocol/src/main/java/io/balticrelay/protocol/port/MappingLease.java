package io.balticrelay.protocol.port;

/** The right to create NAT mappings for one half of a birthday punch. */
public interface MappingLease {
  /** Charges {@code mappingCount} new mappings. Returns false if they must not be created. */
  boolean tryConsume(int mappingCount);

  /** Returns the unused mappings to the budget. Further calls have no effect. */
  void release();
}
