package io.balticrelay.transport;

import static io.balticrelay.transport.TestEndpoint.createKeys;
import static io.balticrelay.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.quic.DefaultQuicStreamFrame;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import java.lang.reflect.Field;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@SuppressWarnings({"FutureReturnValueIgnored", "EnumOrdinal"})
@Timeout(120)
class QuicTransportTest {
  private static final int DEPLOYMENT = 1;
  private static final long NONCE = -42;
  private static final TestFrame REQUEST = TestFrame.createRandom(Lane.CONTROL, 100, 1);
  private static final TestFrame RESPONSE = TestFrame.createRandom(Lane.LIVE, 1000, 2);

  private final EventLoopGroup group = Sockets.createEventLoopGroup(1, Thread::new);
  private final List<TestEndpoint> endpoints = new ArrayList<>();
  private final PacketTap dialerTap = new PacketTap();
  private final PacketTap acceptorTap = new PacketTap();
  private final TestEndpoint dialer = createEndpoint(createKeys(DEPLOYMENT), dialerTap);
  private final TestEndpoint acceptor = createEndpoint(createKeys(DEPLOYMENT), acceptorTap);

  private TestEndpoint createEndpoint(DeviceKeys keys, PacketTap tap) {
    TestEndpoint endpoint = new TestEndpoint(group.next(), keys, tap);
    endpoints.add(endpoint);
    return endpoint;
  }

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(endpoint -> endpoint.transport.close().syncUninterruptibly());
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void assertExchangesFrames(Connection outbound) throws InterruptedException {
    assertThat(takeNext(dialer.connected)).isSameAs(outbound);
    dialer.runOnEventLoop(() -> outbound.sendFrame(REQUEST));
    Connection inbound = takeNext(acceptor.connected);
    assertThat(takeNext(acceptor.frames)).isEqualTo(REQUEST);
    acceptor.runOnEventLoop(() -> inbound.sendFrame(RESPONSE));
    assertThat(takeNext(dialer.frames)).isEqualTo(RESPONSE);
    assertThat(outbound.getPeer()).isEqualTo(acceptor.id);
    assertThat(inbound.getPeer()).isEqualTo(dialer.id);
  }

  @Test
  void connectsToContact() throws InterruptedException {
    Connection connection = dialer.dialContact(acceptor);

    assertExchangesFrames(connection);
    assertThat(dialer.callOnEventLoop(connection::getRemoteAddress)).isEqualTo(acceptor.address);
    assertThat(dialer.callOnEventLoop(connection::getRoundTripMillis)).isPositive();
  }

  @Test
  void deliversFirstFrameWithThirdFlight() {
    dialerTap.isHolding = true;
    acceptorTap.isHolding = true;
    acceptor.openLink(NONCE, dialer, false);
    Connection connection = dialer.openLink(NONCE, acceptor, true);
    dialer.runOnEventLoop(() -> connection.sendFrame(REQUEST));

    dialer.runOnEventLoop(() -> dialerTap.deliverFlight(acceptorTap));
    dialer.runOnEventLoop(() -> acceptorTap.deliverFlight(dialerTap));
    assertThat(dialer.connected).containsExactly(connection);
    dialer.runOnEventLoop(() -> dialerTap.deliverFlight(acceptorTap));

    assertThat(acceptor.frames).containsExactly(REQUEST);
  }

  @Test
  void keepsEachLaneInOrderUnderLoss() throws InterruptedException {
    Random random = new Random(7);
    dialerTap.isDropped = packet -> random.nextInt(50) == 0;
    List<Frame> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      int byteCount = index == 2 ? Frame.MAX_BYTES - 4 : index * index / 2;
      expected.add(TestFrame.createRandom(Lane.values()[index % 3], byteCount, index));
    }
    Connection connection = dialer.dialContact(acceptor);

    dialer.runOnEventLoop(() -> expected.forEach(connection::sendFrame));
    List<Frame> actual = new ArrayList<>();
    while (actual.size() < expected.size()) {
      actual.add(takeNext(acceptor.frames));
    }

