package io.balticrelay.testbed.firewall;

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
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes the datagrams of all of a device's sockets through its NAT and access link. Between two
 * firewalls they travel from main socket to main socket, with the addresses that the nodes see in a
 * header.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // The first handler initializes.
final class DatagramTunnel {
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  private final Firewall firewall;
  private final Map<Integer, ChannelHandlerContext> socketsByPort = new HashMap<>();
  private final Set<ChannelHandlerContext> socketsWithDeliveries = new LinkedHashSet<>();
  private volatile ChannelHandlerContext mainSocket;
  private AddressTranslator nat;
  private PacketBundler bundler;
  private Downlink downlink;
  private int appliedRebindCount;
  private int externalHost;
  private boolean hasMappedPort;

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
            context.executor(), firewall.downlink, this::deliverPacket, this::completeDeliveries);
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
    if (isOnLan) {
      PacketBundler.splitBundle(translated, (packet, delayMicros) -> deliverPacket(packet, 0));
    } else if (isBundle) {
      PacketBundler.splitBundle(translated, this::crossDownlink);
    } else {
      crossDownlink(translated, 0);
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

  private void crossDownlink(DatagramPacket packet, int senderDelayMicros) {
    AccessLink link = firewall.applyLink();
    int ipBytes = IP_AND_UDP_HEADER_BYTES + packet.content().readableBytes();
    long transitMicros = senderDelayMicros + (long) (link.delayMillis() * 1e3);
    if (firewall.drawLoss()) {
      packet.release();
    } else if (transitMicros == 0 && link.downMbitPerSecond() == AccessLink.NO_CAP) {
      deliverPacket(packet, ipBytes);
    } else {
      downlink.offerPacket(packet, ipBytes, transitMicros, link.getDownBytesPerSecond());
    }
  }

  private void deliverPacket(DatagramPacket packet, int downlinkBytes) {
    firewall.receivedBytes.addAndGet(downlinkBytes);
    ChannelHandlerContext socket = socketsByPort.get(packet.recipient().getPort());
    if (socket == null || firewall.isSuspended) {
      packet.release();
    } else {
      socketsWithDeliveries.add(socket);
      socket.fireChannelRead(packet);
    }
  }

  private void completeDeliveries() {
    socketsWithDeliveries.forEach(ChannelHandlerContext::fireChannelReadComplete);
    socketsWithDeliveries.clear();
  }

  private static long getNowMicros() {
    return System.nanoTime() / 1000;
  }

  private final class SocketHandler extends ChannelDuplexHandler {
    private int port;

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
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
      socketsByPort.remove(port, context);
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
      completeDeliveries();
    }

    /** A write can precede {@link #channelActive}, which Netty defers. */
    private void registerPort(ChannelHandlerContext context) {
      if (port == 0) {
        port = ((InetSocketAddress) context.channel().localAddress()).getPort();
        socketsByPort.putIfAbsent(port, context);
        externalHost = Ipv4Addresses.toInt(firewall.getExternalHost());
      }
    }
  }
}
