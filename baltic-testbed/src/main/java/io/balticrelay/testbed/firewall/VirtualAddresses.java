package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.nat.Ipv4Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The external addresses of emulated NATs. Each lies in the unroutable block 240.0.0.0/4 and
 * encodes the real socket behind it, so a firewall needs no table of devices, and a probe to a
 * random port reaches no foreign socket.
 *
 * <p>An address has 4 bits of prefix, 2 of site size, 10 of host index and 16 of real port. The
 * devices of a site have consecutive real ports, and share the external ports by residue.
 */
public final class VirtualAddresses {
  public static final int MAX_HOST_COUNT = 1_023;
  public static final int MAX_SITE_DEVICE_COUNT = 512;

  /**
   * The distance between two devices' real ports. A run reserves its range with the TCP ports
   * between.
   */
  public static final int PORT_STRIDE = 2;

  private static final int PREFIX = 0xF000_0000;
  private static final int SIZE_SHIFT = 26;
  private static final int HOST_MASK = 0x3FF;

  private final List<InetAddress> hosts;
  private final Set<InetAddress> hostSet;

  VirtualAddresses(List<InetAddress> hosts) {
    this.hosts = hosts;
    hostSet = new HashSet<>(hosts);
  }

  /**
   * Returns the number of real sockets that are reserved for a site of {@code deviceCount} devices.
   */
  public static int countSlots(int deviceCount) {
    return 1 << (3 * computeSizeClass(deviceCount));
  }

  static InetAddress encodeAddress(int hostIndex, int firstRealPort, int deviceCount) {
    return Ipv4Addresses.fromInt(
        PREFIX
            | (computeSizeClass(deviceCount) << SIZE_SHIFT)
            | (hostIndex << Short.SIZE)
            | firstRealPort);
  }

  static boolean isVirtual(InetSocketAddress address) {
    return (Ipv4Addresses.toInt(address.getAddress()) & PREFIX) == PREFIX;
  }

  /**
   * Returns the real socket that receives the packets to {@code address}, or null if it is outside
   * the fleet.
   */
  @Nullable InetSocketAddress findRealAddress(InetSocketAddress address) {
    if (!isVirtual(address)) {
      return hostSet.contains(address.getAddress()) ? address : null;
    }
    int bits = Ipv4Addresses.toInt(address.getAddress());
    int hostIndex = (bits >>> Short.SIZE) & HOST_MASK;
    int slot = address.getPort() % (1 << (3 * ((bits >>> SIZE_SHIFT) & 3)));
    return hostIndex < hosts.size()
        ? new InetSocketAddress(hosts.get(hostIndex), (bits + PORT_STRIDE * slot) & 0xFFFF)
        : null;
  }

  private static int computeSizeClass(int deviceCount) {
    return (Integer.SIZE - Integer.numberOfLeadingZeros(deviceCount - 1) + 2) / 3;
  }
}
