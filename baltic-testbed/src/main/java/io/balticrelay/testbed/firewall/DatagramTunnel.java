package io.balticrelay.testbed.firewall;

import static io.balticrelay.testbed.firewall.LinkPacket.IP_AND_UDP_HEADER_BYTES;

import io.balticrelay.testbed.firewall.PacketBundler.Route;
import io.balticrelay.testbed.nat.AddressTranslator;
import io.balticrelay.testbed.nat.Ipv4Addresses;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.util.collection.IntObjectHashMap;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Passes the datagrams of all of a device's sockets through its NAT and access link. Between two
 * firewalls they travel from main socket to main socket, with the addresses that the nodes see in a
 * header.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // The first handler initializes.
final class DatagramTunnel {
  private final Firewall firewall;
  private final IntObjectHashMap<SocketHandler> socketsByPort = new IntObjectHashMap<>();
  private final List<SocketHandler> socketsWithDeliveries = new ArrayList<>();
  private final ArrivalEstimator arrivals = new ArrivalEstimator();
  private volatile ChannelHandlerContext mainSocket;
  private AddressTranslator nat;
  private PacketBundler bundler;
  private Downlink downlink;
  private int appliedRebindCount;
  private int externalHost;
  private boolean hasMappedPort;
  private boolean isReadPaused;

  DatagramTunnel(Firewall firewall) {
    this.firewall = firewall;
  }

  ChannelHandler createHandler() {
    return new SocketHandler();
  }

  Channel getMainChannel() {
    return Objects.requireNonNull(mainSocket, "no socket has used this firewall yet").channel();
  }

  private void attachMainSocket(ChannelHandlerContext context) {
    mainSocket = context;
    int mappingLimit =
        Math.max(1, firewall.network.natMappingLimit() / firewall.placement.siteDeviceCount());
    nat =
        new AddressTranslator(
            firewall.behavior == NatBehavior.SYMMETRIC,
            mappingLimit,
            firewall.network.natMappingSeconds(),
            this::drawExternalPort);
    bundler =
        new PacketBundler(
            context.alloc(),
            firewall.mtuBytes - IP_AND_UDP_HEADER_BYTES,
            bundle -> context.write(bundle, context.voidPromise()));
    downlink =
        new Downlink(
            context.executor(), firewall.downlink, this::leaveDownlink, this::completeDeliveries);
  }

  /** A cone NAT with one device preserves the port of its first mapping. */
  private int drawExternalPort() {
    int slotCount = VirtualAddresses.countSlots(firewall.placement.siteDeviceCount());
    boolean preservesPort =
        !hasMappedPort && slotCount == 1 && firewall.behavior == NatBehavior.CONE;
    hasMappedPort = true;
    return preservesPort
        ? firewall.getRealPort()
        : AddressTranslator.drawPort(firewall.random) / slotCount * slotCount
            + firewall.placement.lanIndex();
  }

  private AddressTranslator getNat() {
    if (appliedRebindCount != firewall.rebindCount.get()) {
      appliedRebindCount = firewall.rebindCount.get();
      nat.clear();
    }
    return nat;
  }

  /** Returns false if the packet is dropped, and otherwise takes ownership of it. */
  private boolean sendPacket(int localPort, DatagramPacket packet) {
    InetSocketAddress recipient = packet.recipient();
    InetSocketAddress realRecipient = firewall.findRealAddress(recipient);
    boolean isOnLan = firewall.isOnLan(recipient);
    TicketGate gate = firewall.gate;
    if (realRecipient == null
        || !firewall.isReachable(realRecipient)
        || (gate != null
            && !gate.allowsOutbound(
                packet.content(), isOnLan || firewall.behavior == NatBehavior.PUBLIC))) {
      return false;
    }
    Route route =
        isOnLan
            ? new Route(
                Ipv4Addresses.toInt(Ipv4Addresses.createLanAddress(firewall.placement.lanIndex())),
                localPort,
                recipient.getPort())
            : mapOutbound(localPort, recipient);
    if (route == null) {
      return false;
    }
    int delayMicros =
        isOnLan ? 0 : crossUplink(IP_AND_UDP_HEADER_BYTES + packet.content().readableBytes());
    if (delayMicros < 0 || firewall.isVanished(realRecipient)) {
      return false;
    }
    DatagramPacket redirected = new DatagramPacket(packet.content(), realRecipient);
    if (delayMicros == 0 && route.isSameAs(Route.REAL)) {
      mainSocket.write(redirected, mainSocket.voidPromise());
    } else {
      bundler.addPacket(redirected, route, delayMicros);
    }
    return true;
  }

