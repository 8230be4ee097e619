package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between the socket and the two QUIC codecs. It routes inbound packets by connection id,
 * translates between real and virtual addresses, and flushes the socket once per event-loop turn.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write is a lost packet.
final class PacketRouter extends ChannelDuplexHandler implements PacketSender {
  static final String SERVER_CODEC_NAME = "quic-server";

  private static final Logger LOGGER = LoggerFactory.getLogger(PacketRouter.class);
  private static final int MAX_EARLY_SOURCE_COUNT = 512;

  /** A handshake pauses to verify the peer's certificate, and again to select its own. */
  private static final int HANDSHAKE_PAUSE_COUNT = 2;

  /** Creates the connection for an unknown peer's Initial. */
  interface Acceptor {
    /** Returns null to drop the packet. */
    @Nullable QuicConnection acceptSignaling(long localId);
  }

  private final ConnectionTable connections;
  private final Acceptor acceptor;
  private final RelayTable relays = new RelayTable(this, System::nanoTime);
  private final ArrayDeque<QuicConnection> connectionsToFlush = new ArrayDeque<>();

  /** Sources of link packets that arrived before their ticket, by the id of their receiver. */
  private final RecentMap<InetSocketAddress> earlySources = new RecentMap<>(MAX_EARLY_SOURCE_COUNT);

  private final Runnable flushTask = this::flushTurn;
  private final AckDelay ackDelay;

  @SuppressWarnings("NullAway.Init") // Set when the pipeline is built.
  private ChannelHandlerContext context;

  @SuppressWarnings("NullAway.Init")
  private ChannelHandlerContext serverCodecContext;

  private boolean isFlushPending;

  PacketRouter(EventLoop eventLoop, ConnectionTable connections, Acceptor acceptor) {
    ackDelay = new AckDelay(eventLoop, flushTask);
    this.connections = connections;
    this.acceptor = acceptor;
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    this.context = context;
    serverCodecContext = context.pipeline().context(SERVER_CODEC_NAME);
  }

  @Nullable InetSocketAddress removeEarlySource(long localId) {
    return earlySources.remove(localId);
  }

  boolean openRelay(long dialerId) {
    return relays.openRelay(
        dialerId, removeEarlySource(ConnectionIds.toPeerId(dialerId)), removeEarlySource(dialerId));
  }

  void closeRelays() {
    relays.closeRelays();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    DatagramPacket packet = (DatagramPacket) message;
    isFlushPending = true; // channelReadComplete follows.
    try {
      long receiverId = ConnectionIds.readReceiverId(packet.content());
      if (receiverId != ConnectionIds.INVALID) {
        routePacket(receiverId, packet.content(), packet.sender());
      }
    } finally {
      packet.release();
    }
  }

  private void routePacket(long receiverId, ByteBuf packet, InetSocketAddress source) {
    QuicConnection connection = connections.getById(receiverId);
    if (connection == null && ConnectionIds.isLink(receiverId)) {
      if (!relays.forwardPacket(receiverId, packet, source)
          && (ConnectionIds.isPunch(packet) || ConnectionIds.isInitial(packet))) {
        earlySources.put(receiverId, source);
      }
      return;
    }
    if (connection == null
        && ConnectionIds.isAcceptor(receiverId)
        && ConnectionIds.isInitial(packet)) {
      connection = acceptor.acceptSignaling(receiverId);
    }
    if (connection == null || !connection.getPeerPath().acceptsSource(source)) {
      return;
    }
    if (ConnectionIds.isPunch(packet)) {
      connection.getPeerPath().onPunch(source);
    } else if (connection.isConnecting()) {
      receiveHandshakePacket(connection, packet, source);
    } else if (connection.getPeerPath().isCurrentAddress(source)) {
      if (!ConnectionIds.hasLongHeader(packet)) {
        connection.confirmHandshake();
      }
      passToCodec(connection, packet.retain());
    } else {
      receiveAndFollow(connection, packet, source);
    }
  }

