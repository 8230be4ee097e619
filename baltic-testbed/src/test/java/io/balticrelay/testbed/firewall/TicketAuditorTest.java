package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.Join;
import io.balticrelay.protocol.discovery.JoinReply;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Endpoint;
import io.balticrelay.protocol.signaling.LinkOpen;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketAuditorTest {
  private static final MemberId SELF = new MemberId(1);
  private static final MemberId PEER = new MemberId(2);
  private static final MemberId BROKER = new MemberId(3);
  private static final long NONCE = 9;
  private static final InetSocketAddress ADDRESS = new InetSocketAddress(1);
  private static final Endpoint ENDPOINT = new Endpoint(List.of(), List.of(), null, false);
  private static final Frame LIVE_FRAME =
      new FirewalledEndpoint.OpaqueFrame(Lane.LIVE, ByteBuffer.allocate(1));

  private final List<MemberId> violations = new ArrayList<>();
  private final List<Long> allowedNonces = new ArrayList<>();
  private final FakeTransport network = new FakeTransport();
  private final TicketAuditor auditor =
      new TicketAuditor(network, SELF, violations::add, allowedNonces::add);
  private Connection lastConnected;

  /** One connection, as the transport and as the protocol see it. */
  private record Ends(Connection inner, Connection outer) {}

  @BeforeEach
  void setListener() {
    auditor.setListener(
        new Transport.Listener() {
          @Override
          public void onConnected(Connection connection) {
            lastConnected = connection;
          }

          @Override
          public void onFrame(Connection connection, Frame frame) {}

          @Override
          public void onClosed(Connection connection) {}
        });
  }

  private Ends acceptSignaling(MemberId peer) {
    Connection inner = new FakeConnection(peer);
    network.listener.onConnected(inner);
    return new Ends(inner, lastConnected);
  }

  private void receiveFrame(Ends connection, Frame frame) {
    network.listener.onFrame(connection.inner(), frame);
  }

  private static PeerDescriptor createDescriptor(MemberId id) {
    return new PeerDescriptor(id, DeviceClass.PHONE, NatType.CONE, List.of());
  }

  private static Offer createOffer(MemberId offerer, MemberId target) {
    return new Offer(
        NONCE, createDescriptor(offerer), target, Offer.Purpose.LOW_PRIORITY, 0, 1000, ENDPOINT);
  }

  private static Answer createAnswer(MemberId answerer, MemberId target) {
    return new Answer(NONCE, createDescriptor(answerer), target, ENDPOINT);
  }

  private void exchangeAsOfferer(Ends broker) {
    broker.outer().sendFrame(createOffer(SELF, PEER));
    receiveFrame(broker, createAnswer(PEER, SELF));
  }

  private void openLink(boolean isDialer) {
    auditor.openLink(new Ticket(NONCE, PEER, List.of(), isDialer));
  }

  @Test
  void acceptsBrokeredTicketOnce() {
    Ends broker = acceptSignaling(BROKER);
    exchangeAsOfferer(broker);
    openLink(true);
    network.listener.onConnected(network.lastOpened);
    lastConnected.sendFrame(LIVE_FRAME);
    assertThat(violations).isEmpty();

    exchangeAsOfferer(broker);
    openLink(true);

    assertThat(violations).containsExactly(PEER);
    assertThat(allowedNonces).containsExactly(NONCE);
  }

  private void sendJoin(Ends contact) {
    contact
        .outer()
        .sendFrame(
            new Join(Join.Purpose.ENTER, 0, List.of(createOffer(SELF, Offer.ANY_MEMBER)), 1));
  }

  private void receiveTarget(Ends contact, MemberId target) {
    receiveFrame(contact, new JoinReply(0, List.of(), List.of(createDescriptor(target))));
  }

  @Test
  void acceptsOfferInJoinOnceForTheTargetThatTheContactNames() {
    Ends contact = acceptSignaling(BROKER);
    sendJoin(contact);
    receiveTarget(contact, PEER);
    receiveFrame(contact, createAnswer(PEER, SELF));
    openLink(true);
    assertThat(violations).isEmpty();

    openLink(true);
    assertThat(violations).containsExactly(PEER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"no reply", "no answer", "other target", "other connection", "second reply"})
  void countsLinkOfOfferInJoinThatIsIncomplete(String fault) {
    Ends contact = acceptSignaling(BROKER);
    sendJoin(contact);
    switch (fault) {
      case "no answer" -> receiveTarget(contact, PEER);
      case "other target" -> receiveTarget(contact, new MemberId(4));
      case "other connection" -> receiveTarget(acceptSignaling(BROKER), PEER);
      case "second reply" -> {
        receiveFrame(contact, new JoinReply(0, List.of(), List.of()));
        receiveTarget(contact, PEER);
      }
      default -> {}
    }
    if (!fault.equals("no answer")) {
      receiveFrame(contact, createAnswer(PEER, SELF));
    }
    openLink(true);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void countsContactThatSelectsItselfForOfferInJoin() {
    Ends contact = acceptSignaling(PEER);
    sendJoin(contact);
    receiveTarget(contact, PEER);
    receiveFrame(contact, createAnswer(PEER, SELF));
    receiveFrame(contact, LIVE_FRAME);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void acceptsAnswererThatOpensBeforeItAnswers() {
    Ends broker = acceptSignaling(BROKER);
    receiveFrame(broker, createOffer(PEER, SELF));
    openLink(false);
    broker.outer().sendFrame(createAnswer(SELF, PEER));
    network.listener.onConnected(network.lastOpened);

    assertThat(violations).isEmpty();
  }

  @Test
  void countsLinkWhoseAnswerWentToClosedConnection() {
    Ends broker = acceptSignaling(BROKER);
    receiveFrame(broker, createOffer(PEER, SELF));
    openLink(false);
    broker.outer().close();
    broker.outer().sendFrame(createAnswer(SELF, PEER));
    network.listener.onConnected(network.lastOpened);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void countsLinkWithoutExchange() {
    openLink(true);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void countsAnswerThroughAnotherConnection() {
    acceptSignaling(BROKER).outer().sendFrame(createOffer(SELF, PEER));
    receiveFrame(acceptSignaling(BROKER), createAnswer(PEER, SELF));

    openLink(true);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void countsNewLinkWithoutThirdMember() {
    exchangeAsOfferer(acceptSignaling(PEER));

    openLink(true);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void acceptsContactThatTicketsItsOwnSignalingConnection() {
    Ends contact = acceptSignaling(PEER);
    exchangeAsOfferer(contact);

    contact.outer().sendFrame(new LinkOpen(NONCE));
    contact.outer().sendFrame(LIVE_FRAME);

    assertThat(violations).isEmpty();
  }

  @Test
  void promotesOneSignalingConnectionPerTicket() {
    exchangeAsOfferer(acceptSignaling(BROKER));
    receiveFrame(acceptSignaling(PEER), LIVE_FRAME);
    assertThat(violations).isEmpty();

    Ends second = acceptSignaling(PEER);
    receiveFrame(second, LIVE_FRAME);
    receiveFrame(second, LIVE_FRAME);

    assertThat(violations).containsExactly(PEER);
  }

  @Test
  void givesBrokerNoTicketForWhatItForwards() {
    Ends target = acceptSignaling(PEER);
    target.outer().sendFrame(createOffer(BROKER, PEER));
    receiveFrame(target, createAnswer(PEER, BROKER));

    target.outer().sendFrame(LIVE_FRAME);

    assertThat(violations).containsExactly(PEER);
  }

  private static final class FakeTransport implements Transport {
    Listener listener;
    Connection lastOpened;

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public List<InetSocketAddress> getLocalAddresses() {
      return List.of(ADDRESS);
    }

    @Override
    public Connection dialContact(List<Candidate> candidates) {
      return new FakeConnection(BROKER);
    }

    @Override
    public Connection openLink(Ticket ticket) {
      lastOpened = new FakeConnection(ticket.peer());
      return lastOpened;
    }

    @Override
    public boolean openRelay(long nonce) {
      return true;
    }

    @Override
    public void closeRelays() {}

    @Override
    public boolean isOnLink(InetAddress address) {
      return false;
    }

    @Override
    public Connection dialFromFreshPort(InetSocketAddress address) {
      return dialContact(List.of(Candidate.createDirect(address)));
    }

    @Override
    public @Nullable EarlyHandshake startHandshake(long nonce, byte[] peerFlight) {
      return null;
    }

    @Override
    public @Nullable InetSocketAddress findIncompatibleDialer() {
      return null;
    }

    @Override
    public boolean isUdpThrottled() {
      return false;
    }

    @Override
    public boolean hasTcpCapacity() {
      return true;
    }

    @Override
    public long probeUplink() {
      return 0;
    }

    @Override
    public int takeInboundLossPercent() {
      return 0;
    }

    @Override
    public UplinkStatus getUplinkStatus() {
      return UplinkStatus.IDLE;
    }
  }

  private static final class FakeConnection implements Connection {
    private final MemberId peer;

    FakeConnection(MemberId peer) {
      this.peer = peer;
    }

    @Override
    public MemberId getPeer() {
      return peer;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return ADDRESS;
    }

    @Override
    public void sendFrame(Frame frame) {}

    @Override
    public long getQueuedBytes(Lane lane) {
      return 0;
    }

    @Override
    public int getRoundTripMillis() {
      return 1;
    }

    @Override
    public void close() {}

    @Override
    public PathStatistics getPathStatistics() {
      return new PathStatistics(getRoundTripMillis(), getRoundTripMillis(), 0, 0, 0, 0);
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void sendPing() {}

    @Override
    public void setBulkWeight(double weight) {}

    @Override
    public Candidate getPath() {
      return Candidate.createDirect(getRemoteAddress());
    }

    @Override
    public void addCandidates(List<Candidate> candidates) {}

    @Override
    public void addTunnel(Connection carrier) {}

    @Override
    public boolean isCarryingTunnel() {
      return false;
    }

    @Override
    public void openPunchSockets(InetSocketAddress conePeer, MappingLease lease) {}

    @Override
    public void probePorts(InetAddress symmetricPeer, MappingLease lease) {}

    @Override
    public @Nullable Failure getFailure() {
      return null;
    }
  }
}
