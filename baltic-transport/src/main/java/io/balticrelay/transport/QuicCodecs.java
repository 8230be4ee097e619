package io.balticrelay.transport;

import io.balticrelay.protocol.wire.Lane;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.quic.BoringSSLContextOption;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicConnectionIdGenerator;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The QUIC and TLS parameters of both roles. */
final class QuicCodecs {
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;
  private static final String APPLICATION_PROTOCOL = "baltic/1";
  private static final String PACKET_SIZE_PROPERTY = "baltic.maxPacketBytes";
  private static final int DEFAULT_PACKET_BYTES = 1350;
  private static final int MIN_PACKET_BYTES = 1200;
  private static final int MAX_PACKET_BYTES = 16_000;
  private static final int INITIAL_WINDOW_PACKETS = 64;
  private static final int STREAM_WINDOW_BYTES = 8 << 20;
  private static final int CONNECTION_WINDOW_BYTES = 12 << 20;

  private final DeviceKeyManager keyManager;
  private final CredentialTrustManager trustManager;

  QuicCodecs(DeviceKeyManager keyManager, CredentialTrustManager trustManager) {
    this.keyManager = keyManager;
    this.trustManager = trustManager;
  }

  ChannelHandler createClientCodec() {
    QuicSslContextBuilder tls = QuicSslContextBuilder.forClient().keyManager(keyManager, null);
    return configure(new QuicClientCodecBuilder(), tls).build();
  }

  ChannelHandler createServerCodec(ChannelHandler connectionInitializer) {
    QuicSslContextBuilder tls =
        QuicSslContextBuilder.forServer(keyManager, null).clientAuth(ClientAuth.REQUIRE);
    // Without a token handler there is no Retry packet, which would cost a round trip.
    return configure(new QuicServerCodecBuilder(), tls)
        .connectionIdAddressGenerator(new AcceptorIdGenerator())
        .handler(connectionInitializer)
        .build();
  }

  private <B extends QuicCodecBuilder<B>> B configure(B codec, QuicSslContextBuilder tls) {
    tls.trustManager(trustManager)
        .endpointIdentificationAlgorithm(null)
        .applicationProtocols(APPLICATION_PROTOCOL)
        .option(BoringSSLContextOption.SIGNATURE_ALGORITHMS, new String[] {"ed25519"})
        .option(BoringSSLContextOption.GROUPS, new String[] {"x25519"});
    int packetBytes = getPacketBytes();
    return codec
        .sslContext(tls.build())
        .localConnectionIdLength(ConnectionIds.ID_BYTES)
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .initialCongestionWindowPackets(INITIAL_WINDOW_PACKETS)
        .maxSendUdpPayloadSize(packetBytes)
        .maxRecvUdpPayloadSize(packetBytes)
        .maxIdleTimeout(IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .initialMaxData(CONNECTION_WINDOW_BYTES)
        .initialMaxStreamDataUnidirectional(STREAM_WINDOW_BYTES)
        .initialMaxStreamsUnidirectional(Lane.values().length)
        .grease(false);
  }

  /**
   * Returns the largest UDP payload; a link uses the lower value of its two ends. 16,000 bytes cut
   * the CPU time of a loopback transfer to a fraction, but packets above a path's MTU are
   * fragmented or lost, so raise it only where every path has jumbo frames
   * (journal/transport-cpu.md).
   */
  private static int getPacketBytes() {
    String text = System.getProperty(PACKET_SIZE_PROPERTY);
    int packetBytes =
        text == null ? DEFAULT_PACKET_BYTES : Integer.getInteger(PACKET_SIZE_PROPERTY, 0);
    if (packetBytes < MIN_PACKET_BYTES || packetBytes > MAX_PACKET_BYTES) {
      throw new IllegalArgumentException(
          PACKET_SIZE_PROPERTY
              + " must be from "
              + MIN_PACKET_BYTES
              + " to "
              + MAX_PACKET_BYTES
              + ", got "
              + text);
    }
    return packetBytes;
  }

  /** Derives the acceptor's id from the dialer's. */
  private static final class AcceptorIdGenerator implements QuicConnectionIdGenerator {
    @Override
    public ByteBuffer newId(ByteBuffer sourceId, ByteBuffer destinationId, int length) {
      long dialerId = sourceId.duplicate().order(ByteOrder.BIG_ENDIAN).getLong();
      return ByteBuffer.allocate(length).putLong(0, ConnectionIds.toPeerId(dialerId));
    }

    /** Returns a spare id for migration. It stays unused, because QUIC sees a constant address. */
    @Override
    public ByteBuffer newId(int length) {
      return ByteBuffer.allocate(length).putLong(0, ThreadLocalRandom.current().nextLong());
    }

    @Override
    public ByteBuffer newId(ByteBuffer input, int length) {
      return newId(length);
    }

    @Override
    public int maxConnectionIdLength() {
      return ConnectionIds.ID_BYTES;
    }

    @Override
    public boolean isIdempotent() {
      return true;
    }
  }
}
