package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.nat.Ipv4Addresses;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.workload.AccessLink;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A device's network interface behind its gateway, with the sockets of its current process. */
public final class Host {
  /** The port of each device's main socket. */
  public static final int LISTEN_PORT = 4000;

  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final int EPHEMERAL_PORT_COUNT = 28_232;

  final Network network;
  final int index;
  final EventLoop loop;
  final SplittableRandom random;
  final Gateway gateway;
  final int lanIndex;
  final boolean isUdpBlocked;
  final InetAddress externalAddress;
  final Map<Integer, SimulatedSocket> sockets = new HashMap<>();
  final Map<Integer, SimulatedTcpStream.Acceptor> acceptors = new HashMap<>();
  final Set<SimulatedTcpStream> streams = new LinkedHashSet<>();
  long sentBytes;
  long receivedBytes;
  private final InetAddress interfaceAddress;
  private boolean isReachable = true;

  Host(
      Network network,
      int index,
      EventLoop loop,
      Gateway gateway,
      boolean isUdpBlocked,
      long seed) {
    this.network = network;
    this.index = index;
    this.loop = loop;
    this.gateway = gateway;
    this.isUdpBlocked = isUdpBlocked;
    random = new SplittableRandom(seed);
    lanIndex = gateway.hosts.size();
    externalAddress =
        gateway.nat == null || lanIndex == 0
            ? Network.createPublicAddress(index)
            : gateway.hosts.get(0).externalAddress;
    interfaceAddress =
        gateway.nat == null ? externalAddress : Ipv4Addresses.createLanAddress(lanIndex);
  }

  /** Binds a UDP socket to {@code port}, or with 0 to an ephemeral port. */
  public SimulatedSocket openSocket(
      int port, VirtualProcess process, SimulatedSocket.Receiver receiver) {
    SimulatedSocket socket =
        new SimulatedSocket(this, port == 0 ? drawEphemeralPort() : port, process, receiver);
    if (sockets.putIfAbsent(socket.getLocalPort(), socket) != null) {
      throw new IllegalStateException("port " + port + " is already bound");
    }
    return socket;
  }

  /** Accepts TCP connections on {@code port}, whose events all go to {@code listener}. */
  public void listenTcp(int port, VirtualProcess process, SimulatedTcpStream.Listener listener) {
    acceptors.put(port, new SimulatedTcpStream.Acceptor(process, listener));
  }

  public SimulatedTcpStream connectTcp(
      InetSocketAddress address, VirtualProcess process, SimulatedTcpStream.Listener listener) {
    return SimulatedTcpStream.connectStream(this, address, process, listener);
  }

  /** Closes all sockets and resets all streams, as the death of their process does. */
  public void closeSockets() {
    sockets.clear();
    acceptors.clear();
    List.copyOf(streams).forEach(SimulatedTcpStream::resetStream);
  }

  /**
   * Returns the address that the device itself sees. Behind a NAT it is private, and other LANs use
   * it too.
   */
  public InetAddress getInterfaceAddress() {
    return interfaceAddress;
  }

  /** Returns whether {@code address} is in the subnet of the interface. */
  public boolean isOnLink(InetAddress address) {
    if (gateway.nat != null) {
      return Ipv4Addresses.findLanIndex(address) >= 0;
    }
    Host other = network.findPublicHost(address);
    return other != null && other.gateway == gateway;
  }

  /**
   * Returns the host, or a host of the gateway, that a packet to {@code address} goes to. NATs do
   * not hairpin.
   */
  @Nullable Host findRoute(InetAddress address) {
    if (!isReachable) {
      return null;
    }
    Host other = network.findPublicHost(address);
    if (gateway.nat == null || (other != null && other.gateway != gateway)) {
      return other;
    }
    int otherIndex = Ipv4Addresses.findLanIndex(address);
    return otherIndex >= 0 && otherIndex < gateway.hosts.size()
        ? gateway.hosts.get(otherIndex)
        : null;
  }

  int drawEphemeralPort() {
    return random
        .ints(FIRST_EPHEMERAL_PORT, FIRST_EPHEMERAL_PORT + EPHEMERAL_PORT_COUNT)
        .filter(port -> !sockets.containsKey(port))
        .findFirst()
        .orElseThrow();
  }

  /** Returns whether a packet to {@code other}, a host of the same LAN, would arrive. */
  public boolean canReachNeighbor(Host other) {
    return isReachable && other.isReachable && network.isConnected(this, other);
  }

  boolean isReachable() {
    return isReachable;
  }

  /** Changes the access link, between two windows. */
  public void setLink(AccessLink link) {
    gateway.setLink(link);
    network.onDelayChanged(gateway.delayMicros);
  }

  /** Connects or silently disconnects the access link. */
  public void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  /** Changes every external port, so that packets to the old ones are lost. */
  public void changeExternalAddress() {
    gateway.changeExternalAddress();
  }

  /** Returns the external address of a public host before its first rebind. */
  public InetSocketAddress getInitialAddress() {
    return Network.createExternalAddress(index, LISTEN_PORT);
  }

  /** Returns the IP bytes sent over the access link since the start of the simulation. */
  public long getSentBytes() {
    return sentBytes;
  }

  public long getReceivedBytes() {
    return receivedBytes;
  }

  InetSocketAddress getLocalAddress() {
    return new InetSocketAddress(interfaceAddress, LISTEN_PORT);
  }

  long getPathDelayMicros(Host other) {
    return gateway.delayMicros + other.gateway.delayMicros;
  }
}
