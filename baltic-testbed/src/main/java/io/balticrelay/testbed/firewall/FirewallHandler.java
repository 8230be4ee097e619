package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.balticrelay.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.slf4j.LoggerFactory;

/** Passes one socket's packets over the access link and through the NAT, which is outermost. */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // handlerAdded initializes.
final class FirewallHandler extends ChannelDuplexHandler {
  private static final int IPV4_UDP_HEADER_BYTES = 28;
  private static final int IPV6_UDP_HEADER_BYTES = 48;

  private final Firewall firewall;
  private final NatTable nat;
  private final SplittableRandom random;
  private final Map<Integer, ChannelFuture> externalSockets = new HashMap<>();
  private final List<ChannelOutboundInvoker> socketsToFlush = new ArrayList<>();
  private final LinkQueue uplink = new LinkQueue();
  private ChannelHandlerContext context;
  private PacketBundler bundler;
  private Downlink downlink;
  private boolean hasDeliveredPacket;

  FirewallHandler(Firewall firewall, long lossSeed) {
    this.firewall = firewall;
    nat = new NatTable(firewall.behavior, firewall.portCount);
    random = new SplittableRandom(lossSeed);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    firewall.eventLoop = context.channel().eventLoop();
    bundler =
        new PacketBundler(
            context.alloc(), firewall.mtuBytes - IPV6_UDP_HEADER_BYTES, this::sendThroughNat);
    downlink = new Downlink(context.executor(), this::deliverPacket, this::completeDelivery);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    downlink.clear();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    flush(context);
    externalSockets.values().forEach(binding -> binding.channel().close());
    context.close(promise);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    DatagramPacket packet = (DatagramPacket) message;
    promise.trySuccess();
    AccessLink link = firewall.link;
    TicketGate gate = firewall.gate;
    if (!firewall.isReachable(packet.recipient())
        || (gate != null && !gate.allowsOutbound(packet.content(), firewall.behavior))) {
      packet.release();
      return;
    }
    int ipBytes = getIpBytes(packet, packet.recipient());
    long nowMicros = System.nanoTime() / 1000;
    uplink.setBytesPerSecond(link.getUpBytesPerSecond());
    uplink.setQueueMillis(link.queueMillis());
    long departureMicros = uplink.enqueuePacket(nowMicros, ipBytes);
    if (departureMicros == LinkQueue.DROPPED) {
      packet.release();
      return;
    }
    firewall.sentBytes.addAndGet(ipBytes);
    int delayMicros = (int) (departureMicros - nowMicros + link.delayMillis() * 1e3);
    if (isLost()) {
      packet.release();
    } else if (delayMicros == 0) {
      sendThroughNat(packet);
    } else {
      bundler.addPacket(packet, delayMicros);
    }
  }

  private static int getIpBytes(DatagramPacket packet, InetSocketAddress remote) {
    boolean isIpv6 = remote.getAddress() instanceof Inet6Address;
    return packet.content().readableBytes()
        + (isIpv6 ? IPV6_UDP_HEADER_BYTES : IPV4_UDP_HEADER_BYTES);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    bundler.sendBundle();
    while (!socketsToFlush.isEmpty()) {
      socketsToFlush.remove(socketsToFlush.size() - 1).flush();
    }
  }

  private void sendThroughNat(DatagramPacket packet) {
    nat.setRebindCount(firewall.rebindCount.get());
    int portIndex = nat.mapOutbound(packet.recipient(), System.nanoTime());
    if (portIndex == 0) {
      writeToSocket(context, packet);
    } else {
      ChannelFuture binding = externalSockets.computeIfAbsent(portIndex, this::bindExternalSocket);
      if (binding.isSuccess()) {
        writeToSocket(binding.channel(), packet);
      } else {
        binding.addListener(bound -> writeAfterBinding(portIndex, binding, packet));
      }
    }
  }

  private void writeAfterBinding(int portIndex, ChannelFuture binding, DatagramPacket packet) {
    if (binding.isSuccess()) {
      binding.channel().writeAndFlush(packet);
      return;
    }
    packet.release();
    if (externalSockets.remove(portIndex, binding)) {
      LoggerFactory.getLogger(Firewall.class)
          .warn(
              "Cannot bind the simulated NAT's port {}: {}",
              getPort(portIndex),
              binding.cause().toString());
    }
  }

  private ChannelFuture bindExternalSocket(int portIndex) {
    Channel socket = context.channel();
    InetAddress host = ((InetSocketAddress) socket.localAddress()).getAddress();
    return Sockets.bindDatagramSocket(
        socket.eventLoop(),
        new InetSocketAddress(host, getPort(portIndex)),
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext ignored, Object message) {
            receiveThroughNat((DatagramPacket) message, portIndex);
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext ignored) {
            completeDelivery();
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
            context.fireExceptionCaught(cause);
          }
        });
  }

  private int getPort(int portIndex) {
    return firewall.firstPort == 0 ? 0 : firewall.firstPort + portIndex;
  }

  private void writeToSocket(ChannelOutboundInvoker socket, DatagramPacket packet) {
    socket.write(packet, socket.voidPromise());
    if (!socketsToFlush.contains(socket)) {
      socketsToFlush.add(socket);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receiveThroughNat((DatagramPacket) message, 0);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    completeDelivery();
  }

  private void receiveThroughNat(DatagramPacket datagram, int portIndex) {
    nat.setRebindCount(firewall.rebindCount.get());
    if (firewall.isSuspended
        || !firewall.isReachable(datagram.sender())
        || !nat.acceptsInbound(datagram.sender(), portIndex, System.nanoTime())) {
      datagram.release();
    } else if (PacketBundler.isBundle(datagram.content())) {
      PacketBundler.splitBundle(copyAndRelease(datagram), this::receivePacket);
    } else if (isIdeal(firewall.link)) {
      deliverPacket(datagram, getIpBytes(datagram, datagram.sender()));
    } else {
      receivePacket(copyAndRelease(datagram), 0);
    }
  }

  private void receivePacket(DatagramPacket packet, int senderDelayMicros) {
    if (isLost()) {
      packet.release();
      return;
    }
    AccessLink link = firewall.link;
    downlink.setQueueMillis(link.queueMillis());
    downlink.offerPacket(
        packet,
        getIpBytes(packet, packet.sender()),
        senderDelayMicros + (long) (link.delayMillis() * 1e3),
        link.getDownBytesPerSecond());
  }

  /** A queued packet must not keep the socket's whole 64 KiB read buffer. */
  private DatagramPacket copyAndRelease(DatagramPacket packet) {
    ByteBuf copy = context.alloc().directBuffer(packet.content().readableBytes());
    DatagramPacket result = packet.replace(copy.writeBytes(packet.content()));
    packet.release();
    return result;
  }

  private void deliverPacket(DatagramPacket packet, int ipBytes) {
    firewall.receivedBytes.addAndGet(ipBytes);
    hasDeliveredPacket = true;
    context.fireChannelRead(packet);
  }

  private void completeDelivery() {
    if (hasDeliveredPacket) {
      hasDeliveredPacket = false;
      context.fireChannelReadComplete();
    }
  }

  /** The record's own {@code equals} would cost start-up time. */
  private static boolean isIdeal(AccessLink link) {
    return link.delayMillis() == 0
        && link.lossPercent() == 0
        && link.downMbitPerSecond() == AccessLink.NO_CAP;
  }

  private boolean isLost() {
    double lossPercent = firewall.link.lossPercent();
    return lossPercent > 0 && random.nextDouble(100) < lossPercent;
  }
}
