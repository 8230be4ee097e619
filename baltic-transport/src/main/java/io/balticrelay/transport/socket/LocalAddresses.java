package io.balticrelay.transport.socket;

import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The device's interfaces as a socket sees them, read again when the last reading is old. */
public final class LocalAddresses {
  private static final int MAX_ADDRESS_COUNT = 16;
  private static final long CACHE_NANOS = 2_000_000_000L;
  private static final String[] BRIDGE_NAME_PREFIXES = {
    "docker", "br-", "veth", "virbr", "vmnet", "cni", "lxc"
  };

  final LinkLocalScopes scopes = new LinkLocalScopes();

  private final InetSocketAddress bound;
  private final SocketSettings.@Nullable EmulatedInterface emulatedInterface;
  private final Consumer<List<InetSocketAddress>> changeListener;
  private final List<InterfaceAddress> prefixes = new ArrayList<>();
  private List<InetSocketAddress> addresses = List.of();
  private long readNanos;

  LocalAddresses(
      InetSocketAddress bound,
      SocketSettings.@Nullable EmulatedInterface emulatedInterface,
      Consumer<List<InetSocketAddress>> changeListener) {
    this.emulatedInterface = emulatedInterface;
    this.bound = bound;
    this.changeListener = changeListener;
  }

  /** Expands a wildcard to the routable addresses, the likeliest first, or else to loopback. */
  List<InetSocketAddress> getAddresses() {
    if (emulatedInterface != null) {
      return List.of(new InetSocketAddress(emulatedInterface.address(), bound.getPort()));
    }
    if (addresses.isEmpty() || System.nanoTime() - readNanos > CACHE_NANOS) {
      readInterfaces();
      readNanos = System.nanoTime();
      List<InetSocketAddress> previous = addresses;
      addresses = bound.getAddress().isAnyLocalAddress() ? expandWildcard() : List.of(bound);
      if (!addresses.equals(previous)) {
        changeListener.accept(addresses);
      }
    }
    return addresses;
  }

  boolean isOnLink(InetAddress address) {
    if (emulatedInterface != null) {
      return sharesPrefix(
          emulatedInterface.address().getAddress(),
          address.getAddress(),
          emulatedInterface.prefixBits());
    }
    getAddresses();
    if (scopes.isOnLink(address)) {
      return true;
    }
    for (InterfaceAddress prefix : prefixes) {
      if (sharesPrefix(
          prefix.getAddress().getAddress(),
          address.getAddress(),
          prefix.getNetworkPrefixLength())) {
        return true;
      }
    }
    return false;
  }

  /** Behind an emulated interface, loopback addresses stand for other devices. */
  boolean isDistant(InetAddress address) {
    return (emulatedInterface != null || !address.isLoopbackAddress()) && !isOnLink(address);
  }

  /** Returns whether two addresses are of one family and agree in {@code bitCount} leading bits. */
  public static boolean sharesPrefix(byte[] first, byte[] second, int bitCount) {
    if (first.length != second.length || bitCount < 1 || bitCount > Byte.SIZE * first.length) {
      return false;
    }
    for (int bit = 0; bit < bitCount; bit++) {
      if (((first[bit / Byte.SIZE] ^ second[bit / Byte.SIZE]) & (0x80 >> (bit % Byte.SIZE))) != 0) {
        return false;
      }
    }
    return true;
  }

  boolean canReach(InetAddress address) {
    for (InetSocketAddress local : getAddresses()) {
      InetAddress host = local.getAddress();
      if ((host instanceof Inet4Address) == (address instanceof Inet4Address)
          && (!(host.isLoopbackAddress() || isLinkLocalIpv6(host)) || local.equals(bound))) {
        return true;
      }
    }
    return bound.getAddress().isAnyLocalAddress()
        && (address.isLoopbackAddress() || address.isLinkLocalAddress());
  }

  private void readInterfaces() {
    prefixes.clear();
    if (bound.getAddress().isLoopbackAddress()) {
      return;
    }
    List<InterfaceAddress> bridgePrefixes = new ArrayList<>();
    List<InterfaceAddress> linkLocalPrefixes = new ArrayList<>();
    List<InterfaceAddress> bridgeLinkLocalPrefixes = new ArrayList<>();
    List<InterfaceAddress> lanLinkLocalPrefixes = new ArrayList<>();
    try {
      Enumeration<NetworkInterface> devices = NetworkInterface.getNetworkInterfaces();
      while (devices != null && devices.hasMoreElements()) {
        NetworkInterface device = devices.nextElement();
        boolean isBridge = isBridge(device.getName());
        if (isBridge) {
          readInterface(device, bridgePrefixes, bridgeLinkLocalPrefixes);
        } else {
          readInterface(
              device, prefixes, isLinkLocalLan(device) ? lanLinkLocalPrefixes : linkLocalPrefixes);
        }
      }
    } catch (SocketException e) {
      LoggerFactory.getLogger(LocalAddresses.class).debug("Cannot list all interfaces", e);
    }
    // A link-local address is named to peers only if its LAN or the device has no other.
    prefixes.addAll(lanLinkLocalPrefixes);
    linkLocalPrefixes.addAll(0, lanLinkLocalPrefixes);
    if (prefixes.isEmpty() && !linkLocalPrefixes.isEmpty()) {
      prefixes.add(linkLocalPrefixes.get(0));
    }
    prefixes.addAll(bridgePrefixes);
    linkLocalPrefixes.addAll(bridgeLinkLocalPrefixes);
    List<Integer> scopeIds = new ArrayList<>();
    linkLocalPrefixes.forEach(
        prefix -> scopeIds.add(((Inet6Address) prefix.getAddress()).getScopeId()));
    scopes.setScopeIds(scopeIds);
  }

  private void readInterface(
      NetworkInterface device,
      List<InterfaceAddress> target,
      List<InterfaceAddress> linkLocalTarget)
      throws SocketException {
    for (InterfaceAddress prefix : device.getInterfaceAddresses()) {
      InetAddress host = prefix.getAddress();
      boolean isIpv4 = host instanceof Inet4Address;
      if (!host.isLoopbackAddress() && device.isUp()) {
        List<InterfaceAddress> list = isLinkLocalIpv6(host) ? linkLocalTarget : target;
        // IPv4 first: a device often has many IPv6 addresses.
        list.add(isIpv4 ? 0 : list.size(), prefix);
      }
    }
  }

  /** Returns whether {@code device} is on a LAN that has assigned it no address. */
  private static boolean isLinkLocalLan(NetworkInterface device) throws SocketException {
    for (InterfaceAddress prefix : device.getInterfaceAddresses()) {
      if (!isLinkLocalIpv6(prefix.getAddress())) {
        return false;
      }
    }
    return device.supportsMulticast() && !device.isPointToPoint();
  }

  private static boolean isLinkLocalIpv6(InetAddress host) {
    return host instanceof Inet6Address && host.isLinkLocalAddress();
  }

  private static boolean isBridge(String name) {
    for (String prefix : BRIDGE_NAME_PREFIXES) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private List<InetSocketAddress> expandWildcard() {
    List<InetSocketAddress> expanded = new ArrayList<>();
    for (InterfaceAddress prefix :
        prefixes.subList(0, Math.min(prefixes.size(), MAX_ADDRESS_COUNT))) {
      expanded.add(new InetSocketAddress(prefix.getAddress(), bound.getPort()));
    }
    return expanded.isEmpty()
        ? List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), bound.getPort()))
        : List.copyOf(expanded);
  }
}
