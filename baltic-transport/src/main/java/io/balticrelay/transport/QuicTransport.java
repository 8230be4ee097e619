package io.balticrelay.transport;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionAddress;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * QUIC connections, hole punching and relaying on one UDP socket. Except for {@link #bind} and
 * {@link #close}, every method must be called on the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class QuicTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuicTransport.class);
  private static final int INBOUND_HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final long LOCAL_ADDRESS_CACHE_NANOS = 2_000_000_000L;

  private final EventLoop eventLoop;
  private final Function<ByteBuffer, Frame> frameDecoder;
  private final CredentialTrustManager trustManager;
  private final ConnectionTable connections = new ConnectionTable(System::nanoTime);
  private final PacketRouter router;
  private final ConnectionEvents events = new ConnectionEvents();
  private final SecureRandom random = new SecureRandom();
  private final UplinkEstimator uplink = new UplinkEstimator();
  private long deliveredBytes;
  private @Nullable Listener listener;
  private List<InetSocketAddress> localAddresses = List.of();
  private long localAddressesNanos;

  @SuppressWarnings("NullAway.Init") // Set before bind completes.
  private Channel socket;

  private QuicTransport(
      EventLoop eventLoop, DeviceKeys keys, Function<ByteBuffer, Frame> frameDecoder) {
    this.eventLoop = eventLoop;
    router = new PacketRouter(eventLoop, connections, this::acceptSignaling);
    this.frameDecoder = frameDecoder;
    trustManager = new CredentialTrustManager(keys.isTrusted());
  }

  /**
   * Binds a socket. Inbound connections are ignored until {@link #setListener}.
   *
   * @param eventLoop from {@link Sockets#createEventLoopGroup}; it also runs the protocol
   * @param packetHandler sees every {@code DatagramPacket} next to the socket, in both directions
   */
  public static Future<QuicTransport> bind(
      EventLoop eventLoop,
      InetSocketAddress address,
      DeviceKeys keys,
      @Nullable ChannelHandler packetHandler) {
    return bind(eventLoop, address, keys, packetHandler, FrameCodec::decodeFrame);
  }

  /** Binds a socket whose connections carry the frames that {@code frameDecoder} reads. */
  public static Future<QuicTransport> bind(
      EventLoop eventLoop,
      InetSocketAddress address,
      DeviceKeys keys,
      @Nullable ChannelHandler packetHandler,
      Function<ByteBuffer, Frame> frameDecoder) {
    QuicTransport transport = new QuicTransport(eventLoop, keys, frameDecoder);
    QuicCodecs codecs = new QuicCodecs(new DeviceKeyManager(keys), transport.trustManager);
    ChannelHandler serverCodec =
        codecs.createServerCodec(transport.new AcceptedChannelInitializer());
    ChannelHandler clientCodec = codecs.createClientCodec();
    ChannelFuture binding =
        Sockets.bindDatagramSocket(
            eventLoop,
            address,
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel socket) {
                transport.socket = socket;
                if (packetHandler != null) {
                  socket.pipeline().addLast(packetHandler);
                }
                socket
                    .pipeline()
                    .addLast(transport.router)
                    .addLast(PacketRouter.SERVER_CODEC_NAME, serverCodec)
                    .addLast(clientCodec);
              }
            });
    Promise<QuicTransport> result = eventLoop.newPromise();
    binding.addListener(
        bound -> {
          if (bound.isSuccess()) {
            result.setSuccess(transport);
          } else {
            result.setFailure(bound.cause());
          }
        });
    return result;
  }

  /** Closes every connection, telling its peer, and then the socket. No event follows. */
  public Future<Void> close() {
    if (socket.isOpen()) {
      eventLoop.execute(
          () -> {
            listener = null;
            for (QuicConnection connection : connections.getAll()) {
              connection.close();
              connection.confirmHandshake(); // Does not linger.
            }
            router.flushTurn();
            socket.close();
          });
    }
    return socket.closeFuture();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    long now = System.nanoTime();
    if (localAddresses.isEmpty() || now - localAddressesNanos > LOCAL_ADDRESS_CACHE_NANOS) {
      localAddresses = LocalAddresses.expandWildcard((InetSocketAddress) socket.localAddress());
      localAddressesNanos = now;
    }
    return localAddresses;
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    long localId = ConnectionIds.createSignalingId(random.nextLong());
    return openConnection(
        localId, new PeerPath(router, localId, getUdpAddresses(candidates), false), null);
  }

  @Override
  public Connection openLink(Ticket ticket) {
    long dialerId = ConnectionIds.fromNonce(ticket.nonce());
    long localId = ticket.isDialer() ? dialerId : ConnectionIds.toPeerId(dialerId);
    InetSocketAddress relay =
        ticket.candidates().stream()
            .filter(Candidate::isRelayed)
            .map(Candidate::address)
            .findFirst()
            .orElse(null);
    InetSocketAddress earlySource = router.removeEarlySource(localId);
    List<InetSocketAddress> candidates =
        new ArrayList<>(relay == null ? getUdpAddresses(ticket.candidates()) : List.of(relay));
    if (relay == null && earlySource != null) {
      candidates.add(0, earlySource);
    }
    QuicConnection connection =
        openConnection(
            localId, new PeerPath(router, localId, candidates, relay != null), ticket.peer());
    connection.isRelayed = relay != null;
    return connection;
  }

  @Override
  public boolean openRelay(long nonce) {
    return router.openRelay(ConnectionIds.fromNonce(nonce));
  }

  private static List<InetSocketAddress> getUdpAddresses(List<Candidate> candidates) {
    return candidates.stream()
        .filter(candidate -> !candidate.isTcp())
        .map(Candidate::address)
        .collect(Collectors.toList());
  }

  @Override
  public UplinkStatus getUplinkStatus() {
    int queueMillis = Integer.MAX_VALUE;
    long urgentBytes = Long.MAX_VALUE;
    for (var connection : connections.getAll()) {
      deliveredBytes += connection.takeDeliveredBytes();
      if (connection.getRoundTripMillis() > 0) {
        queueMillis = Math.min(queueMillis, connection.getPathStatistics().outboundQueueMillis());
        urgentBytes =
            Math.min(
                urgentBytes,
                connection.getQueuedBytes(Lane.CONTROL) + connection.getQueuedBytes(Lane.LIVE));
      }
    }
    return queueMillis == Integer.MAX_VALUE
        ? UplinkStatus.IDLE
        : uplink.updateStatus(
            System.nanoTime() / 1_000_000, deliveredBytes, queueMillis, urgentBytes);
  }

  @Override
  public void closeRelays() {
    router.closeRelays();
  }

  private QuicConnection openConnection(
      long localId, PeerPath path, @Nullable MemberId expectedPeer) {
    QuicConnection connection = new QuicConnection(events, localId, path, expectedPeer);
    if (!socket.isOpen() || !connections.admitRequested(localId)) {
      connection.failConnection("the nonce is used, or the transport is full or closed");
      return connection;
    }
    connections.add(connection);
    connection.startAttempt(Long.MAX_VALUE); // The protocol sets the timeout.
    if (ConnectionIds.isAcceptor(localId)) {
      path.probeCandidates();
    } else {
      dialPeer(connection);
    }
    return connection;
  }

  private void dialPeer(QuicConnection connection) {
    ByteBuffer id = ByteBuffer.allocate(ConnectionIds.ID_BYTES).putLong(0, connection.getLocalId());
    QuicChannel.newBootstrap(socket)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .handler(connection)
        .localAddress(ConnectionTable.LOCAL_VIRTUAL_ADDRESS)
        .remoteAddress(connection.getVirtualAddress())
        .localConnectionAddress(new QuicConnectionAddress(id))
        .connect()
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.failConnection(result.cause());
              }
            });
  }

  private @Nullable QuicConnection acceptSignaling(long localId) {
    if (listener == null || !connections.admitInbound(localId)) {
      return null;
    }
    PeerPath path = new PeerPath(router, localId, List.of(), false);
    QuicConnection connection = new QuicConnection(events, localId, path, null);
    connections.add(connection);
    connection.startAttempt(INBOUND_HANDSHAKE_TIMEOUT_MILLIS);
    return connection;
  }

  /** Joins a QUIC channel that the server codec created to the connection that expects it. */
  private final class AcceptedChannelInitializer extends ChannelInitializer<QuicChannel> {
    @Override
    protected void initChannel(QuicChannel channel) {
      QuicConnection connection =
          connections.getByVirtualAddress(
              (InetSocketAddress) Objects.requireNonNull(channel.remoteSocketAddress()));
      if (connection == null || connection.hasChannel()) {
        channel.close();
      } else {
        channel.pipeline().addLast(connection);
      }
    }
  }

  /** Passes the connections' events on to the listener. */
  private final class ConnectionEvents implements QuicConnection.Owner {
    @Override
    public EventLoop getEventLoop() {
      return eventLoop;
    }

    @Override
    public void requestFlush(QuicConnection connection) {
      router.requestFlush(connection);
    }

    @Override
    public @Nullable MemberId getVerifiedPeer(QuicChannel channel) {
      return trustManager.removeVerifiedPeer(channel.sslEngine());
    }

    @Override
    public void onEstablished(QuicConnection connection) {
      connections.markEstablished(connection);
      notifyListener(connection, receiver -> receiver.onConnected(connection));
    }

    @Override
    public void onWritable(QuicConnection connection) {
      notifyListener(connection, receiver -> receiver.onWritable(connection));
    }

    @Override
    public void onFrameBytes(QuicConnection connection, ByteBuffer bytes) {
      Frame frame = frameDecoder.apply(bytes);
      notifyListener(connection, receiver -> receiver.onFrame(connection, frame));
    }

    @Override
    public void onTerminated(QuicConnection connection, boolean isReported) {
      connections.remove(connection);
      if (isReported) {
        notifyListener(connection, receiver -> receiver.onClosed(connection));
      }
    }

    private void notifyListener(QuicConnection connection, Consumer<Listener> event) {
      try {
        if (listener != null) {
          event.accept(listener);
        }
      } catch (RuntimeException e) {
        LOGGER.error(
            "The listener failed on the connection to {}", connection.getRemoteAddress(), e);
        connection.failConnection(e);
      }
    }
  }
}
