package io.balticrelay.transport;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Lists the addresses at which a socket can be reached without a NAT. */
final class LocalAddresses {
  private static final int MAX_ADDRESS_COUNT = 4;

  private LocalAddresses() {}

  /** Expands a wildcard to the interfaces' routable addresses, or to loopback if there is none. */
  static List<InetSocketAddress> expandWildcard(InetSocketAddress bound) {
    if (!bound.getAddress().isAnyLocalAddress()) {
      return List.of(bound);
    }
    List<InetSocketAddress> addresses = new ArrayList<>();
    try {
      for (NetworkInterface device : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        for (InetAddress host : Collections.list(device.getInetAddresses())) {
          if (!host.isLoopbackAddress() && !host.isLinkLocalAddress() && device.isUp()) {
            // IPv4 first: a device often has many IPv6 addresses.
            int index = host instanceof Inet4Address ? 0 : addresses.size();
            addresses.add(index, new InetSocketAddress(host, bound.getPort()));
          }
        }
      }
    } catch (SocketException e) {
      addresses.clear(); // The device is offline, or an interface vanished meanwhile.
    }
    return addresses.isEmpty()
        ? List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), bound.getPort()))
        : List.copyOf(addresses.subList(0, Math.min(addresses.size(), MAX_ADDRESS_COUNT)));
  }
}
