package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.workload.AccessLink;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hosts and what lies between their access links. It changes only between two windows, so every
 * thread may read it.
 */
public final class Network {
  /** External addresses are 100.64.0.0 plus the host's index. */
  private static final int FIRST_HOST_ADDRESS = 0x64400000;

  private static final int PRIVATE_HOST_ADDRESS = 0xC0A80002;

  /** The least one-way delay of an access link, which keeps the lookahead positive. */
  static final long MIN_DELAY_MICROS = 250;

  private final Engine engine;
  private final List<Host> hosts = new ArrayList<>();
  private long minDelayMicros = Long.MAX_VALUE;
  private int @Nullable [] groupByHost;

  public Network(Engine engine) {
    this.engine = engine;
  }

  public Host addHost(EventLoop loop, NatType natType, AccessLink link, long seed) {
    Host host = new Host(this, hosts.size(), loop, natType, seed);
    hosts.add(host);
    host.setLink(link);
    return host;
  }

  /** Drops packets between hosts of different groups; with null, ends the partition. */
  public void setPartition(int @Nullable [] groupByHost) {
    this.groupByHost = groupByHost;
  }

  boolean isConnected(Host first, Host second) {
    return groupByHost == null || groupByHost[first.index] == groupByHost[second.index];
  }

  void onDelayChanged(long delayMicros) {
    minDelayMicros = Math.min(minDelayMicros, delayMicros);
    engine.setLookaheadMicros(2 * minDelayMicros);
  }

  /** Returns the endpoint with {@code address}, or null if no host has that external address. */
  @Nullable Endpoint resolveAddress(InetSocketAddress address) {
    int index = ByteBuffer.wrap(address.getAddress().getAddress()).getInt() - FIRST_HOST_ADDRESS;
    return index >= 0 && index < hosts.size()
        ? new Endpoint(hosts.get(index), address.getPort())
        : null;
  }

  static InetSocketAddress createExternalAddress(int hostIndex, int port) {
    return createAddress(FIRST_HOST_ADDRESS + hostIndex, port);
  }

  static InetSocketAddress createPrivateAddress(int port) {
    return createAddress(PRIVATE_HOST_ADDRESS, port);
  }

  private static InetSocketAddress createAddress(int address, int port) {
    try {
      byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(address).array();
      return new InetSocketAddress(InetAddress.getByAddress(bytes), port);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("4 bytes are a valid IPv4 address", e);
    }
  }
}
