package io.balticrelay.testbed.firewall;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A NAT's mappings from remote addresses to indexes of external ports. Index 0 is the node's own.
 */
final class NatTable {
  static final long MAPPING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NatBehavior behavior;
  private final int portCount;
  private final Map<InetSocketAddress, Mapping> mappings = new HashMap<>();
  private int currentIndex;

  private int sweepThreshold = 64;

  NatTable(NatBehavior behavior, int portCount) {
    this.behavior = behavior;
    this.portCount = portCount;
  }

  /** Returns the index of the port from which a packet to {@code remote} leaves. */
  int mapOutbound(InetSocketAddress remote, long nowNanos) {
    if (behavior == NatBehavior.PUBLIC) {
      return currentIndex;
    }
    Mapping mapping = mappings.get(remote);
    if (mapping == null || mapping.isExpired(nowNanos)) {
      if (mappings.size() >= sweepThreshold) {
        mappings.values().removeIf(old -> old.isExpired(nowNanos));
        sweepThreshold = Math.max(sweepThreshold, 2 * mappings.size());
      }
      if (behavior == NatBehavior.SYMMETRIC) {
        advanceIndex();
      }
      mapping = new Mapping(currentIndex);
      mappings.put(remote, mapping);
    }
    mapping.lastSendNanos = nowNanos;
    return mapping.portIndex;
  }

  boolean acceptsInbound(InetSocketAddress remote, int portIndex, long nowNanos) {
    if (behavior == NatBehavior.PUBLIC) {
      return portIndex == currentIndex;
    }
    Mapping mapping = mappings.get(remote);
    return mapping != null && mapping.portIndex == portIndex && !mapping.isExpired(nowNanos);
  }

  /** A symmetric NAT never uses index 0, which peers know as the node's local address. */
  private void advanceIndex() {
    currentIndex = (currentIndex + 1) % portCount;
    if (currentIndex == 0 && behavior == NatBehavior.SYMMETRIC) {
      currentIndex = 1;
    }
  }

  private static final class Mapping {
    final int portIndex;
    long lastSendNanos;

    Mapping(int portIndex) {
      this.portIndex = portIndex;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - lastSendNanos > MAPPING_TIMEOUT_NANOS;
    }
  }
}
