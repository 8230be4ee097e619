package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The load that the redials of a silent contact put on its host, and on it when it returns. */
class SilentContactTest {
  private static final AccessLink LINK = new AccessLink(50, 10, 25, 0);

  private final Engine engine = new Engine(512, 0, 1);
  private final Network network = new Network(engine);
  private final Random seeds = new Random(1);
  private final TestPeer contact = addPeer(NatType.PUBLIC, LocalNetwork.DEFAULT);

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  private TestPeer addPeer(NatType natType, LocalNetwork localNetwork) {
    return new TestPeer(
        network.addHost(engine.createLoop("peer"), natType, LINK, localNetwork, seeds.nextLong()));
  }

  private void runFor(long millis) {
    engine.runUntil(engine.getTimeMicros() + millis * 1000, () -> {});
  }

  @Test
  void sendsTwoDatagramsInOneDialOfASilentContact() {
    TestPeer peer = addPeer(NatType.CONE, LocalNetwork.DEFAULT);
    contact.host.setReachable(false);

    peer.transport.dialSilentContact(
        List.of(Candidate.createDirect(contact.host.getInitialAddress())));
    runFor(500);
    long datagramBytes = peer.host.getSentBytes();
    runFor(6500);

    assertThat(peer.host.getSentBytes()).isPositive().isEqualTo(2 * datagramBytes);
  }

  @Test
  void returningContactAnswersFiftyRedialsASecond() {
    contact.host.setLink(new AccessLink(1000, 1000, 25, 0));
    List<TestPeer> peers = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      peers.add(addPeer(NatType.CONE, LocalNetwork.DEFAULT));
    }

    List<Candidate> candidates = List.of(Candidate.createDirect(contact.host.getInitialAddress()));
    peers.forEach(peer -> peer.transport.dialSilentContact(candidates));
    TestPeer joiner = addPeer(NatType.CONE, LocalNetwork.DEFAULT);
    joiner.transport.dialContact(candidates);
    runFor(6000);

    assertThat(peers).filteredOn(peer -> !peer.connections.isEmpty()).hasSizeBetween(100, 150);
    assertThat(joiner.connections).hasSize(1);
  }
}
