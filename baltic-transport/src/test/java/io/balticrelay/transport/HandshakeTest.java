package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.transport.packet.HandshakePacket;
import io.balticrelay.transport.packet.Packet;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
  private static final long NONCE = 0x1234_5678_9ABCL;

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost dialer = new VirtualHost(clock);
  private final VirtualHost acceptor = new VirtualHost(clock);
  private byte[] offerFlight;

  private Connection openLink(VirtualHost host, VirtualHost peer, boolean isDialer) {
    return host.openLink(NONCE, peer, isDialer, Candidate.createDirect(peer.address));
  }

  private static boolean isStep(Packet packet, HandshakePacket.Step step) {
    return packet instanceof HandshakePacket flight && flight.step() == step;
  }

  @Test
  void deliversFirstFrameWithThirdFlight() {
    dialer.dialContact(acceptor).sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1));

    assertThat(clock.runUntil(() -> !acceptor.frames.isEmpty(), 1000)).isEqualTo(30);
    assertThat(acceptor.connected.get(0).getPeer()).isEqualTo(dialer.id);
    assertThat(dialer.connected.get(0).getPeer()).isEqualTo(acceptor.id);
    assertThat(acceptor.connected.get(0).getRoundTripMillis()).isEqualTo(21);
  }

  @ParameterizedTest
  @ValueSource(strings = {"HELLO", "REPLY", "FINISH"})
  void repeatsLostFlight(HandshakePacket.Step step) {
    int[] lostCount = {0};
    dialer.isDropped = (packet, recipient) -> isStep(packet, step) && lostCount[0]++ < 3;
    acceptor.isDropped = dialer.isDropped;

    dialer.dialContact(acceptor);
    clock.runFor(2000);

    assertThat(acceptor.connected).hasSize(1);
  }

  /** Passes the first two flights as a ticket would, and returns the dialer's connection. */
  private Connection openEarlyLink(
      Candidate assumedPath, List<Candidate> acceptorCandidates, UnaryOperator<byte[]> broker) {
    EarlyHandshake offer = dialer.transport.startHandshake(NONCE, new byte[0]);
    offerFlight = offer.getFlight();
    clock.runFor(15);
    EarlyHandshake answer = acceptor.transport.startHandshake(NONCE, offer.getFlight());
    acceptor.transport.openLink(new Ticket(NONCE, dialer.id, acceptorCandidates, false, answer));
    clock.runFor(15);
    offer.acceptReply(broker.apply(answer.getFlight().clone()), assumedPath);
    List<Candidate> candidates = List.of(assumedPath, Candidate.createDirect(acceptor.address));
    Connection connection =
        dialer.transport.openLink(new Ticket(NONCE, acceptor.id, candidates, true, offer));
    connection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1));
    return connection;
  }

  private Connection openEarlyLink(VirtualHost assumedPeer) {
    return openEarlyLink(
        Candidate.createDirect(assumedPeer.address),
        List.of(Candidate.createDirect(dialer.address)),
        flight -> flight);
  }

  @Test
  void deliversFirstFrameWithFirstPacketsIfTicketCarriedTwoFlights() {
    openEarlyLink(acceptor);

    assertThat(clock.runUntil(() -> !acceptor.frames.isEmpty(), 1000)).isEqualTo(10);
    assertThat(acceptor.connected.get(0).getPeer()).isEqualTo(dialer.id);
  }

  @Test
  void leavesAssumedPathThatDoesNotWorkWithinOneRoundTrip() {
    Connection connection = openEarlyLink(new VirtualHost(clock));

    assertThat(clock.runUntil(() -> !acceptor.frames.isEmpty(), 1000)).isLessThan(35);
    assertThat(connection.getRemoteAddress()).isEqualTo(acceptor.address);
  }

  @Test
  void repeatsLostFinishOfEarlyHandshake() {
    int[] lostCount = {0};
    dialer.isDropped =
        (packet, recipient) -> isStep(packet, HandshakePacket.Step.FINISH) && lostCount[0]++ < 4;

    openEarlyLink(acceptor);
    clock.runFor(2000);

    assertThat(acceptor.frames).hasSize(1);
  }

  @Test
  void ignoresFinishWithoutTokenFromHostThatTicketDoesNotName() {
    openEarlyLink(Candidate.createDirect(acceptor.address), List.of(), flight -> flight);
    clock.runFor(2000);

    assertThat(acceptor.connected).isEmpty();
  }

  @Test
  void failsLinkWhoseFlightTheBrokerHasChanged() {
    Connection connection =
        openEarlyLink(
            Candidate.createDirect(acceptor.address),
            List.of(Candidate.createDirect(dialer.address)),
            flight -> {
              flight[flight.length - 1] ^= 1;
              return flight;
            });
    clock.runFor(1000);

    assertThat(dialer.closed).containsExactly(connection);
    assertThat(dialer.connected).isEmpty();
    assertThat(acceptor.connected).isEmpty();
    assertThat(acceptor.transport.startHandshake(NONCE + 1, new byte[] {1, 2, 3})).isNull();
  }

  @Test
  void ignoresReplayOfEarlyLinkEvenByProcessThatAnswersTheSameOffer() {
    List<byte[]> packets = new ArrayList<>();
    dialer.isDropped = (packet, recipient) -> !packets.add(VirtualHost.encodePacket(packet));

    openEarlyLink(acceptor);
    clock.runFor(100);
    VirtualHost restarted = new VirtualHost(clock);
    restarted.transport.openLink(
        new Ticket(
            NONCE,
            dialer.id,
            List.of(Candidate.createDirect(dialer.address)),
            false,
            restarted.transport.startHandshake(NONCE, offerFlight)));

    for (byte[] packet : List.copyOf(packets)) {
      acceptor.receiveBytes(packet, dialer.address);
      restarted.receiveBytes(packet, dialer.address);
    }
    clock.runFor(100);

    assertThat(acceptor.frames).hasSize(1);
    assertThat(restarted.connected).isEmpty();
  }

  @Test
  void refusesContactOfAnotherDeployment() {
    VirtualHost outsider = new VirtualHost(clock, TestEndpoint.createKeys(2));

    Connection connection = dialer.dialContact(outsider);
    clock.runFor(15_000);

    assertThat(connection.getFailure()).isEqualTo(Connection.Failure.UNTRUSTED_PEER);
    assertThat(dialer.closed).containsExactly(connection);
    assertThat(dialer.connected).isEmpty();
    assertThat(outsider.connected).isEmpty();
    assertThat(outsider.closed).isEmpty();
    assertThat(outsider.transport.getConnections(0)).isEmpty();
  }

  @Test
  void refusesUntrustedDialerThatTrustsAcceptor() {
    DeviceKeys keys = TestEndpoint.createKeys(2);
    assertRefused(keys.privateKey(), keys.credential());
  }

  @Test
  void refusesCredentialWithoutItsPrivateKey() {
    assertRefused(new byte[32], TestEndpoint.createKeys(1).credential());
  }

  private void assertRefused(byte[] privateKey, Credential credential) {
    byte[] secret = TestEndpoint.createKeys(1).deploymentSecret();
    VirtualHost outsider =
        new VirtualHost(clock, new DeviceKeys(privateKey, credential, secret, peer -> true));
    Connection connection = outsider.dialContact(acceptor);
    connection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1));
    clock.runFor(1000);

    assertThat(connection.getFailure()).isEqualTo(Connection.Failure.REFUSED);
    assertThat(outsider.closed).containsExactly(connection);
    assertThat(acceptor.connected).isEmpty();
    assertThat(acceptor.frames).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesLinkWithAnotherMemberThanThatOfTicket(boolean isDialer) {
    VirtualHost other = new VirtualHost(clock);
    Connection connection =
        dialer.openLink(NONCE, acceptor, isDialer, Candidate.createDirect(other.address));
    connection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1));
    openLink(other, dialer, !isDialer);
    clock.runFor(1000);

    assertThat(dialer.closed).containsExactly(connection);
    assertThat(dialer.connected).isEmpty();
    assertThat(other.frames).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsNoCredentialToDialerWithoutDeploymentSecret(boolean isLink) {
    List<Credential> shown = new ArrayList<>();
    DeviceKeys keys = TestEndpoint.createKeys(2);
    VirtualHost outsider =
        new VirtualHost(
            clock,
            new DeviceKeys(
                keys.privateKey(), keys.credential(), keys.deploymentSecret(), shown::add));
    acceptor.isDropped =
        (packet, recipient) -> {
          assertThat(isStep(packet, HandshakePacket.Step.REPLY)).isFalse();
          return false;
        };
    if (isLink) {
      acceptor.openLink(NONCE, dialer, false);
      openLink(outsider, acceptor, true);
    } else {
      outsider.dialContact(acceptor);
    }
    clock.runFor(1000);
    assertThat(shown).isEmpty();
    assertThat(acceptor.closed).isEmpty();
  }

  @Test
  void refusesContactThatKnowsSecretButHasNoValidCredential() {
    DeviceKeys keys = TestEndpoint.createKeys(2);
    List<Credential> shown = new ArrayList<>();
    byte[] secret = TestEndpoint.createKeys(1).deploymentSecret();
    Connection connection =
        dialer.dialContact(
            new VirtualHost(
                clock, new DeviceKeys(keys.privateKey(), keys.credential(), secret, shown::add)));
    clock.runFor(1000);
    assertThat(connection.getFailure()).isEqualTo(Connection.Failure.UNTRUSTED_PEER);
    assertThat(shown).isEmpty();
  }

  @Test
  void refusesUsedNonce() {
    Connection first = openLink(acceptor, dialer, false);
    openLink(dialer, acceptor, true);
    clock.runFor(1000);
    Connection whileOpen = openLink(acceptor, dialer, false);
    clock.runFor(1000);
    assertThat(acceptor.transport.getConnections(0)).containsExactly(first);
    first.close();
    clock.runFor(1000);
    Connection afterClose = openLink(acceptor, dialer, false);
    clock.runFor(1000);

    assertThat(acceptor.connected).containsExactly(first);
    assertThat(acceptor.closed).containsExactly(whileOpen, afterClose);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresUnknownNonceUntilItsTicketArrivesAndThenUsesItsSource(boolean isDialerFirst) {
    openLink(dialer, acceptor, isDialerFirst);
    clock.runFor(2500);
    assertThat(acceptor.sentPacketCount).isZero();

    acceptor.openLink(NONCE, dialer, !isDialerFirst);
    clock.runFor(50);

    assertThat(acceptor.connected).hasSize(1);
  }

  @Test
  void reportsCandidatesWithoutRouteAndAcceptsLaterOnes() {
    Connection connection =
        dialer.transport.dialContact(
            List.of(Candidate.createDirect(new InetSocketAddress(NetUtil.LOCALHOST6, 1))));
    clock.runFor(1000);
    assertThat(connection.getFailure()).isEqualTo(Connection.Failure.NO_ROUTE);

    connection.addCandidates(List.of(Candidate.createDirect(acceptor.address)));
    clock.runFor(50);

    assertThat(dialer.connected).containsExactly(connection);
    assertThat(connection.getFailure()).isNull();
  }

  @Test
  void keepsLittleStateAndSendsFewerBytesThanItReceivesForUnprovenAddresses() {
    VirtualHost silent = new VirtualHost(clock);
    long[] answerBytes = {0};
    acceptor.isDropped =
        (packet, recipient) ->
            recipient.equals(silent.address) && (answerBytes[0] += packet.getByteCount()) > 0;
    for (int index = 0; index < 2 * ConnectionTable.RETRY_HANDSHAKE_COUNT; index++) {
      silent.dialContact(acceptor);
    }
    clock.runFor(1000);
    assertThat(acceptor.transport.getConnections(0)).hasSize(ConnectionTable.RETRY_HANDSHAKE_COUNT);
    assertThat(answerBytes[0]).isLessThan(silent.uplink.offeredBytes);

    dialer.dialContact(acceptor);
    clock.runFor(60);

    assertThat(acceptor.connected).hasSize(1);
  }

  @Test
  void replacesStalledHandshakeWhileTooManyArePending() {
    VirtualHost stalling = new VirtualHost(clock);
    stalling.isDropped = (packet, recipient) -> !isStep(packet, HandshakePacket.Step.HELLO);
    for (int index = 0; index < ConnectionTable.MAX_INBOUND_HANDSHAKE_COUNT; index++) {
      stalling.dialContact(acceptor);
    }
    clock.runFor(500);

    dialer.dialContact(acceptor);
    clock.runFor(1000);
    assertThat(acceptor.connected).isEmpty();
    clock.runFor(2000);

    assertThat(acceptor.connected).hasSize(1);
  }

  @Test
  void refusesConnectionsBeyondLimits() {
    for (int index = 0; index < ConnectionTable.MAX_INBOUND_COUNT; index++) {
      dialer.dialContact(acceptor);
      clock.runFor(1);
    }
    VirtualHost late = new VirtualHost(clock);
    late.dialContact(acceptor);
    Connection excess = dialer.dialContact(late);
    clock.runFor(1000);

    assertThat(acceptor.connected).hasSize(ConnectionTable.MAX_INBOUND_COUNT);
    assertThat(late.connected).isEmpty();
    assertThat(dialer.closed).containsExactly(excess);
  }

  @Test
  void reportsPeerOfAnotherVersion() {
    dialer.isDropped =
        (packet, recipient) -> {
          byte[] bytes = VirtualHost.encodePacket(packet);
          bytes[4]++;
          clock.scheduleTask(0, () -> acceptor.receiveBytes(bytes, dialer.address));
          return true;
        };

    Connection connection = dialer.dialContact(acceptor);
    clock.runFor(100);

    assertThat(connection.getFailure()).isEqualTo(Connection.Failure.VERSION_MISMATCH);
    assertThat(acceptor.transport.findIncompatibleDialer()).isEqualTo(dialer.address);
    connection.close();
    clock.runFor(601_000);
    assertThat(acceptor.transport.findIncompatibleDialer()).isNull();
    assertThat(acceptor.transport.getConnections(0)).isEmpty();
  }
}
