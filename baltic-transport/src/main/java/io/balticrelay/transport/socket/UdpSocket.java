package io.balticrelay.transport.socket;

import io.balticrelay.transport.Network;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PacketCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A UDP socket, as the last handler of its channel. */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // A failed write is a lost packet.
final class UdpSocket extends ChannelInboundHandlerAdapter implements Network.Socket {
  private static final Logger LOGGER = LoggerFactory.getLogger(UdpSocket.class);

  private final NettyNetwork network;
  private final @Nullable ChannelHandler packetHandler;
  private ChannelHandlerContext context;
  private boolean hasBulkPackets;

  UdpSocket(NettyNetwork network, @Nullable ChannelHandler packetHandler) {
    this.network = network;
    this.packetHandler = packetHandler;
  }

  /** Returns the size of the IP and UDP headers. */
  private static int getHeaderBytes(InetSocketAddress peer) {
    return peer.getAddress() instanceof Inet6Address ? 48 : 28;
  }

  Channel getChannel() {
    return context.channel();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    if (packetHandler != null) {
      context.pipeline().addBefore(context.name(), null, packetHandler);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    DatagramPacket datagram = (DatagramPacket) message;
    network.receivedBytes += datagram.content().readableBytes() + getHeaderBytes(datagram.sender());
    Packet packet = network.codec.decodePacket(datagram.content());
    datagram.release();
    if (packet != null) {
      if (packet.isBulk()) {
        hasBulkPackets = true;
        network.readPacer.recordBulkPacket();
      }
      network.localAddresses.scopes.recordSource(datagram.sender().getAddress());
      network.transport.receivePacket(packet, this, datagram.sender());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (hasBulkPackets) {
      hasBulkPackets = false;
      network.paceReads(getChannel());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOGGER.debug("UDP socket error: {}", cause.toString());
    } else {
      LOGGER.error("Unexpected failure while handling a packet", cause);
    }
  }

  @Override
  public void sendPacket(Packet packet, InetSocketAddress recipient) {
    if (getChannel().isOpen()) {
      network.sentBytes += packet.getByteCount() + getHeaderBytes(recipient);
      ByteBuf bytes =
          PacketCodec.encodePacket(packet, context.alloc().directBuffer(packet.getByteCount()));
      context.write(
          new DatagramPacket(bytes, network.localAddresses.scopes.addScope(recipient)),
          context.voidPromise());
      network.requestFlush(getChannel());
    }
  }

  @Override
  public boolean isTcp() {
    return false;
  }

  @Override
  public void close() {
    getChannel().flush().close();
  }
}
