package io.balticrelay.testbed.workload;

import org.jspecify.annotations.Nullable;

/**
 * The network in front of a device's access link.
 *
 * @param natMappingLimit the pairs of a socket and a destination that the NAT keeps at once
 * @param natMappingSeconds how long the NAT keeps a mapping after its last outbound packet
 * @param isUdpBlocked whether only outbound TCP crosses the access link
 * @param site the name of a LAN that the device shares with others, or null
 */
public record LocalNetwork(
    int natMappingLimit, int natMappingSeconds, boolean isUdpBlocked, @Nullable String site) {
  public static final int MAX_NAT_MAPPING_LIMIT = 1_000_000;
  private static final int DEFAULT_NAT_MAPPING_SECONDS = 30;
  public static final LocalNetwork DEFAULT = new LocalNetwork(1_024, false, null);

  public LocalNetwork(int natMappingLimit, boolean isUdpBlocked, @Nullable String site) {
    this(natMappingLimit, DEFAULT_NAT_MAPPING_SECONDS, isUdpBlocked, site);
  }

  public LocalNetwork {
    Checks.requireValid(
        natMappingLimit >= 1 && natMappingLimit <= MAX_NAT_MAPPING_LIMIT,
        "nat_mapping_limit must be from 1 to %d, got %d",
        MAX_NAT_MAPPING_LIMIT,
        natMappingLimit);
    Checks.requireValid(
        natMappingSeconds >= 1,
        "nat_mapping_timeout_s must be at least 1, got %d",
        natMappingSeconds);
  }
}
