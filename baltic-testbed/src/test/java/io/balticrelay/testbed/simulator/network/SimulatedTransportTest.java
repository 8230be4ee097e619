package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.network.TestPeer.TestFrame;
import io.balticrelay.testbed.workload.AccessLink;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times here are virtual. */
class SimulatedTransportTest {
  private static final MappingLease UNLIMITED_LEASE =
      new MappingLease() {
        @Override
        public boolean tryConsume(int mappingCount) {
          return true;
        }

        @Override
        public void release() {}
      };

  private static final AccessLink LAPTOP = new AccessLink(100, 20, 10, 0);
  private static final int BULK_FRAME_BYTES = 50_000;

  private final Engine engine = new Engine(8, 0, 1);
  private final Network network = new Network(engine);
  private final Random seeds = new Random(1);
  private final TestPeer contact = addPeer(NatType.PUBLIC, LAPTOP);
  private long nextNonce = 1;

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({
    "CONE, CONE, false, true",
    "SYMMETRIC, PUBLIC, false, true",
    "PUBLIC, SYMMETRIC, false, true",
    "CONE, SYMMETRIC, false, false",
    "SYMMETRIC, CONE, false, false",
    "SYMMETRIC, SYMMETRIC, false, false",
    "SYMMETRIC, SYMMETRIC, true, true"
  })
  void linksOnlyWhereTheNatsAllowIt(
      NatType dialerNat, NatType acceptorNat, boolean isRelayed, boolean isLinkExpected) {
    TestPeer dialer = addPeer(dialerNat, LAPTOP);
    TestPeer acceptor = addPeer(acceptorNat, LAPTOP);

    Connection link = openLink(dialer, acceptor, isRelayed);
    link.sendFrame(new TestFrame(Lane.LIVE, 0, 10));
    runFor(1000);

    assertThat(acceptor.frames).hasSize(isLinkExpected ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"150, 150", "10, 150"})
  void opensItsWindowThroughADistantRelay(int handshakeDelayMillis, int laterDelayMillis) {
    contact.host.setLink(new AccessLink(100, 20, handshakeDelayMillis, 0));
    TestPeer receiver = addPeer(NatType.SYMMETRIC, LAPTOP);
    Connection link = openLink(addPeer(NatType.CONE, LAPTOP), receiver, true);
    runFor(2000);
    contact.host.setLink(new AccessLink(100, 20, laterDelayMillis, 0));

    sendBulk(link, 20);
    runFor(10_000);

    assertThat(receiver.frames).hasSize(20);
  }

  @Test
  void birthdayPunchMovesFourRelayedLinksWithinMappingLimit() {
    TestPeer phone = addPeer(NatType.SYMMETRIC, LAPTOP);
    InetSocketAddress phoneAddress = observeAddress(phone);
    List<Connection> links = new ArrayList<>();
    List<Runnable> punches = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      TestPeer laptop = addPeer(NatType.CONE, LAPTOP);
      Connection link = openLink(phone, laptop, true);
      InetSocketAddress laptopAddress =
          contact.connections.get(contact.connections.size() - 1).getRemoteAddress();
      links.add(link);
      links.forEach(open -> open.sendFrame(new TestFrame(Lane.LIVE, 0, 10)));
      punches.add(
          () -> {
            link.openPunchSockets(laptopAddress, UNLIMITED_LEASE);
            laptop.connections.get(1).probePorts(phoneAddress.getAddress(), UNLIMITED_LEASE);
          });
    }

    punches.forEach(Runnable::run);
    runFor(2500);

