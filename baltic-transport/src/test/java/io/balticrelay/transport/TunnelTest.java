package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.HandshakePacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PunchPacket;
import io.balticrelay.transport.packet.TunnelPacket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chain of hosts, each of which has a path only to its neighbors. */
class TunnelTest {
  private record Link(Connection dialer, Connection acceptor) {}

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost first = new VirtualHost(clock);
  private VirtualHost last = new VirtualHost(clock);
  private long nonce;

  /** The links from {@link #first} to each further host. */
  private final List<Link> links = new ArrayList<>(List.of(openDirectLink(first, last)));

  private Link openDirectLink(VirtualHost dialer, VirtualHost acceptor) {
    nonce++;
    Link link =
        new Link(
            dialer.openLink(nonce, acceptor, true, Candidate.createDirect(acceptor.address)),
            acceptor.openLink(nonce, dialer, false, Candidate.createDirect(dialer.address)));
    clock.runFor(1000);
    return link;
  }

  private Link extendChain() {
    VirtualHost broker = last;
    last = new VirtualHost(clock);
    Link hop = openDirectLink(broker, last);
    broker.transport.openRelay(++nonce);
    Link link = new Link(first.openLink(nonce, last, true), last.openLink(nonce, first, false));
    link.dialer().addTunnel(links.get(links.size() - 1).dialer());
    link.acceptor().addTunnel(hop.acceptor());
    links.add(link);
    clock.runFor(2000);
    return link;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void carriesBulkDataThroughNestedTunnels(int brokerCount) {
    for (int index = 1; index < brokerCount; index++) {
      extendChain();
    }
    Link link = extendChain();
    Frame frame = TestFrame.createRandom(Lane.BULK, 200_000, 1);

    link.dialer().sendFrame(frame);
    link.acceptor().sendFrame(frame);
    clock.runFor(5000);

    assertThat(first.frames).containsExactly(frame);
    assertThat(last.frames).containsExactly(frame);
    assertThat(link.acceptor().getPath().kind()).isEqualTo(Candidate.Kind.TUNNEL);
  }

  @Test
  void reportsATunnelUntilItsLinkFallsSilent() {
    Link carrier = links.get(0);
    long carrierId = ConnectionIds.toPeerId(ConnectionIds.fromNonce(nonce));
    Packet unknown = new PunchPacket(ConnectionIds.fromNonce(nonce + 100));
    last.transport.receivePacket(new TunnelPacket(carrierId, unknown), last, first.address);
    assertThat(carrier.acceptor().isCarryingTunnel()).isFalse();

    extendChain();
    assertThat(List.of(carrier.dialer(), carrier.acceptor()))
        .allMatch(Connection::isCarryingTunnel);

    clock.runFor(RelayTable.EXPIRY_MICROS / 1000 + 10_000);
    assertThat(carrier.acceptor().isCarryingTunnel()).isFalse();
  }

  @Test
  void closesTheLinksThatDependOnAClosedConnection() {
    extendChain();
    extendChain();

    links.get(0).dialer().close();
    clock.runFor(10);

    assertThat(first.transport.getConnections(0)).isEmpty();
  }

  @Test
  void outlivesItsTunnelOnADirectPath() {
    Link link = extendChain();
    link.dialer().addCandidates(List.of(Candidate.createDirect(last.address)));
    clock.runFor(1000);
    Frame frame = TestFrame.createRandom(Lane.LIVE, 100, 1);

    links.get(0).dialer().close();
    link.acceptor().sendFrame(frame);
    clock.runFor(1000);

    assertThat(first.frames).containsExactly(frame);
  }

  @Test
  void acceptsNoSignalingConnectionThroughATunnel() {
    List<Packet> hellos = new ArrayList<>();
    first.isDropped =
        (packet, recipient) -> packet instanceof HandshakePacket && hellos.add(packet);
    first.dialContact(last);
    clock.runFor(10);
    long carrierId = ConnectionIds.toPeerId(ConnectionIds.fromNonce(nonce));

    last.transport.receivePacket(new TunnelPacket(carrierId, hellos.get(0)), last, first.address);

    assertThat(last.transport.getConnections(0)).hasSize(1);
  }
}