  /** Follows the peer to {@code source} if the packet is authentic and new, and returns that. */
  private boolean receiveAndFollow(
      QuicConnection connection, ByteBuf packet, InetSocketAddress source) {
    long previousCount = connection.getAcceptedPacketCount();
    passToCodec(connection, packet.retain());
    boolean isAccepted = connection.getAcceptedPacketCount() > previousCount;
    if (isAccepted) {
      connection.getPeerPath().setAddress(source);
    }
    return isAccepted;
  }

  private void receiveHandshakePacket(
      QuicConnection connection, ByteBuf packet, InetSocketAddress source) {
    boolean isInitial = ConnectionIds.isInitial(packet);
    if (!connection.hasChannel() && !isInitial) {
      return;
    }
    if (!receiveAndFollow(connection, packet, source)) {
      if (isInitial && ConnectionIds.isAcceptor(connection.getLocalId())) {
        connection.getPeerPath().onRepeatedInitial(source);
      }
      return;
    }
    // A paused handshake resumes only when Netty sends, and Netty notices its completion only when
    // it receives. Left alone, the first frame waits for the peer's next packet.
    for (int step = 0; step < HANDSHAKE_PAUSE_COUNT && connection.isConnecting(); step++) {
      completeCodecReads();
      passToCodec(
          connection, ConnectionIds.createEmptyPacket(context.alloc(), connection.getLocalId()));
    }
  }

  private void passToCodec(QuicConnection connection, ByteBuf packet) {
    long localId = connection.getLocalId();
    connection.requestFlush();
    ackDelay.recordPacket(packet.readableBytes(), connection.getMinRoundTripMillis());
    // Each codec consumes every packet, so the client codec is reached from behind the other.
    (ConnectionIds.isAcceptor(localId) ? context : serverCodecContext)
        .fireChannelRead(
            new DatagramPacket(
                packet, ConnectionTable.LOCAL_VIRTUAL_ADDRESS, connection.getVirtualAddress()));
  }

  private void completeCodecReads() {
    context.fireChannelReadComplete();
    serverCodecContext.fireChannelReadComplete();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    flushTurn();
  }

  void requestFlush(QuicConnection connection) {
    connectionsToFlush.add(connection);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!isFlushPending) {
      isFlushPending = true;
      context.executor().execute(flushTask);
    }
  }

  /** Writes frames before the codecs send, so that replies share a packet with the ACK. */
  void flushTurn() {
    isFlushPending = true;
    try {
      do {
        for (QuicConnection next; (next = connectionsToFlush.poll()) != null; ) {
          if (next.flushLanes()) {
            ackDelay.endWait();
          }
        }
        if (!ackDelay.tryWait()) {
          completeCodecReads();
        }
      } while (!connectionsToFlush.isEmpty());
    } finally {
      isFlushPending = false;
      if (!connectionsToFlush.isEmpty()) {
        scheduleFlush();
      }
      context.flush();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    DatagramPacket packet = (DatagramPacket) message;
    QuicConnection connection = connections.getByVirtualAddress(packet.recipient());
    // Netty follows each close with an empty datagram, only to learn when it was flushed.
    if (connection == null || !packet.content().isReadable()) {
      packet.release();
    } else {
      connection.getPeerPath().sendPacket(packet.content());
    }
    promise.trySuccess();
  }

  /** Does nothing: {@link #sendPacket} has scheduled the flush. */
  @Override
  public void flush(ChannelHandlerContext context) {}

  @Override
  public void sendPacket(ByteBuf packet, InetSocketAddress recipient) {
    context.write(new DatagramPacket(packet, recipient), context.voidPromise());
    scheduleFlush();
  }

  @Override
  public void sendPunch(long receiverId, InetSocketAddress recipient) {
    sendPacket(ConnectionIds.createPunch(context.alloc(), receiverId), recipient);
  }

  /** Does nothing: the codecs would visit every connection, and a full socket drops packets. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {}

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      LOGGER.debug("UDP socket error", cause);
    } else {
      LOGGER.error("Unexpected failure while handling a packet", cause);
    }
  }
}