    expected.sort(Comparator.comparing(Frame::getLane));
    actual.sort(Comparator.comparing(Frame::getLane));
    assertThat(actual).isEqualTo(expected);
    assertThat(dialer.callOnEventLoop(() -> connection.getQueuedBytes(Lane.BULK))).isZero();
  }

  @Test
  void controlFrameOvertakesQueuedBulkFrames() throws InterruptedException {
    Connection connection = dialer.dialContact(acceptor);
    assertExchangesFrames(connection);
    dialerTap.isDropped = packet -> true;
    TestFrame bulk = TestFrame.createRandom(Lane.BULK, 200_000, 3);
    dialer.runOnEventLoop(() -> Collections.nCopies(40, bulk).forEach(connection::sendFrame));
    dialer.runOnEventLoop(() -> connection.sendFrame(REQUEST));
    assertThat(dialer.callOnEventLoop(() -> connection.getQueuedBytes(Lane.BULK)))
        .isBetween(7_500_000L, 8_001_000L);

    dialerTap.isDropped = packet -> false;
    int precedingCount = 0;
    while (takeNext(acceptor.frames).getLane() == Lane.BULK) {
      precedingCount++;
    }

    assertThat(precedingCount).isLessThan(5);
  }

  @Test
  void closesConnectionWhenSendQueueOverflows() throws InterruptedException {
    Connection connection = dialer.dialContact(acceptor);
    TestFrame bulk = TestFrame.createRandom(Lane.BULK, 200_000, 3);

    dialer.runOnEventLoop(() -> Collections.nCopies(200, bulk).forEach(connection::sendFrame));

    assertThat(takeNext(dialer.closed)).isSameAs(connection);
  }

  @Test
  void rejectsOversizedFrame() {
    Connection connection = dialer.dialContact(acceptor);
    TestFrame frame = TestFrame.createRandom(Lane.BULK, Frame.MAX_BYTES, 3);

    assertThatThrownBy(() -> dialer.runOnEventLoop(() -> connection.sendFrame(frame)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("262144");
  }

  @Test
  void closesConnectionOnMalformedFrame() throws InterruptedException {
    Connection connection = dialer.dialContact(acceptor);
    Frame unknownType =
        new Frame() {
          @Override
          public int getType() {
            return 200;
          }

          @Override
          public Lane getLane() {
            return Lane.CONTROL;
          }

          @Override
          public void writeTo(WireWriter writer) {}
        };

    dialer.runOnEventLoop(() -> List.of(unknownType, REQUEST).forEach(connection::sendFrame));

    assertThat(takeNext(acceptor.closed)).isSameAs(takeNext(acceptor.connected));
    assertThat(takeNext(dialer.closed)).isSameAs(connection);
    assertThat(acceptor.frames).isEmpty();
  }

  @Test
  void closesConnectionWhosePeerOpensMoreStreamsThanLanes() throws Exception {
    Connection connection = dialer.dialContact(acceptor);
    takeNext(dialer.connected);
    Field channelField = QuicConnection.class.getDeclaredField("channel");
    channelField.setAccessible(true);
    QuicChannel channel = (QuicChannel) channelField.get(connection);

    // Each finished stream earns another.
    group.scheduleWithFixedDelay(
        () -> {
          QuicStreamChannel stream =
              channel.createStream(QuicStreamType.UNIDIRECTIONAL, null).getNow();
          if (stream != null) {
            stream.write(
                new DefaultQuicStreamFrame(Unpooled.wrappedBuffer(new byte[] {100}), true));
          }
        },
        0,
        10,
        TimeUnit.MILLISECONDS);

    assertThat(takeNext(acceptor.closed)).isSameAs(takeNext(acceptor.connected));
  }

  @Test
  void ignoresInboundConnectionsBeyondLimit() {
    ConnectionTable table = new ConnectionTable(System::nanoTime);
    for (long index = 1; index <= ConnectionTable.MAX_INBOUND_COUNT; index++) {
      long id = ConnectionIds.toPeerId(index);
      assertThat(table.admitInbound(id)).isTrue();
      QuicConnection connection = new QuicConnection(null, id, null, null);
      table.add(connection);
      table.markEstablished(connection);
    }

    assertThat(table.admitInbound(ConnectionIds.toPeerId(ConnectionTable.MAX_INBOUND_COUNT + 1)))
        .isFalse();
  }

  @Test
  void rejectsInvalidPacketSize() {
    System.setProperty("baltic.maxPacketBytes", "jumbo");
    try {
      assertThatThrownBy(() -> createEndpoint(createKeys(DEPLOYMENT), null))
          .hasMessage("baltic.maxPacketBytes must be from 1200 to 16000, got jumbo");
    } finally {
      System.clearProperty("baltic.maxPacketBytes");
    }
  }

  @Test
  void sendsQueuedControlFramesBeforeClosing() throws InterruptedException {
    Connection connection = dialer.dialContact(acceptor);
    takeNext(dialer.connected);

    dialer.runOnEventLoop(
        () -> {
          connection.sendFrame(REQUEST);
          connection.close();
        });

    takeNext(acceptor.closed);
    assertThat(acceptor.frames).containsExactly(REQUEST);
    assertThat(dialer.closed).isEmpty();
  }

  @Test
  void sendsBoundedPacketCountWhenClosingWithOverdueHandshakeProbe() {
    dialerTap.isHolding = true;
    acceptorTap.isHolding = true;
    dialer.dialContact(acceptor);
    dialer.runOnEventLoop(() -> dialerTap.deliverFlight(acceptorTap));
    AtomicInteger packetCount = new AtomicInteger();
    dialerTap.isDropped = packet -> packetCount.incrementAndGet() > 0;

    dialer.callOnEventLoop(
        () -> {
          acceptorTap.deliverFlight(dialerTap);
          Thread.sleep(1500); // A starved process: the probe timer expires but cannot run.
          QuicConnection connection = (QuicConnection) takeNext(dialer.connected);
          connection.close();
          connection.confirmHandshake(); // As when the lingering times out.
          dialerTap.completeRead();
          return null;
        });
    dialer.transport.close().syncUninterruptibly();

    assertThat(packetCount).hasValueLessThan(100);
  }

  @Test
  void keepsWorkingAfterClosesInEveryStateUnderLossAndStalls() throws InterruptedException {
    Random random = new Random(11);
    dialerTap.isDropped = packet -> random.nextInt(4) == 0;
    acceptorTap.isDropped = dialerTap.isDropped;
    List<Connection> open = new ArrayList<>();
    for (int nonce = 0; nonce < 300; nonce++) {
      open.add(acceptor.openLink(nonce, dialer, false));
      open.add(dialer.openLink(nonce, acceptor, true));
      dialer.runOnEventLoop(
          () -> {
            open.get(random.nextInt(open.size()))
                .sendFrame(
                    TestFrame.createRandom(
                        Lane.values()[random.nextInt(3)], random.nextInt(150_000), 0));
            LockSupport.parkNanos(random.nextInt(20) == 0 ? 50_000_000 : 0);
            while (open.size() > random.nextInt(60)) {
              open.remove(random.nextInt(open.size())).close();
            }
          });
      acceptor.frames.clear();
      dialer.frames.clear();
    }
    dialer.runOnEventLoop(() -> open.forEach(Connection::close));
    dialerTap.isDropped = packet -> false;
    acceptorTap.isDropped = packet -> false;
    List.of(dialer.connected, dialer.frames, acceptor.connected, acceptor.frames)
        .forEach(Collection::clear);

    assertExchangesFrames(dialer.dialContact(acceptor));
  }

  @Test
  void sendsNoEmptyDatagramWhenClosing() throws InterruptedException {
    List<Integer> packetSizes = new ArrayList<>();
    dialerTap.isDropped = packet -> !packetSizes.add(packet.content().readableBytes());
    assertExchangesFrames(dialer.dialContact(acceptor));

    dialer.transport.close().syncUninterruptibly();

    takeNext(acceptor.closed);
    assertThat(packetSizes).isNotEmpty().doesNotContain(0);
  }

  @Test
  void reportsNoConnectionBetweenDeployments() throws InterruptedException {
    TestEndpoint outsider = createEndpoint(createKeys(DEPLOYMENT + 1), null);

    outsider.dialContact(acceptor);
    dialer.dialContact(outsider);

    takeNext(outsider.closed);
    takeNext(dialer.closed);
    assertThat(List.of(outsider.connected, acceptor.connected, dialer.connected, acceptor.closed))
        .allMatch(Collection::isEmpty);
  }

  @Test
  void refusesUntrustedDialerThatTrustsAcceptor() throws InterruptedException {
    DeviceKeys keys = createKeys(DEPLOYMENT + 1);
    assertAcceptorRefuses(new DeviceKeys(keys.privateKey(), keys.credential(), credential -> true));
  }

  @Test
  void refusesCredentialWithoutItsPrivateKey() throws InterruptedException {
    DeviceKeys keys = createKeys(DEPLOYMENT);
    assertAcceptorRefuses(
        new DeviceKeys(createKeys(DEPLOYMENT).privateKey(), keys.credential(), keys.isTrusted()));
  }

  private void assertAcceptorRefuses(DeviceKeys keys) throws InterruptedException {
    TestEndpoint outsider = createEndpoint(keys, null);
    Connection connection = outsider.dialContact(acceptor);
    outsider.runOnEventLoop(() -> connection.sendFrame(REQUEST));

    takeNext(outsider.closed);
    assertThat(acceptor.connected).isEmpty();
    assertThat(acceptor.frames).isEmpty();
  }

  @Test
  void refusesTicketPresentedByAnotherMember() throws InterruptedException {
    TestEndpoint other = createEndpoint(createKeys(DEPLOYMENT), null);
    Connection expected = acceptor.openLink(NONCE, dialer, false);
    acceptor.runOnEventLoop(() -> expected.sendFrame(REQUEST));

    other.openLink(NONCE, acceptor, true);

    assertThat(takeNext(acceptor.closed)).isSameAs(expected);
    takeNext(other.closed);
    assertThat(acceptor.connected).isEmpty();
    assertThat(other.frames).isEmpty();
  }

  @Test
  void refusesAcceptorThatIsAnotherMember() throws InterruptedException {
    acceptor.openLink(NONCE, dialer, false);

    dialer.openLink(
        new Ticket(
            NONCE, new MemberId(1), List.of(Candidate.createDirect(acceptor.address)), true));

    takeNext(dialer.closed);
    assertThat(dialer.connected).isEmpty();
  }

  @Test
  void refusesUsedNonce() throws InterruptedException {
    acceptor.openLink(NONCE, dialer, false);
    Connection first = dialer.openLink(NONCE, acceptor, true);
    assertExchangesFrames(first);

    Connection duringFirst = dialer.openLink(NONCE, acceptor, true);
    assertThat(takeNext(dialer.closed)).isSameAs(duringFirst);
    dialer.runOnEventLoop(first::close);
    takeNext(acceptor.closed);
    Connection afterFirst = acceptor.openLink(NONCE, dialer, false);

    assertThat(takeNext(acceptor.closed)).isSameAs(afterFirst);
  }

  @Test
  void ignoresUnknownNonceUntilItsTicketArrives() throws InterruptedException {
    Connection connection = dialer.openLink(NONCE, acceptor, true);
    takeNext(acceptorTap.sources);
    takeNext(acceptorTap.sources);
    assertThat(dialerTap.sources).isEmpty();

    acceptor.openLink(new Ticket(NONCE, dialer.id, List.of(), false));

    assertExchangesFrames(connection);
  }

  @Test
  void dialsSourceOfEarlyPunch() throws InterruptedException {
    acceptor.openLink(NONCE, dialer, false);
    takeNext(dialerTap.sources);
    acceptorTap.isDropped = packet -> ConnectionIds.isPunch(packet.content());

    assertExchangesFrames(dialer.openLink(new Ticket(NONCE, acceptor.id, List.of(), true)));
  }

  @Test
  void dialsSourceOfLatePunch() throws InterruptedException {
    Connection connection = dialer.openLink(new Ticket(NONCE, acceptor.id, List.of(), true));
    acceptor.openLink(NONCE, dialer, false);

    assertExchangesFrames(connection);
  }

  @Test
  void repeatsLostInitialUnchanged() throws InterruptedException {
    BlockingQueue<String> packets = new LinkedBlockingQueue<>();
    dialerTap.isDropped = packet -> packets.add(ByteBufUtil.hexDump(packet.content()));
    Connection connection = dialer.dialContact(acceptor);

    // A retransmission by QUIC has another packet number.
    assertThat(takeNext(packets)).isEqualTo(takeNext(packets));
    dialerTap.isDropped = packet -> false;
    assertExchangesFrames(connection);
  }

  @Test
  void linksThroughRelayThatOpensLate() throws InterruptedException {
    PacketTap relayTap = new PacketTap();
    TestEndpoint relay = createEndpoint(createKeys(DEPLOYMENT), relayTap);
    acceptor.openLink(
        new Ticket(
            NONCE, dialer.id, List.of(new Candidate(Candidate.Kind.RELAY, relay.address)), false));
    Connection connection =
        dialer.openLink(
            new Ticket(
                NONCE,
                acceptor.id,
                List.of(new Candidate(Candidate.Kind.RELAY, relay.address)),
                true));
    takeNext(relayTap.sources);
    takeNext(relayTap.sources);

    assertThat(relay.callOnEventLoop(() -> relay.transport.openRelay(NONCE))).isTrue();

    assertExchangesFrames(connection);
    assertThat(dialerTap.sources).containsOnly(relay.address);
    assertThat(acceptorTap.sources).containsOnly(relay.address);
    assertThat(relay.connected).isEmpty();
  }

  @Test
  void keepsPeerAddressWhenInvalidPacketsArrive() throws Exception {
    Connection inbound = acceptor.openLink(NONCE, dialer, false);
    assertExchangesFrames(dialer.openLink(NONCE, acceptor, true));
    Random random = new Random(5);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      for (int size = 1; size < 1400; size += 7) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        if (size > 8 && size % 2 == 0) {
          ByteBuffer.wrap(bytes).putLong(1, ConnectionIds.toPeerId(ConnectionIds.fromNonce(NONCE)));
        }
        socket.send(new DatagramPacket(bytes, size, acceptor.address));
        InetSocketAddress source;
        do {
          source = takeNext(acceptorTap.sources);
        } while (!source.equals(socket.getLocalSocketAddress()));
      }
    }

    assertThat(acceptor.callOnEventLoop(inbound::getRemoteAddress)).isEqualTo(dialer.address);
    acceptor.runOnEventLoop(() -> inbound.sendFrame(RESPONSE));
    assertThat(takeNext(dialer.frames)).isEqualTo(RESPONSE);
  }
}