  private @Nullable Route mapOutbound(int localPort, InetSocketAddress recipient) {
    int destinationPort = VirtualAddresses.isVirtual(recipient) ? recipient.getPort() : 0;
    if (firewall.isAtRealAddress() && localPort == firewall.getRealPort()) {
      return new Route(0, 0, destinationPort);
    }
    if (firewall.behavior == NatBehavior.PUBLIC) {
      return new Route(externalHost, localPort + firewall.rebindCount.get(), destinationPort);
    }
    int externalPort =
        firewall.network.isUdpBlocked()
            ? AddressTranslator.DROPPED
            : getNat().mapOutbound(localPort, recipient, getNowMicros());
    return externalPort == AddressTranslator.DROPPED
        ? null
        : new Route(externalHost, externalPort, destinationPort);
  }

  /**
   * Returns the packet's time on the access link, which the receiver applies, or -1 if it is lost.
   */
  private int crossUplink(int ipBytes) {
    AccessLink link = firewall.applyLink();
    long nowMicros = getNowMicros();
    long departureMicros = firewall.uplink.enqueuePacket(nowMicros, ipBytes);
    if (departureMicros == LinkQueue.DROPPED) {
      return -1;
    }
    firewall.sentBytes.addAndGet(ipBytes);
    return firewall.drawLoss()
        ? -1
        : (int) (departureMicros - nowMicros + link.delayMillis() * 1e3);
  }

  private void receiveDatagram(DatagramPacket datagram) {
    ByteBuf content = datagram.content();
    boolean isBundle = PacketBundler.isBundle(content);
    Route route = isBundle ? PacketBundler.readRoute(content) : Route.REAL;
    InetSocketAddress sender =
        route.sourceAddress() == 0
            ? datagram.sender()
            : new InetSocketAddress(
                Ipv4Addresses.fromInt(route.sourceAddress()), route.sourcePort());
    boolean isOnLan = firewall.isOnLan(sender);
    int localPort = isOnLan ? route.destinationPort() : mapInbound(route.destinationPort(), sender);
    if (firewall.isSuspended
        || !firewall.isReachable(datagram.sender())
        || !socketsByPort.containsKey(localPort)) {
      return;
    }
    // A queued packet must not keep the socket's whole 64 KiB read buffer.
    ByteBuf copy = mainSocket.alloc().directBuffer(content.readableBytes()).writeBytes(content);
    DatagramPacket translated = new DatagramPacket(copy, new InetSocketAddress(localPort), sender);
    List<LinkPacket> packets =
        isBundle
            ? PacketBundler.readPackets(translated)
            : new ArrayList<>(
                List.of(new LinkPacket(translated.retain(), 0, copy.readableBytes(), 0)));
    long arrivalMicros = downlink.getNowMicros();
    if (isBundle && PacketBundler.hasClock(copy)) {
      arrivalMicros =
          arrivals.estimateArrivalMicros(
              datagram.sender().getAddress(), copy.readInt(), arrivalMicros);
    }
    translated.release();
    if (isOnLan) {
      packets.forEach(this::deliverPacket);
    } else {
      crossDownlink(packets, arrivalMicros);
    }
  }

