package io.balticrelay.transport;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** Drops the outbound packets that a test selects, or holds them until it releases them. */
@SuppressWarnings("FutureReturnValueIgnored")
final class PacketTap extends ChannelDuplexHandler {
  final BlockingQueue<InetSocketAddress> sources = new LinkedBlockingQueue<>();
  volatile Predicate<DatagramPacket> isDropped = packet -> false;
  volatile boolean isHolding;
  private final List<DatagramPacket> heldPackets = new ArrayList<>();
  private ChannelHandlerContext context;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldPackets.forEach(DatagramPacket::release);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    sources.add(((DatagramPacket) message).sender());
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    DatagramPacket packet = (DatagramPacket) message;
    if (isDropped.test(packet)) {
      packet.release();
    } else if (isHolding) {
      heldPackets.add(packet);
    } else {
      context.write(packet, promise);
    }
  }

  /**
   * Hands the held packets to {@code receiver} directly. Both must share the calling event loop.
   */
  void deliverFlight(PacketTap receiver) {
    InetSocketAddress source = (InetSocketAddress) context.channel().localAddress();
    for (DatagramPacket packet : heldPackets) {
      receiver.context.fireChannelRead(
          new DatagramPacket(packet.content(), packet.recipient(), source));
    }
    heldPackets.clear();
    receiver.completeRead();
  }

  /** Ends a turn of the event loop, which makes the transport flush. */
  void completeRead() {
    context.fireChannelReadComplete();
  }
}
