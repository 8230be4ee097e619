package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.nat.Ipv4Addresses;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One device's emulated NAT and access link, in front of all its real sockets. This class holds the
 * settings and counters, which any thread may use. Its handlers apply them, all on one event loop.
 */
public final class Firewall {
  public static final int DEFAULT_MTU_BYTES = 1500;

  final NatBehavior behavior;
  final LocalNetwork network;
  final Placement placement;
  final VirtualAddresses addresses;
  final LinkQueue uplink;
  final LinkQueue downlink;
  final SplittableRandom random = new SplittableRandom();
  final AtomicInteger rebindCount = new AtomicInteger();
  final AtomicLong sentBytes = new AtomicLong();
  final AtomicLong receivedBytes = new AtomicLong();
  volatile AccessLink link = AccessLink.IDEAL;
  volatile int mtuBytes = DEFAULT_MTU_BYTES;
  volatile @Nullable TicketGate gate;
  volatile boolean isSuspended;

  final Set<StreamHandler> streams = ConcurrentHashMap.newKeySet();

  private final SiteMemory site;
  private final DatagramTunnel tunnel = new DatagramTunnel(this);
  private volatile boolean isSilent;
  private volatile Predicate<InetSocketAddress> isPartitioned = address -> false;
  private volatile Predicate<InetSocketAddress> isVanished = address -> false;

  /**
   * Creates the firewall of a device that is alone on a network without restrictions, in a fleet on
   * loopback.
   */
  public Firewall(NatBehavior behavior) {
    this(behavior, LocalNetwork.DEFAULT, Placement.LOOPBACK);
  }

  public Firewall(NatBehavior behavior, LocalNetwork network, Placement placement) {
    this.behavior = behavior;
    this.network = network;
    this.placement = placement;
    addresses = new VirtualAddresses(placement.hosts());
    site = new SiteMemory(placement);
    uplink = site.createUplink();
    downlink = site.createDownlink();
  }

  /** Returns the handler for one UDP socket. The first socket carries the packets of all. */
  public ChannelHandler createUdpHandler() {
    return tunnel.createHandler();
  }

  /** Returns the handler for one TCP connection, whose other end needs one too. */
  public ChannelHandler createTcpHandler() {
    return new StreamHandler(this);
  }

  public EventLoop getEventLoop() {
    return tunnel.getMainChannel().eventLoop();
  }

  /** Returns the address under which others see a public device, or a cone NAT's first mapping. */
  public InetSocketAddress getInitialAddress() {
    return behavior == NatBehavior.PUBLIC
        ? new InetSocketAddress(placement.hosts().get(placement.hostIndex()), getRealPort())
        : new InetSocketAddress(getExternalHost(), getRealPort());
  }

  /**
   * Emulates mDNS within the site: announces {@code ownAddresses}, and reports the other devices.
   */
  public void announceAddresses(
      List<InetSocketAddress> ownAddresses, Consumer<InetSocketAddress> onFound) {
    site.announceAddresses(isSilent ? List.of() : ownAddresses, onFound);
  }

  public void setLink(AccessLink link) {
    this.link = link;
  }

  /**
   * Sets the real network's MTU, before the socket is bound. The node's packets keep their size,
   * but a burst crosses that network in fewer datagrams.
   */
  public void setMtuBytes(int mtuBytes) {
    this.mtuBytes = mtuBytes;
  }

  /** Drops all packets in both directions, or stops doing so. */
  public void setSilent(boolean isSilent) {
    this.isSilent = isSilent;
    streams.forEach(StreamHandler::resumeTransfer);
  }

  /** Drops all inbound packets, or stops doing so. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
    streams.forEach(StreamHandler::resumeTransfer);
  }

  /** Drops the packets to and from each device whose real address {@code isBlocked} matches. */
  public void setPartition(Predicate<InetSocketAddress> isBlocked) {
    isPartitioned = isBlocked;
    streams.forEach(StreamHandler::resumeTransfer);
  }

  /**
   * Drops the packets to each real address that {@code isVanished} matches, once they have crossed
   * the NAT and the uplink. A whole fleet redials a silent contact, and those packets must not load
   * the machine that it shares with other devices.
   */
  public void setVanished(Predicate<InetSocketAddress> isVanished) {
    this.isVanished = isVanished;
    streams.forEach(StreamHandler::resumeTransfer);
  }

  /** Forgets all mappings and TCP connections, and moves to other external ports. */
  public void changeExternalAddress() {
    rebindCount.incrementAndGet();
  }

  /**
   * From now on sends a link's datagrams only after the result was called with its nonce, on the
   * event loop, and accepts signaling connections only on a public device or from the LAN.
   */
  public LongConsumer requireTickets() {
    TicketGate newGate = new TicketGate();
    gate = newGate;
    return newGate::allowNonce;
  }

  /** Returns the IP bytes that entered the uplink. */
  public long getSentBytes() {
    return sentBytes.get();
  }

  /** Returns the IP bytes that the downlink carried to the device. */
  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  /** Applies the present link to both queues, and returns it. */
  AccessLink applyLink() {
    AccessLink current = link;
    uplink.setBytesPerSecond(current.getUpBytesPerSecond());
    uplink.setQueueMillis(current.queueMillis());
    downlink.setBytesPerSecond(current.getDownBytesPerSecond());
    downlink.setQueueMillis(current.queueMillis());
    return current;
  }

  boolean drawLoss() {
    double lossPercent = link.lossPercent();
    return lossPercent > 0 && random.nextDouble(100) < lossPercent;
  }

  boolean isReachable(InetSocketAddress realAddress) {
    return !isSilent && !isPartitioned.test(realAddress);
  }

  boolean isVanished(InetSocketAddress realAddress) {
    return isVanished.test(realAddress);
  }

  /** Returns whether unsolicited packets to the real address pass. */
  boolean isAtRealAddress() {
    return behavior == NatBehavior.PUBLIC && rebindCount.get() == 0;
  }

  /** Returns the real socket of the device that the node knows as {@code address}, or null. */
  @Nullable InetSocketAddress findRealAddress(InetSocketAddress address) {
    int lanIndex = Ipv4Addresses.findLanIndex(address.getAddress());
    return isOnLan(address)
        ? new InetSocketAddress(
            placement.hosts().get(placement.hostIndex()), computeRealPort(lanIndex))
        : addresses.findRealAddress(address);
  }

  boolean isOnLan(InetSocketAddress address) {
    int lanIndex = Ipv4Addresses.findLanIndex(address.getAddress());
    return lanIndex >= 0
        && lanIndex < placement.siteDeviceCount()
        && lanIndex != placement.lanIndex();
  }

  InetAddress getExternalHost() {
    return VirtualAddresses.encodeAddress(
        placement.hostIndex(), computeRealPort(0), placement.siteDeviceCount());
  }

  int getRealPort() {
    return ((InetSocketAddress) tunnel.getMainChannel().localAddress()).getPort();
  }

  private int computeRealPort(int lanIndex) {
    return getRealPort() + VirtualAddresses.PORT_STRIDE * (lanIndex - placement.lanIndex());
  }
}
