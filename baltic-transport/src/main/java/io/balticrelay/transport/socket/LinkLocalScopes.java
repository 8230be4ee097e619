package io.balticrelay.transport.socket;

import io.balticrelay.protocol.collection.BoundedCollections;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Selects the interface for a link-local IPv6 address, which tickets name without its scope. */
final class LinkLocalScopes {
  private static final int MAX_HOST_COUNT = 1024;

  /** The interface on which each host's last packet arrived, the least recent host first. */
  private final Map<InetAddress, Integer> scopeIdsByHost = new LinkedHashMap<>(16, 0.75f, true);

  private List<Integer> scopeIds = List.of();

  /** Sets the interfaces that have a link-local address. The first is the default. */
  void setScopeIds(List<Integer> scopeIds) {
    this.scopeIds = scopeIds;
    scopeIdsByHost.values().retainAll(scopeIds);
  }

  boolean isOnLink(InetAddress host) {
    return host instanceof Inet6Address && host.isLinkLocalAddress() && !scopeIds.isEmpty();
  }

  void recordSource(InetAddress host) {
    if (isOnLink(host) && hasValidScope(host)) {
      scopeIdsByHost.put(host, ((Inet6Address) host).getScopeId());
      BoundedCollections.evictEldest(scopeIdsByHost, MAX_HOST_COUNT);
    }
  }

  /** Gives a link-local IPv6 {@code address} a scope, unless it names a present interface. */
  InetSocketAddress addScope(InetSocketAddress address) {
    InetAddress host = address.getAddress();
    if (!isOnLink(host) || hasValidScope(host)) {
      return address;
    }
    int scopeId = scopeIdsByHost.getOrDefault(host, scopeIds.get(0));
    try {
      return new InetSocketAddress(
          Inet6Address.getByAddress(null, host.getAddress(), scopeId), address.getPort());
    } catch (UnknownHostException e) {
      throw new IllegalStateException("the address " + host + " does not have 16 bytes", e);
    }
  }

  private boolean hasValidScope(InetAddress host) {
    return scopeIds.contains(((Inet6Address) host).getScopeId());
  }
}