  /** Returns the port of the receiving socket, or a port without a socket. */
  private int mapInbound(int externalPort, InetSocketAddress sender) {
    if (externalPort == 0) {
      return firewall.isAtRealAddress() ? firewall.getRealPort() : AddressTranslator.DROPPED;
    }
    return firewall.behavior == NatBehavior.PUBLIC
        ? externalPort - firewall.rebindCount.get()
        : getNat().mapInbound(externalPort, sender, getNowMicros());
  }

  private void crossDownlink(List<LinkPacket> packets, long arrivalMicros) {
    AccessLink link = firewall.applyLink();
    boolean isIdeal = link.delayMillis() == 0 && link.downMbitPerSecond() == AccessLink.NO_CAP;
    List<LinkPacket> delayedPackets = new ArrayList<>(packets.size());
    for (int index = 0; index < packets.size(); index++) {
      LinkPacket packet = packets.get(index);
      if (firewall.drawLoss()) {
        packet.datagram.release();
      } else if (isIdeal && packet.senderDelayMicros == 0) {
        leaveDownlink(packet);
      } else {
        delayedPackets.add(packet);
      }
    }
    downlink.offerPackets(delayedPackets, arrivalMicros + (long) (link.delayMillis() * 1e3));
  }

  private void leaveDownlink(LinkPacket packet) {
    firewall.receivedBytes.addAndGet(packet.getIpBytes());
    deliverPacket(packet);
  }

  private void deliverPacket(LinkPacket packet) {
    SocketHandler socket = socketsByPort.get(packet.datagram.recipient().getPort());
    if (socket == null || firewall.isSuspended) {
      packet.datagram.release();
      return;
    }
    if (!socket.hasDeliveries) {
      socket.hasDeliveries = true;
      socketsWithDeliveries.add(socket);
    }
    socket.socketContext.fireChannelRead(packet.selectContent());
  }

  /** Ends the node's read, after which it may pause the main socket. */
  private void completeDeliveries() {
    while (!socketsWithDeliveries.isEmpty()) {
      SocketHandler socket = socketsWithDeliveries.remove(socketsWithDeliveries.size() - 1);
      socket.hasDeliveries = false;
      socket.socketContext.fireChannelReadComplete();
    }
    if (!isReadPaused && !mainSocket.channel().config().isAutoRead()) {
      isReadPaused = true;
      arrivals.onReadsPaused(downlink.getNowMicros());
      downlink.setPaused(true);
    }
  }

  private static long getNowMicros() {
    return System.nanoTime() / 1000;
  }

  private final class SocketHandler extends ChannelDuplexHandler {
    private ChannelHandlerContext socketContext;
    private int port;
    private boolean hasDeliveries;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      socketContext = context;
      if (mainSocket == null) {
        attachMainSocket(context);
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      registerPort(context);
      context.fireChannelActive();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      socketsByPort.remove(port, this);
      if (context.equals(mainSocket)) {
        downlink.clear();
      }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      promise.trySuccess();
      registerPort(context);
      DatagramPacket packet = (DatagramPacket) message;
      if (!sendPacket(port, packet)) {
        packet.release();
      }
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      bundler.sendBundle();
      mainSocket.flush();
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      flush(context);
      context.close(promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      DatagramPacket datagram = (DatagramPacket) message;
      try {
        receiveDatagram(datagram);
      } finally {
        datagram.release();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      arrivals.onSocketRead();
      completeDeliveries();
    }

    /** The downlink's timer runs after the event loop has read the real socket. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (isReadPaused && context.equals(mainSocket)) {
        isReadPaused = false;
        downlink.setPaused(false);
      }
      context.read();
    }

    /** A write can precede {@link #channelActive}, which Netty defers. */
    private void registerPort(ChannelHandlerContext context) {
      if (port == 0) {
        port = ((InetSocketAddress) context.channel().localAddress()).getPort();
        socketsByPort.putIfAbsent(port, this);
        externalHost = Ipv4Addresses.toInt(firewall.getExternalHost());
      }
    }
  }
}
