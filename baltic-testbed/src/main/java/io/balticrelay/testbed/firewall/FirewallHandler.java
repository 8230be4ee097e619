package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.workload.AccessLink;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Passes one socket's packets over the access link and through the NAT, which is outermost. */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // handlerAdded initializes.
final class FirewallHandler extends ChannelDuplexHandler {
  private final Firewall firewall;
  private final NatTable nat;
  private final SplittableRandom random;
  private final Map<Integer, ChannelFuture> externalSockets = new HashMap<>();
  private final List<ChannelOutboundInvoker> socketsToFlush = new ArrayList<>();
  private ChannelHandlerContext context;
  private LinkQueue uplink;
  private LinkQueue downlink;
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
    uplink = new LinkQueue(context.executor(), this::sendThroughNat, this::flushSockets);
    downlink = new LinkQueue(context.executor(), this::deliverPacket, this::completeDelivery);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    uplink.clear();
    downlink.clear();
  }

  /** Lets the packets on the uplink, which a real network would still deliver, leave first. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    Runnable closeSockets =
        () -> {
          uplink.clear();
          externalSockets.values().forEach(binding -> binding.channel().close());
          context.close(promise);
        };
    context.executor().schedule(closeSockets, uplink.getDrainNanos(), TimeUnit.NANOSECONDS);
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
    int ipBytes = LinkQueue.getIpBytes(packet, packet.recipient());
    DatagramPacket marked = DelayHeader.prepend(context.alloc(), packet, link.delayMillis());
    if (uplink.offerPacket(marked, ipBytes, link.getUpBytesPerSecond(), 0)) {
      firewall.sentBytes.addAndGet(ipBytes);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    flushSockets();
  }

  private void sendThroughNat(DatagramPacket packet) {
    nat.setRebindCount(firewall.rebindCount.get());
    int portIndex = nat.mapOutbound(packet.recipient(), System.nanoTime());
    if (isLost()) {
      packet.release();
    } else if (portIndex == 0) {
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

  private void flushSockets() {
    while (!socketsToFlush.isEmpty()) {
      socketsToFlush.remove(socketsToFlush.size() - 1).flush();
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

  private void receiveThroughNat(DatagramPacket packet, int portIndex) {
    nat.setRebindCount(firewall.rebindCount.get());
    if (!firewall.isReachable(packet.sender())
        || !nat.acceptsInbound(packet.sender(), portIndex, System.nanoTime())
        || isLost()) {
      packet.release();
      return;
    }
    AccessLink link = firewall.link;
    double delayMillis = link.delayMillis() + DelayHeader.readDelayMillis(packet.content());
    int ipBytes = LinkQueue.getIpBytes(packet, packet.sender());
    boolean isDelayed = delayMillis > 0 || link.downMbitPerSecond() != AccessLink.NO_CAP;
    DatagramPacket queued = isDelayed ? copyAndRelease(packet) : packet;
    if (downlink.offerPacket(queued, ipBytes, link.getDownBytesPerSecond(), delayMillis)) {
      firewall.receivedBytes.addAndGet(ipBytes);
    }
  }

  /** A queued packet must not keep the socket's whole 64 KiB read buffer. */
  private DatagramPacket copyAndRelease(DatagramPacket packet) {
    ByteBuf copy = context.alloc().directBuffer(packet.content().readableBytes());
    DatagramPacket result = packet.replace(copy.writeBytes(packet.content()));
    packet.release();
    return result;
  }

  private void deliverPacket(DatagramPacket packet) {
    hasDeliveredPacket = true;
    context.fireChannelRead(packet);
  }

  private void completeDelivery() {
    if (hasDeliveredPacket) {
      hasDeliveredPacket = false;
      context.fireChannelReadComplete();
    }
  }

  private boolean isLost() {
    double lossPercent = firewall.link.lossPercent();
    return lossPercent > 0 && random.nextDouble(100) < lossPercent;
  }
}
