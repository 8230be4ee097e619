package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.firewall.FirewalledEndpoint.OpaqueFrame;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.transport.Sockets;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class FirewallTest {
  private static final long NONCE = 7;

  /** Several probe intervals. A slow machine can only make a blocked attempt look more blocked. */
  private static final int BLOCKED_MILLIS = 500;

  private final EventLoopGroup group = Sockets.createEventLoopGroup(1, Thread::new);
  private final List<FirewalledEndpoint> endpoints = new ArrayList<>();

  private FirewalledEndpoint createEndpoint(NatBehavior behavior) {
    FirewalledEndpoint endpoint = new FirewalledEndpoint(group.next(), endpoints.size(), behavior);
    endpoint.firewall.setLink(new AccessLink(50, 10, 2, 0));
    endpoints.add(endpoint);
    return endpoint;
  }

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(endpoint -> endpoint.transport.close().syncUninterruptibly());
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Returns the receiver's end once a frame of {@code sender} has arrived on it. */
  private static Connection transferFrame(
      FirewalledEndpoint sender, Connection connection, FirewalledEndpoint receiver)
      throws InterruptedException {
    BlockingQueue<Connection> arrivals = new LinkedBlockingQueue<>();
    receiver.frameListener = (inbound, frame) -> arrivals.add(inbound);
    sender.runOnEventLoop(
        () -> connection.sendFrame(new OpaqueFrame(Lane.BULK, ByteBuffer.allocate(50_000))));
    return arrivals.take();
  }

  private static void assertNoConnection(FirewalledEndpoint endpoint) throws InterruptedException {
    assertThat(endpoint.connected.poll(BLOCKED_MILLIS, TimeUnit.MILLISECONDS)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"CONE,CONE", "CONE,PUBLIC", "PUBLIC,CONE", "SYMMETRIC,PUBLIC", "PUBLIC,SYMMETRIC"})
  void linksDirectlyAndCountsIpBytes(NatBehavior dialerNat, NatBehavior acceptorNat)
      throws InterruptedException {
    FirewalledEndpoint dialer = createEndpoint(dialerNat);
    FirewalledEndpoint acceptor = createEndpoint(acceptorNat);

    acceptor.openLink(NONCE, dialer, null, false);
    Connection inbound =
        transferFrame(dialer, dialer.openLink(NONCE, acceptor, null, true), acceptor);

    assertThat(inbound.getPeer()).isEqualTo(dialer.id);
    assertThat(acceptor.firewall.getReceivedBytes())
        .isBetween(52_000L, dialer.firewall.getSentBytes());
  }

  @ParameterizedTest
  @CsvSource({"CONE,SYMMETRIC", "SYMMETRIC,CONE", "SYMMETRIC,SYMMETRIC"})
  void linksOnlyThroughRelay(NatBehavior dialerNat, NatBehavior acceptorNat)
      throws InterruptedException {
    FirewalledEndpoint dialer = createEndpoint(dialerNat);
    FirewalledEndpoint acceptor = createEndpoint(acceptorNat);
    FirewalledEndpoint relay = createEndpoint(NatBehavior.PUBLIC);
    acceptor.openLink(NONCE, dialer, null, false);
    dialer.openLink(NONCE, acceptor, null, true);
    assertNoConnection(dialer);

    relay.callOnEventLoop(() -> relay.transport.openRelay(NONCE + 1));
    acceptor.openLink(NONCE + 1, dialer, relay.address, false);
    Connection inbound =
        transferFrame(dialer, dialer.openLink(NONCE + 1, acceptor, relay.address, true), acceptor);

    assertThat(acceptor.callOnEventLoop(inbound::getRemoteAddress)).isEqualTo(relay.address);
  }

  @Test
  void roundTripCrossesBothAccessLinksTwice() throws InterruptedException {
    FirewalledEndpoint phone = createEndpoint(NatBehavior.CONE);
    FirewalledEndpoint contact = createEndpoint(NatBehavior.PUBLIC);
    phone.firewall.setLink(new AccessLink(50, 10, 25, 0));
    contact.firewall.setLink(new AccessLink(100, 20, 10, 0));

    phone.callOnEventLoop(
        () -> phone.transport.dialContact(List.of(Candidate.createDirect(contact.address))));

    assertThat(phone.callOnEventLoop(phone.connected.take()::getRoundTripMillis))
        .isGreaterThanOrEqualTo(69);
  }

  @Test
  void dropsUnsolicitedSignaling() throws InterruptedException {
    FirewalledEndpoint dialer = createEndpoint(NatBehavior.PUBLIC);
    FirewalledEndpoint target = createEndpoint(NatBehavior.CONE);

    dialer.callOnEventLoop(
        () -> dialer.transport.dialContact(List.of(Candidate.createDirect(target.address))));

    assertNoConnection(dialer);
    assertThat(target.firewall.getReceivedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"CONE,true", "CONE,false", "SYMMETRIC,true", "SYMMETRIC,false"})
  void publicPeerFollowsRebind(NatBehavior nat, boolean isDialer) throws InterruptedException {
    FirewalledEndpoint phone = createEndpoint(nat);
    FirewalledEndpoint laptop = createEndpoint(NatBehavior.PUBLIC);
    Connection atLaptop = laptop.openLink(NONCE, phone, null, !isDialer);
    Connection atPhone = phone.openLink(NONCE, laptop, null, isDialer);
    transferFrame(phone, atPhone, laptop);
    InetSocketAddress oldAddress = laptop.callOnEventLoop(atLaptop::getRemoteAddress);

    phone.firewall.changeExternalAddress();
    transferFrame(phone, atPhone, laptop);
    transferFrame(laptop, atLaptop, phone);

    assertThat(laptop.callOnEventLoop(atLaptop::getRemoteAddress)).isNotEqualTo(oldAddress);
  }

  @Test
  void blocksPacketsDuringOutageAndPartition() throws InterruptedException {
    FirewalledEndpoint phone = createEndpoint(NatBehavior.CONE);
    FirewalledEndpoint contact = createEndpoint(NatBehavior.PUBLIC);
    phone.firewall.setSilent(true);
    Connection connection =
        phone.callOnEventLoop(
            () -> phone.transport.dialContact(List.of(Candidate.createDirect(contact.address))));
    assertNoConnection(phone);

    contact.firewall.setPartition(address -> address.getPort() == phone.firewall.getRealPort());
    phone.firewall.setSilent(false);
    assertNoConnection(phone);

    contact.firewall.setPartition(address -> false);
    assertThat(phone.connected.take()).isSameAs(connection);
  }

  @Test
  void passesLinkOnlyAfterItsNonceIsAllowed() throws InterruptedException {
    FirewalledEndpoint dialer = createEndpoint(NatBehavior.CONE);
    FirewalledEndpoint acceptor = createEndpoint(NatBehavior.PUBLIC);
    LongConsumer gate = dialer.firewall.requireTickets();
    acceptor.openLink(NONCE, dialer, null, false);
    Connection connection = dialer.openLink(NONCE, acceptor, null, true);
    assertNoConnection(dialer);

    dialer.runOnEventLoop(() -> gate.accept(NONCE));

    assertThat(dialer.connected.take()).isSameAs(connection);
  }

  @Test
  void carriesTcpOverTheAccessLinkWhereUdpIsBlocked() throws InterruptedException {
    FirewalledEndpoint contact = createEndpoint(NatBehavior.PUBLIC);
    FirewalledEndpoint phone = createEndpointWithoutUdp();
    Connection connection = dialOverTcp(phone, contact);

    transferFrame(phone, connection, contact);

    assertThat(phone.callOnEventLoop(connection::getRoundTripMillis)).isGreaterThanOrEqualTo(53);
    assertThat(contact.firewall.getReceivedBytes()).isGreaterThan(52_000);
  }

  @Test
  void opensTcpConnectionToVanishedContactOnlyAfterItsReturn() throws InterruptedException {
    FirewalledEndpoint contact = createEndpoint(NatBehavior.PUBLIC);
    FirewalledEndpoint phone = createEndpointWithoutUdp();
    phone.firewall.setVanished(contact.address::equals);
    Connection connection = dialOverTcp(phone, contact);
    assertNoConnection(phone);
    assertThat(contact.firewall.streams).isEmpty();

    contact.firewall.setPartition(address -> true);
    phone.firewall.setVanished(address -> false);
    assertNoConnection(phone);

    contact.firewall.setPartition(address -> false);
    assertThat(phone.connected.take()).isSameAs(connection);
  }

  @Test
  void chargesDatagramsToVanishedContactToTheUplinkOnly() throws InterruptedException {
    FirewalledEndpoint phone = createEndpoint(NatBehavior.CONE);
    FirewalledEndpoint contact = createEndpoint(NatBehavior.PUBLIC);
    phone.firewall.setVanished(contact.address::equals);

    phone.callOnEventLoop(
        () -> phone.transport.dialContact(List.of(Candidate.createDirect(contact.address))));

    assertNoConnection(phone);
    assertThat(phone.firewall.getSentBytes()).isPositive();
    assertThat(contact.firewall.getReceivedBytes()).isZero();
  }

  private FirewalledEndpoint createEndpointWithoutUdp() {
    FirewalledEndpoint phone =
        new FirewalledEndpoint(
            group.next(),
            endpoints.size(),
            new Firewall(NatBehavior.CONE, new LocalNetwork(10, true, null), Placement.LOOPBACK));
    endpoints.add(phone);
    phone.firewall.setLink(new AccessLink(50, 10, 25, 1));
    return phone;
  }

  private static Connection dialOverTcp(FirewalledEndpoint phone, FirewalledEndpoint contact) {
    return phone.callOnEventLoop(
        () ->
            phone.transport.dialContact(
                List.of(new Candidate(Candidate.Kind.TCP, contact.address))));
  }
}
