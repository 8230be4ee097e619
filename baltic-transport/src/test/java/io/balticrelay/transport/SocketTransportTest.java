package io.balticrelay.transport;

import static io.balticrelay.transport.TestEndpoint.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.transport.socket.SocketSettings;
import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real sockets, which send only to loopback addresses. */
class SocketTransportTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress(NetUtil.LOCALHOST4, 0);

  private final EventLoopGroup group = Sockets.createEventLoopGroup(1, Thread::new);
  private final List<TestEndpoint> endpoints = new ArrayList<>();
  private final TestEndpoint dialer = createEndpoint(new SocketSettings(ANY_PORT));
  private final TestEndpoint acceptor =
      createEndpoint(new SocketSettings(ANY_PORT, ANY_PORT, () -> null, () -> null, null));

  private TestEndpoint createEndpoint(SocketSettings settings) {
    // Another process may hold the TCP port with the number that the system selects for UDP.
    if (settings.address().getPort() == 0) {
      return createEndpoint(
          new SocketSettings(
              findFreeAddress(settings.address().getAddress()),
              settings.extraTcpAddress(),
              () -> null,
              () -> null,
              null));
    }
    endpoints.add(new TestEndpoint(group.next(), TestEndpoint.createKeys(1), settings));
    return endpoints.get(endpoints.size() - 1);
  }

  private static InetSocketAddress findFreeAddress(InetAddress host) {
    try (ServerSocket tcp = new ServerSocket(0, 1, host);
        DatagramSocket udp = new DatagramSocket(tcp.getLocalPort(), host)) {
      return new InetSocketAddress(host, udp.getLocalPort());
    } catch (BindException e) {
      return findFreeAddress(host);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(endpoint -> endpoint.transport.close().syncUninterruptibly());
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private static void assertDelivers(
      TestEndpoint sender, Connection connection, TestEndpoint receiver)
      throws InterruptedException {
    for (int index = 0; index < 10; index++) {
      Frame frame = TestFrame.createRandom(Lane.BULK, 200_000, index);
      sender.runOnEventLoop(() -> connection.sendFrame(frame));
      assertThat(takeNext(receiver.frames)).isEqualTo(frame);
    }
  }

  /** The extra TCP port is always the endpoint's own, unlike that with its UDP port's number. */
  private static Candidate createCandidate(Candidate.Kind kind, TestEndpoint endpoint) {
    int port =
        kind == Candidate.Kind.TCP
            ? endpoint.callOnEventLoop(endpoint.transport::getExtraTcpPort)
            : endpoint.address.getPort();
    return new Candidate(kind, new InetSocketAddress(endpoint.address.getAddress(), port));
  }

  private static Connection dialCandidates(TestEndpoint endpoint, Candidate... candidates) {
    return endpoint.callOnEventLoop(() -> endpoint.transport.dialContact(List.of(candidates)));
  }

  @Test
  void deliversFramesAndTellsPeerOfShutdown() throws InterruptedException {
    assertDelivers(dialer, dialer.dialContact(acceptor), acceptor);

    dialer.transport.close().syncUninterruptibly();

    takeNext(acceptor.closed);
    assertThat(dialer.closed).isEmpty();
  }

  @Test
  void fallsBackToExtraTcpPortWhenUdpIsSilent() throws Exception {
    try (DatagramSocket silent = new DatagramSocket(ANY_PORT)) {
      Candidate tcp =
          new Candidate(
              Candidate.Kind.TCP,
              new InetSocketAddress(NetUtil.LOCALHOST4, acceptor.transport.getExtraTcpPort()));
      Connection connection =
          dialCandidates(
              dialer,
              Candidate.createDirect((InetSocketAddress) silent.getLocalSocketAddress()),
              tcp);

      assertDelivers(dialer, connection, acceptor);
      assertThat(dialer.callOnEventLoop(connection::getPath)).isEqualTo(tcp);
    }
  }

  @Test
  void relayBridgesTcpAndUdpAndItsEndClosesLink() throws InterruptedException {
    TestEndpoint relay = createEndpoint(new SocketSettings(ANY_PORT));
    relay.callOnEventLoop(() -> relay.transport.openRelay(7));
    Connection udpEnd =
        acceptor.openLink(
            new Ticket(
                7, dialer.id, List.of(new Candidate(Candidate.Kind.RELAY, relay.address)), false));
    Connection tcpEnd =
        dialer.openLink(
            new Ticket(
                7,
                acceptor.id,
                List.of(new Candidate(Candidate.Kind.RELAY_TCP, relay.address)),
                true));

    assertDelivers(dialer, tcpEnd, acceptor);
    assertDelivers(acceptor, udpEnd, dialer);
    relay.transport.close().syncUninterruptibly();
    assertThat(takeNext(dialer.closed)).isSameAs(tcpEnd);
  }

  @Test
  void closesLeastRecentTcpConnectionOfMemberWithTooMany() throws InterruptedException {
    DeviceKeys keys = TestEndpoint.createKeys(1);
    List<Connection> accepted = new ArrayList<>();
    for (int index = 0; index < 33; index++) {
      TestEndpoint clone = new TestEndpoint(group.next(), keys, new SocketSettings(ANY_PORT));
      endpoints.add(clone);
      dialCandidates(clone, new Candidate(Candidate.Kind.TCP, acceptor.address));
      accepted.add(takeNext(acceptor.connected));
    }

    assertThat(takeNext(acceptor.closed)).isIn(accepted.subList(0, 32));
  }

  @Test
  void closesTcpConnectionThatIsNotTls() throws Exception {
    try (java.net.Socket socket =
        new java.net.Socket(NetUtil.LOCALHOST4, acceptor.address.getPort())) {
      socket.setSoTimeout(1000 * TestEndpoint.TIMEOUT_SECONDS);
      socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readAllBytes().length).isLessThan(20);
    }
    assertDelivers(
        dialer,
        dialCandidates(dialer, new Candidate(Candidate.Kind.TCP, acceptor.address)),
        acceptor);
  }

  @Test
  void answersClientHelloWithoutValidTagOnlyWithAlert() throws Exception {
    SSLEngine engine = new TlsSecurity(TestEndpoint.createKeys(2)).createTcpEngine(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    try (java.net.Socket socket =
        new java.net.Socket(NetUtil.LOCALHOST4, acceptor.address.getPort())) {
      socket.setSoTimeout(1000 * TestEndpoint.TIMEOUT_SECONDS);
      socket.getOutputStream().write(hello.array(), 0, hello.position() + 37);
      assertThat(socket.getInputStream().readAllBytes()).containsExactly(21, 3, 3, 0, 2, 2, 49);
    }
  }

  @ParameterizedTest
  @CsvSource({"http, INTERCEPTED", "tls, INTERCEPTED", "legacy, VERSION_MISMATCH"})
  void namesServerThatAnswersInPlaceOfContact(String kind, Connection.Failure expected)
      throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
      Connection connection =
          dialCandidates(
              dialer,
              new Candidate(
                  Candidate.Kind.TCP, (InetSocketAddress) server.getLocalSocketAddress()));
      try (java.net.Socket socket = server.accept()) {
        socket.setSoTimeout(1000 * TestEndpoint.TIMEOUT_SECONDS);
        byte[] answer =
            kind.equals("http")
                ? "HTTP/1.1 302 Found\r\n\r\n".getBytes(StandardCharsets.US_ASCII)
                : answerClientHello(socket.getInputStream(), kind.equals("legacy") ? 1 : 2);
        socket.getOutputStream().write(answer);
        socket.getInputStream().readAllBytes();
      }
      // The next connection begins only after the transport has handled the end of the first.
      server.accept().close();
      assertThat(dialer.callOnEventLoop(connection::getFailure)).isEqualTo(expected);
    }
  }

  /** Returns the flight of a TLS server that expects no tag and selects no protocol. */
  private static byte[] answerClientHello(InputStream input, int deployment) throws Exception {
    byte[] header = input.readNBytes(5);
    int length = ByteBuffer.wrap(header).getShort(3);
    return new TlsSecurity(TestEndpoint.createKeys(deployment))
        .startKeyExchange(-1)
        .processFlight(
            ByteBuffer.allocate(5 + length).put(header).put(input.readNBytes(length)).array());
  }

  @Test
  void dialsFromFreshPortAndReleasesIt() throws Exception {
    Connection connection =
        dialer.callOnEventLoop(() -> dialer.transport.dialFromFreshPort(acceptor.address));
    InetSocketAddress source = takeNext(acceptor.connected).getRemoteAddress();
    assertThat(source).isNotEqualTo(dialer.address);

    dialer.runOnEventLoop(connection::close);

    takeNext(acceptor.closed);
    new DatagramSocket(source).close();
  }

  @Test
  void runsWithoutDefaultTcpPortButNotWithoutExtraOne() throws Exception {
    InetSocketAddress taken =
        new InetSocketAddress(NetUtil.LOCALHOST4, acceptor.transport.getExtraTcpPort());
    TestEndpoint endpoint = createEndpoint(new SocketSettings(taken));
    assertDelivers(dialer, dialer.dialContact(endpoint), endpoint);

    assertThatThrownBy(
            () -> createEndpoint(new SocketSettings(ANY_PORT, taken, () -> null, () -> null, null)))
        .hasMessageContaining("cannot listen on TCP 127.0.0.1:" + taken.getPort());
    assertThatThrownBy(() -> createEndpoint(new SocketSettings(taken)))
        .hasMessageContaining("cannot listen on UDP 127.0.0.1:" + taken.getPort());
  }

  @Test
  void ipv4WildcardAcceptsIpv6() throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(NetUtil.LOCALHOST6) != null);
    TestEndpoint contact = createEndpoint(new SocketSettings(new InetSocketAddress("0.0.0.0", 0)));
    TestEndpoint phone =
        createEndpoint(new SocketSettings(new InetSocketAddress(NetUtil.LOCALHOST6, 0)));

    for (Candidate.Kind kind : List.of(Candidate.Kind.DIRECT, Candidate.Kind.TCP)) {
      assertDelivers(
          phone,
          dialCandidates(
              phone,
              new Candidate(
                  kind, new InetSocketAddress(NetUtil.LOCALHOST6, contact.address.getPort()))),
          contact);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DIRECT", "TCP"})
  void releasesDescriptorsOfCompletedRefusedAndAbandonedHandshakes(Candidate.Kind kind)
      throws Exception {
    assumeTrue(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean);
    UnixOperatingSystemMXBean system =
        (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    TestEndpoint stranger =
        new TestEndpoint(
            group.next(),
            TestEndpoint.createKeys(2),
            new SocketSettings(ANY_PORT, ANY_PORT, () -> null, () -> null, null));
    endpoints.add(stranger);
    List<Connection> attempts = new ArrayList<>();
    long previousCount = system.getOpenFileDescriptorCount();

    for (int index = 0; index < 20; index++) {
      attempts.add(dialCandidates(dialer, createCandidate(kind, acceptor)));
      takeNext(acceptor.connected);
      attempts.add(dialCandidates(dialer, createCandidate(kind, stranger)));
      attempts.add(dialCandidates(dialer));
    }
    assertDelivers(dialer, attempts.get(0), acceptor);
    assertThat(dialer.callOnEventLoop(attempts.get(1)::getFailure))
        .isEqualTo(Connection.Failure.UNTRUSTED_PEER);
    closeEndpoints();

    assertThat(system.getOpenFileDescriptorCount()).isLessThanOrEqualTo(previousCount);
  }

  @Test
  void ignoresSocketOptionThatKernelLacks() {
    Channel socket = Sockets.createDatagramChannel();
    Sockets.trySetOption(socket, new IntegerUnixChannelOption("UDP_UNKNOWN", 17, 9999), 1);

    assertThat(socket.isOpen()).isTrue();
    group.register(socket).syncUninterruptibly().channel().close().syncUninterruptibly();
  }
}
