package io.balticrelay.transport.socket;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.transport.Network;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PacketCodec;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TLS connection between two members that carries packets, each after its 16-bit length. The
 * packets keep their own protection, since the other member may be only a relay.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TcpSocket extends ChannelInboundHandlerAdapter implements Network.Socket {
  private static final Logger LOGGER = LoggerFactory.getLogger(TcpSocket.class);

  /** The length prefix, and the headers of one TLS record and one TCP segment over IPv4. */
  private static final int PACKET_OVERHEAD_BYTES = 2 + 22 + 52;

  private static final WriteBufferWaterMark QUEUE_LIMITS =
      new WriteBufferWaterMark(Network.MAX_TCP_QUEUE_BYTES, Network.MAX_TCP_QUEUE_BYTES);

  private static final String HANDLER_NAME = "packets";

  private final NettyNetwork network;
  final Channel channel;
  private final InetSocketAddress peer;
  private final ClientHelloGate.@Nullable Client clientGate;

  /** Null until a client has connected. Most dials of a device without a network never do. */
  private @Nullable SSLEngine engine;

  /** The encoded packets that wait for {@link #engine}. */
  private final List<ByteBuf> earlyPackets = new ArrayList<>(0);

  private int earlyByteCount;
  private boolean isAuthenticated;
  long lastReadMicros;
  private Connection.@Nullable Failure failure;

  TcpSocket(NettyNetwork network, Channel channel, InetSocketAddress peer, boolean isClient) {
    engine = isClient ? null : network.security.createTcpEngine(false);
    clientGate = isClient ? new ClientHelloGate.Client(network.security) : null;
    this.network = network;
    this.channel = channel;
    this.peer = peer;
  }

  void addHandlers(@Nullable ChannelHandler byteHandler) {
    channel
        .config()
        .setWriteBufferWaterMark(QUEUE_LIMITS)
        .setOption(ChannelOption.TCP_NODELAY, true);
    if (byteHandler != null) {
      channel.pipeline().addLast(byteHandler);
    }
    channel.pipeline().addLast(HANDLER_NAME, this);
    if (engine != null) {
      addTlsHandlers(new ClientHelloGate.Server(network.security), engine);
    }
  }

  private void addTlsHandlers(ChannelHandler gate, SSLEngine tlsEngine) {
    channel
        .pipeline()
        .addBefore(HANDLER_NAME, null, gate)
        .addBefore(HANDLER_NAME, null, new SslHandler(tlsEngine))
        .addBefore(
            HANDLER_NAME,
            null,
            new LengthFieldBasedFrameDecoder(
                Short.BYTES + Packet.MAX_BYTES, 0, Short.BYTES, 0, Short.BYTES));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (clientGate != null) {
      engine = network.security.createTcpEngine(true);
      addTlsHandlers(clientGate, engine);
      earlyPackets.forEach(channel::write);
      earlyPackets.clear();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      MemberId member =
          completion.isSuccess()
              ? network.security.verifyPeer(Objects.requireNonNull(engine))
              : null;
      failure = diagnoseHandshake(completion.cause());
      if (member != null && failure == null) {
        isAuthenticated = true;
        network.onTcpAuthenticated(this, member);
        context.executor().execute(channel::flush);
      } else {
        context.close();
      }
    }
  }

  /** {@code cause} is null if the handshake has succeeded. */
  private Connection.@Nullable Failure diagnoseHandshake(@Nullable Throwable cause) {
    if (clientGate == null || !clientGate.hasAnswer) {
      return null;
    } else if (cause == null) {
      return network.security.isLegacyPeer(Objects.requireNonNull(engine))
          ? Connection.Failure.VERSION_MISMATCH
          : null;
    } else if (clientGate.isDenied) {
      return Connection.Failure.UNTRUSTED_PEER;
    }
    // An acceptor that knows the tag is a member, and its handshake fails only with the network.
    return cause instanceof SSLException && !(cause instanceof SslHandshakeTimeoutException)
        ? Connection.Failure.INTERCEPTED
        : null;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    network.receivedBytes += bytes.readableBytes() + PACKET_OVERHEAD_BYTES;
    Packet packet = network.codec.decodePacket(bytes);
    bytes.release();
    if (packet != null && isAuthenticated) {
      lastReadMicros = network.getTimeMicros();
      network.transport.receivePacket(packet, this, peer);
    }
  }

  /** Netty reports this in a task of its own, also after a failed connect. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    earlyPackets.forEach(ByteBuf::release);
    earlyPackets.clear();
    if (engine != null) {
      network.security.releaseEngine(engine);
    }
    network.transport.onSocketClosed(this, failure);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("The TCP connection with {} fails: {}", peer, cause.toString());
    context.close();
  }

  @Override
  public void sendPacket(Packet packet, InetSocketAddress recipient) {
    if (engine == null
        ? channel.isOpen() && earlyByteCount < Network.MAX_TCP_QUEUE_BYTES
        : channel.isWritable()) {
      network.sentBytes += packet.getByteCount() + PACKET_OVERHEAD_BYTES;
      ByteBuf bytes = channel.alloc().directBuffer(Short.BYTES + packet.getByteCount());
      PacketCodec.encodePacket(packet, bytes.writeShort(packet.getByteCount()));
      if (engine == null) {
        earlyByteCount += bytes.readableBytes();
        earlyPackets.add(bytes);
      } else {
        channel.write(bytes);
      }
      // NIO discards what is flushed before the connect completes, the ClientHello included.
      if (isAuthenticated) {
        network.requestFlush(channel);
      }
    }
  }

  @Override
  public boolean isTcp() {
    return true;
  }

  @Override
  public void close() {
    channel.flush().close();
  }
}
