package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.transport.packet.BindingPacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PunchPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What each half of a punch sends on a virtual network on which no punch succeeds. */
class BirthdayPuncherTest {
  private static final InetSocketAddress PEER_ADDRESS = new InetSocketAddress("192.0.2.1", 7400);

  private static final class CountingLease implements MappingLease {
    int remainingCount;
    int rejectedCount;
    boolean isReleased;
    final List<Boolean> socketResults = new ArrayList<>();

    CountingLease(int mappingCount) {
      remainingCount = mappingCount;
    }

    @Override
    public boolean tryConsume(int mappingCount) {
      boolean isCovered = mappingCount <= remainingCount;
      remainingCount -= isCovered ? mappingCount : 0;
      return isCovered;
    }

    @Override
    public void onNatFull(int mappingCount) {
      rejectedCount += mappingCount;
    }

    @Override
    public void onSocketsTested(boolean areOpen) {
      socketResults.add(areOpen);
    }

    @Override
    public void release() {
      isReleased = true;
    }
  }

  private final class CountingSocket implements Network.Socket {
    private boolean isPunching;

    CountingSocket() {
      maxDescriptorCount = Math.max(maxDescriptorCount, ++descriptorCount);
    }

    @Override
    public void sendPacket(Packet packet, InetSocketAddress recipient) {
      if (packet instanceof PunchPacket && !isPunching) {
        isPunching = true;
        totalSocketCount++;
        maxSocketCount = Math.max(maxSocketCount, ++openSocketCount);
      }
    }

    @Override
    public boolean isTcp() {
      return false;
    }

    @Override
    public void close() {
      descriptorCount--;
      openSocketCount -= isPunching ? 1 : 0;
    }
  }

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost host = new VirtualHost(clock);
  private final VirtualHost peer = new VirtualHost(clock);
  private final VirtualHost relay = new VirtualHost(clock);
  private final CountingLease lease = new CountingLease(10_000);
  private final List<Integer> probedPorts = new ArrayList<>();

  /** No response reaches a new socket here, so a relay that answers shows a full NAT. */
  private boolean isRelayAnswering;

  private long nonce;
  private int totalSocketCount;
  private int openSocketCount;
  private int maxSocketCount;

  // These include the sockets that test the NAT.
  private int descriptorCount;
  private int maxDescriptorCount;

  private Connection openRelayedLink() {
    Candidate relayed = new Candidate(Candidate.Kind.RELAY, relay.address);
    relay.transport.openRelay(++nonce);
    peer.openLink(nonce, host, false, relayed);
    Connection link = host.openLink(nonce, peer, true, relayed);
    clock.runFor(1000);
    host.udpSocketFactory = CountingSocket::new;
    host.isDropped =
        (packet, recipient) ->
            (packet instanceof PunchPacket && probedPorts.add(recipient.getPort()))
                || (packet instanceof BindingPacket && !isRelayAnswering);
    return link;
  }

  @Test
  void probesDistinctUnprivilegedPortsAtABoundedRate() {
    openRelayedLink().probePorts(PEER_ADDRESS.getAddress(), lease);

    clock.runFor(99);
    assertThat(probedPorts).hasSize(96);
    clock.runFor(700);
    assertThat(probedPorts).as("the probes during the peer's stages").hasSize(448);
    clock.runFor(5000);

    assertThat(probedPorts).hasSize(2 * 448).doesNotHaveDuplicates().allMatch(port -> port >= 1024);
    assertThat(lease.isReleased).isTrue();
  }

  /** A carrier's NAT may draw a subscriber's ports from one block. */
  @Test
  void probesEveryBlockOf512Ports() {
    openRelayedLink().probePorts(PEER_ADDRESS.getAddress(), lease);

    clock.runFor(5000);

    assertThat(probedPorts.stream().map(port -> port / 512).distinct()).hasSize(126);
  }

  @Test
  void stopsAtTheEndOfItsLease() {
    CountingLease small = new CountingLease(100);
    openRelayedLink().probePorts(PEER_ADDRESS.getAddress(), small);

    clock.runFor(5000);

    assertThat(probedPorts).hasSize(96);
    assertThat(small.isReleased).isTrue();
  }

  @Test
  void probesNoLocalAddress() {
    openRelayedLink().probePorts(InetAddress.getLoopbackAddress(), lease);

    clock.runFor(5000);

    assertThat(probedPorts).isEmpty();
  }

  @Test
  void replacesItsSocketsOnlyOnceThePeerHasSentAllItsProbes() {
    openRelayedLink().openPunchSockets(PEER_ADDRESS, lease);

    clock.runFor(1200 + 560);
    assertThat(totalSocketCount).isEqualTo(128);
    assertThat(lease.socketResults)
        .as("the result without an answer of the relay")
        .containsExactly(true);
    clock.runFor(5000);

    assertThat(totalSocketCount).isEqualTo(3 * 128);
    assertThat(maxSocketCount).as("the sockets during the peer's second round").isEqualTo(3 * 128);
    assertThat(openSocketCount).isZero();
  }

  @Test
  void keepsTheOnlyStageOfASmallLeaseOpen() {
    openRelayedLink().openPunchSockets(PEER_ADDRESS, new CountingLease(100));

    clock.runFor(1200 + 4 * 560);
    assertThat(openSocketCount).as("the sockets during the peer's second round").isEqualTo(96);
    clock.runFor(5000);

    assertThat(openSocketCount).isZero();
  }

  @Test
  void endsThePunchAndReportsAFullNat() {
    isRelayAnswering = true;
    openRelayedLink().openPunchSockets(PEER_ADDRESS, lease);

    clock.runFor(1000);

    assertThat(lease.socketResults).containsExactly(false);
    assertThat(lease.rejectedCount).isEqualTo(128);
    assertThat(openSocketCount).isZero();
  }

  @Test
  void limitsTheOpenSocketsOfAllPunches() {
    List<Connection> links = Stream.generate(this::openRelayedLink).limit(8).toList();

    links.forEach(link -> link.openPunchSockets(PEER_ADDRESS, lease));
    clock.runFor(20_000);

    assertThat(maxSocketCount).isEqualTo(384);
    assertThat(totalSocketCount).isEqualTo(8 * 3 * 128);
    // The tests of two stages may overlap, with one socket for each batch of 32.
    assertThat(maxDescriptorCount).isLessThanOrEqualTo(384 + 2 * 384 / 32);
    assertThat(descriptorCount).isZero();
  }
}
