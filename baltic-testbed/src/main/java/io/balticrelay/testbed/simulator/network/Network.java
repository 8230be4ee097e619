package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.nat.Ipv4Addresses;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.PartitionTimeline;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The hosts and what lies between their access links. It changes only between two windows, so every
 * thread may read it.
 */
public final class Network {
  /** External addresses are 198.18.0.0 plus the host's index. */
  private static final int FIRST_HOST_ADDRESS = 0xC6120000;

  /** The least one-way delay of an access link, which keeps the lookahead positive. */
  static final long MIN_DELAY_MICROS = 250;

  private final Engine engine;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<String, Gateway> gatewaysBySite = new HashMap<>();
  private long minDelayMicros = Long.MAX_VALUE;
  private int @Nullable [] groupByHost;
  private boolean isPartitionPartial;

  public Network(Engine engine) {
    this.engine = engine;
  }

  /** Adds a host with a gateway of its own, on a network without restrictions. */
  public Host addHost(EventLoop loop, NatType natType, AccessLink link, long seed) {
    return addHost(loop, natType, link, LocalNetwork.DEFAULT, seed);
  }

  /** Adds a host. All hosts of a site must have the same {@code loop}, NAT and link. */
  public Host addHost(
      EventLoop loop, NatType natType, AccessLink link, LocalNetwork localNetwork, long seed) {
    Supplier<Gateway> createGateway = () -> new Gateway(natType, localNetwork, ~seed);
    String site = localNetwork.site();
    Gateway gateway =
        site == null
            ? createGateway.get()
            : gatewaysBySite.computeIfAbsent(site, unused -> createGateway.get());
    Host host = new Host(this, hosts.size(), loop, gateway, localNetwork.isUdpBlocked(), seed);
    hosts.add(host);
    gateway.hosts.add(host);
    host.setLink(link);
    return host;
  }

  /** Starts {@code partition}, or with null ends the last one. */
  public void setPartition(Event.@Nullable Partition partition) {
    groupByHost = partition == null ? null : partition.getGroupByDevice(hosts.size());
    isPartitionPartial = partition != null && partition.isPartial();
  }

  boolean isConnected(Host first, Host second) {
    return groupByHost == null
        || !PartitionTimeline.areGroupsSeparated(
            groupByHost[first.index], groupByHost[second.index], isPartitionPartial);
  }

  void onDelayChanged(long delayMicros) {
    minDelayMicros = Math.min(minDelayMicros, delayMicros);
    engine.setLookaheadMicros(2 * minDelayMicros);
  }

  static InetSocketAddress createExternalAddress(int hostIndex, int port) {
    return new InetSocketAddress(createPublicAddress(hostIndex), port);
  }

  /** Returns the host whose own or whose gateway's public address is {@code address}, or null. */
  @Nullable Host findPublicHost(InetAddress address) {
    int index = Ipv4Addresses.toInt(address) - FIRST_HOST_ADDRESS;
    return index >= 0 && index < hosts.size() ? hosts.get(index) : null;
  }

  static InetAddress createPublicAddress(int hostIndex) {
    return Ipv4Addresses.fromInt(FIRST_HOST_ADDRESS + hostIndex);
  }
}
