package io.balticrelay.transport;

import static io.balticrelay.transport.TestEndpoint.createKeys;
import static io.balticrelay.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.quic.BoringSSLContextOption;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicConnectionAddress;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The guards on inbound handshakes. */
@SuppressWarnings("FutureReturnValueIgnored")
@Timeout(120)
class AdmissionTest {
  private static final int DEPLOYMENT = 1;

  private final EventLoopGroup group = Sockets.createEventLoopGroup(1, Thread::new);
  private final BlockingQueue<Channel> clientStreams = new LinkedBlockingQueue<>();
  private final AtomicInteger serverCertificateCount = new AtomicInteger();

  @AfterEach
  void stopEventLoop() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void refusesResumedSession() throws Exception {
    TestEndpoint acceptor = new TestEndpoint(group.next(), createKeys(DEPLOYMENT), new PacketTap());
    Channel socket = bindResumingClient();
    dialAcceptor(socket, acceptor, 1);
    Connection first = takeNext(acceptor.connected);
    // The session ticket precedes this frame.
    acceptor.runOnEventLoop(() -> first.sendFrame(TestFrame.createRandom(Lane.CONTROL, 100, 1)));
    takeNext(clientStreams);

    QuicChannel resumed = dialAcceptor(socket, acceptor, 2);

    assertThat(resumed.closeFuture().await(TestEndpoint.TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .isTrue();
    assertThat(serverCertificateCount).as("the number of full handshakes").hasValue(1);
    assertThat(acceptor.connected).isEmpty();
    acceptor.transport.close().syncUninterruptibly();
  }

  @Test
  void refusesHandshakeWhileTooManyArePending() {
    ConnectionTable table = new ConnectionTable(() -> 0);
    for (long index = 1; index <= ConnectionTable.MAX_INBOUND_HANDSHAKE_COUNT; index++) {
      long id = ConnectionIds.toPeerId(index);
      assertThat(table.admitInbound(id)).isTrue();
      table.add(new QuicConnection(null, id, null, null));
    }
    long nextId = ConnectionIds.toPeerId(ConnectionTable.MAX_INBOUND_HANDSHAKE_COUNT + 1);
    assertThat(table.admitInbound(nextId)).isFalse();

    table.markEstablished(table.getById(ConnectionIds.toPeerId(1)));

    assertThat(table.admitInbound(nextId)).isTrue();
  }

  /** Binds a client that, unlike the transport, caches sessions and offers them again. */
  private Channel bindResumingClient() {
    QuicSslContext tls =
        QuicSslContextBuilder.forClient()
            .keyManager(new DeviceKeyManager(createKeys(DEPLOYMENT)), null)
            .trustManager(
                new CredentialTrustManager(
                    credential -> serverCertificateCount.incrementAndGet() > 0))
            .endpointIdentificationAlgorithm(null)
            .applicationProtocols("baltic/1")
            .option(BoringSSLContextOption.SIGNATURE_ALGORITHMS, new String[] {"ed25519"})
            .option(BoringSSLContextOption.GROUPS, new String[] {"x25519"})
            .build();
    ChannelHandler codec =
        new QuicClientCodecBuilder()
            .sslEngineProvider(channel -> tls.newEngine(channel.alloc(), "acceptor", 1))
            .localConnectionIdLength(ConnectionIds.ID_BYTES)
            .initialMaxData(1 << 20)
            .initialMaxStreamDataUnidirectional(1 << 20)
            .initialMaxStreamsUnidirectional(Lane.values().length)
            .build();
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return Sockets.bindDatagramSocket(group.next(), anyPort, codec).syncUninterruptibly().channel();
  }

  private QuicChannel dialAcceptor(Channel socket, TestEndpoint acceptor, long number)
      throws Exception {
    ByteBuffer id =
        ByteBuffer.allocate(ConnectionIds.ID_BYTES)
            .putLong(0, ConnectionIds.createSignalingId(number << 1));
    return QuicChannel.newBootstrap(socket)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .streamHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel stream) {
                clientStreams.add(stream);
              }
            })
        .remoteAddress(acceptor.address)
        .localConnectionAddress(new QuicConnectionAddress(id))
        .connect()
        .get();
  }
}
