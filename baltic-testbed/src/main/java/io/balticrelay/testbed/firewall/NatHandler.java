package io.balticrelay.testbed.firewall;

import io.balticrelay.transport.Sockets;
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
import org.slf4j.LoggerFactory;

/** A NAT in front of one socket, with real external ports, so that the peers need no emulation. */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // handlerAdded initializes.
public final class NatHandler extends ChannelDuplexHandler {
  private static final int PORT_COUNT = 256;

  private final NatTable nat;
  private final Map<Integer, ChannelFuture> externalSockets = new HashMap<>();
  private final List<ChannelOutboundInvoker> socketsToFlush = new ArrayList<>();
  private ChannelHandlerContext context;

  public NatHandler(NatBehavior behavior) {
    nat = new NatTable(behavior, PORT_COUNT);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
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
    sendThroughNat(packet);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    while (!socketsToFlush.isEmpty()) {
      socketsToFlush.remove(socketsToFlush.size() - 1).flush();
    }
  }

  private void sendThroughNat(DatagramPacket packet) {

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
      LoggerFactory.getLogger(NatHandler.class)
          .warn("Cannot bind a port of the simulated NAT: {}", binding.cause().toString());
    }
  }

  private ChannelFuture bindExternalSocket(int portIndex) {
    Channel socket = context.channel();
    InetAddress host = ((InetSocketAddress) socket.localAddress()).getAddress();
    return Sockets.bindDatagramSocket(
        socket.eventLoop(),
        new InetSocketAddress(host, 0),
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext ignored, Object message) {
            receiveThroughNat((DatagramPacket) message, portIndex);
          }

          @Override
          public void channelReadComplete(ChannelHandlerContext ignored) {
            context.fireChannelReadComplete();
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
            context.fireExceptionCaught(cause);
          }
        });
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
    context.fireChannelReadComplete();
  }

  private void receiveThroughNat(DatagramPacket datagram, int portIndex) {
    if (nat.acceptsInbound(datagram.sender(), portIndex, System.nanoTime())) {
      context.fireChannelRead(datagram);
    } else {
      datagram.release();
    }
  }
}
