package io.balticrelay.testbed.firewall;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A device's position in the emulated network.
 *
 * @param hosts the real addresses of the fleet's machines
 * @param lanIndex the device's index among the {@code siteDeviceCount} devices of its site
 * @param siteFile the state that the processes of a site share; null for a device that is alone
 */
public record Placement(
    List<InetAddress> hosts,
    int hostIndex,
    int lanIndex,
    int siteDeviceCount,
    @Nullable Path siteFile) {
  /** A device that is alone behind its NAT, in a fleet on loopback. */
  public static final Placement LOOPBACK =
      new Placement(List.of(InetAddress.getLoopbackAddress()), 0, 0, 1, null);
}