    assertThat(links).filteredOn(link -> !link.getPath().isRelayed()).hasSize(4);
    assertThat(phone.host.sockets).hasSizeBetween(5, 8);
    links.forEach(Connection::close);
    runFor(100);
    assertThat(phone.host.sockets).hasSize(1);
  }

  @Test
  void refusesSignalingConnectionsBehindNat() {
    TestPeer firewalled = addPeer(NatType.CONE, LAPTOP);

    contact.transport.dialContact(
        List.of(Candidate.createDirect(firewalled.host.getInitialAddress())));
    runFor(2000);

    assertThat(firewalled.connections).isEmpty();
    assertThat(contact.connections).isEmpty();
  }

  @Test
  void fillsTheSlowerAccessLinkAndKeepsItsQueueShort() {
    TestPeer receiver = addPeer(NatType.CONE, new AccessLink(10, 10, 25, 0));
    Connection link = openLink(addPeer(NatType.CONE, LAPTOP), receiver, false);
    long startMillis = receiver.process.getTimeMillis();

    sendBulk(link, 200);
    runFor(5000);
    assertThat(link.getRoundTripMillis()).isBetween(75, 100);
    assertThat(link.getQueuedBytes(Lane.BULK)).isPositive();
    runFor(5000);

    assertThat(receiver.frames).hasSize(200);
    // 10 MB take 8 s at 10 Mbit/s, and 4% more with the packet headers.
    assertThat(receiver.lastEventMillis - startMillis).isBetween(8320L, 9000L);
  }

  /** One TCP connection carries 0.45 Mbit/s here. */
  @ParameterizedTest
  @CsvSource({"TCP, false", "TCP, true", "RELAY_TCP, false"})
  void oneLinkOverTcpFillsLossyAccessLink(Candidate.Kind kind, boolean isUpload) {
    TestPeer phone = addPeer(NatType.SYMMETRIC, new AccessLink(3, 3, 100, 2));
    TestPeer peer = kind == Candidate.Kind.TCP ? contact : addPeer(NatType.CONE, LAPTOP);
    InetSocketAddress address = contact.host.getInitialAddress();
    contact.transport.openRelay(1);
    List<Candidate> peerCandidates =
        kind == Candidate.Kind.TCP
            ? List.of()
            : List.of(new Candidate(Candidate.Kind.RELAY, address));
    Connection peerEnd =
        peer.transport.openLink(new Ticket(1, phone.transport.member, peerCandidates, false));
    Connection phoneEnd =
        phone.transport.openLink(
            new Ticket(1, peer.transport.member, List.of(new Candidate(kind, address)), true));
    runFor(3000);

    sendBulk(isUpload ? phoneEnd : peerEnd, 400);
    runFor(40_000);

    int frameCount = (isUpload ? peer : phone).frames.size();
    assertThat(8e-6 * BULK_FRAME_BYTES * frameCount / 40).isGreaterThan(1.8);
  }

  @Test
  void sharesAnUplinkBetweenConnectionsWithDifferentRoundTrips() {
    TestPeer sender = addPeer(NatType.CONE, LAPTOP);
    TestPeer near = addPeer(NatType.CONE, LAPTOP);
    TestPeer far = addPeer(NatType.CONE, new AccessLink(50, 10, 25, 0));
    Connection nearLink = openLink(sender, near, false);
    Connection farLink = openLink(sender, far, false);

    sendBulk(nearLink, 400);
    runFor(1000);
    sendBulk(farLink, 400);
    runFor(4000);
    int nearCount = near.frames.size();
    int farCount = far.frames.size();
    runFor(4000);

    assertThat(far.frames.size() - farCount)
        .isCloseTo(near.frames.size() - nearCount, withinPercentage(40));
  }

  @Test
  void sendsLiveFramesBeforeQueuedBulkFrames() {
    TestPeer receiver = addPeer(NatType.CONE, LAPTOP);
    Connection link = openLink(addPeer(NatType.CONE, LAPTOP), receiver, false);

    sendBulk(link, 10);
    link.sendFrame(new TestFrame(Lane.LIVE, 0, 10));
    runFor(2000);

    assertThat(receiver.frames.get(0).lane()).isEqualTo(Lane.LIVE);
  }

  @Test
  void deliversInOrderThroughLossOutageAndPause() {
    TestPeer receiver = addPeer(NatType.CONE, new AccessLink(50, 10, 25, 5));
    Connection link = openLink(addPeer(NatType.CONE, LAPTOP), receiver, false);

    sendBulk(link, 100);
    runFor(500);
    receiver.host.setReachable(false);
    runFor(2000);
    receiver.host.setReachable(true);
    receiver.process.pauseProcess();
    int countBeforePause = receiver.frames.size();
    runFor(3000);
    assertThat(receiver.frames).hasSize(countBeforePause).hasSizeLessThan(100);
    receiver.process.resumeProcess();
    runFor(20_000);

    assertThat(receiver.frames)
        .extracting(TestFrame::index)
        .isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void rebindBreaksPunchedLinksButNotConnectionsToPublicHosts() {
    TestPeer mobile = addPeer(NatType.CONE, LAPTOP);
    TestPeer peer = addPeer(NatType.CONE, LAPTOP);
    Connection link = openLink(mobile, peer, false);

    mobile.host.changeExternalAddress();
    link.sendFrame(new TestFrame(Lane.CONTROL, 0, 10));
    mobile.connections.get(0).sendFrame(new TestFrame(Lane.CONTROL, 0, 10));
    runFor(2000);

    assertThat(peer.frames).isEmpty();
    assertThat(contact.frames).hasSize(1);
  }

  @Test
  void sendsQueuedControlFramesBeforeClosing() {
    TestPeer sender = addPeer(NatType.CONE, LAPTOP);
    TestPeer receiver = addPeer(NatType.CONE, LAPTOP);
    Connection link = openLink(sender, receiver, false);

    link.sendFrame(new TestFrame(Lane.CONTROL, 0, 10));
    link.close();
    runFor(1000);

    assertThat(receiver.frames).hasSize(1);
    assertThat(receiver.closedConnections).hasSize(1);
    assertThat(sender.closedConnections).isEmpty();
  }

  private TestPeer addPeer(NatType natType, AccessLink link) {
    return new TestPeer(
        network.addHost(engine.createLoop("peer"), natType, link, seeds.nextLong()));
  }

  /** Links two peers at the addresses that the contact observes, and returns the dialer's end. */
  private Connection openLink(TestPeer dialer, TestPeer acceptor, boolean isRelayed) {
    InetSocketAddress dialerAddress = observeAddress(dialer);
    InetSocketAddress acceptorAddress = observeAddress(acceptor);
    long nonce = nextNonce++;
    InetSocketAddress relay = isRelayed ? contact.host.getInitialAddress() : null;
    contact.transport.openRelay(nonce);
    acceptor.transport.openLink(
        new Ticket(
            nonce,
            dialer.transport.member,
            List.of(
                relay == null
                    ? Candidate.createDirect(dialerAddress)
                    : new Candidate(Candidate.Kind.RELAY, relay)),
            false));
    Connection link =
        dialer.transport.openLink(
            new Ticket(
                nonce,
                acceptor.transport.member,
                List.of(
                    relay == null
                        ? Candidate.createDirect(acceptorAddress)
                        : new Candidate(Candidate.Kind.RELAY, relay)),
                true));
    runFor(2000);
    return link;
  }

  private InetSocketAddress observeAddress(TestPeer peer) {
    peer.transport.dialContact(List.of(Candidate.createDirect(contact.host.getInitialAddress())));
    runFor(2000);
    return contact.connections.get(contact.connections.size() - 1).getRemoteAddress();
  }

  private static void sendBulk(Connection link, int frameCount) {
    IntStream.range(0, frameCount)
        .forEach(index -> link.sendFrame(new TestFrame(Lane.BULK, index, BULK_FRAME_BYTES)));
  }

  private void runFor(long millis) {
    engine.runUntil(engine.getTimeMicros() + millis * 1000, () -> {});
  }
}
