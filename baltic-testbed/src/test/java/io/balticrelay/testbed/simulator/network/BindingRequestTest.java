package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.MappingState;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transport's uses of binding requests, behind simulated NATs. All times are virtual. */
class BindingRequestTest {
  private static final AccessLink LINK = new AccessLink(50, 10, 25, 0);
  private static final int IDLE_MILLIS = 31_000;

  private final Engine engine = new Engine(64, 0, 1);
  private final Network network = new Network(engine);
  private final Random seeds = new Random(1);
  private final TestPeer contact = addPeer(NatType.PUBLIC, LocalNetwork.DEFAULT);
  private final List<MappingState> states = new ArrayList<>();

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  private TestPeer addPeer(NatType natType, LocalNetwork localNetwork) {
    return new TestPeer(
        network.addHost(engine.createLoop("peer"), natType, LINK, localNetwork, seeds.nextLong()));
  }

  private void startTest(TestPeer peer, int idleMillis) {
    peer.transport.testMapping(contact.host.getInitialAddress(), idleMillis, states::add);
  }

  private void runFor(long millis) {
    engine.runUntil(engine.getTimeMicros() + millis * 1000, () -> {});
  }

  @ParameterizedTest
  @CsvSource({
    "CONE, 30, ABSENT",
    "CONE, 32, PRESENT",
    "SYMMETRIC, 30, ABSENT",
    "SYMMETRIC, 300, PRESENT"
  })
  void reportsWhetherAnIdleMappingHasExpired(
      NatType natType, int timeoutSeconds, MappingState expected) {
    startTest(addPeer(natType, new LocalNetwork(1024, timeoutSeconds, false, null)), IDLE_MILLIS);

    runFor(40_000);

    assertThat(states).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void concludesNothingAfterARebindOrFromASilentServer(boolean isRebind) {
    TestPeer peer = addPeer(NatType.SYMMETRIC, new LocalNetwork(1024, 300, false, null));
    startTest(peer, IDLE_MILLIS);
    runFor(5000);
    if (isRebind) {
      peer.host.changeExternalAddress();
    } else {
      contact.host.setReachable(false);
    }

    runFor(40_000);

    assertThat(states).containsExactly(MappingState.UNKNOWN);
  }

  @Test
  void doesNotTakeLossForAnExpiredMapping() {
    contact.host.setLink(new AccessLink(50, 10, 25, 30));
    for (int index = 0; index < 50; index++) {
      startTest(addPeer(NatType.CONE, new LocalNetwork(1024, 300, false, null)), IDLE_MILLIS);
    }

    runFor(50_000);

    assertThat(states).hasSize(50).doesNotContain(MappingState.ABSENT);
  }

  @Test
  void reportsAFullNat() {
    TestPeer peer = addPeer(NatType.SYMMETRIC, new LocalNetwork(3, false, null));
    peer.transport.dialContact(List.of(Candidate.createDirect(contact.host.getInitialAddress())));
    for (int index = 0; index < 3; index++) {
      runFor(2000);
      startTest(peer, 0);
    }
    startTest(peer, IDLE_MILLIS);

    runFor(5000);

    assertThat(states)
        .containsExactly(
            MappingState.PRESENT, MappingState.PRESENT, MappingState.ABSENT, MappingState.UNKNOWN);
  }

  @Test
  void dialsASilentContactWithSmallPacketsUntilItAnswers() {
    TestPeer peer = addPeer(NatType.CONE, LocalNetwork.DEFAULT);
    contact.host.setReachable(false);

    peer.transport.dialSilentContact(
        List.of(Candidate.createDirect(contact.host.getInitialAddress())));
    runFor(6000);
    assertThat(peer.host.getSentBytes()).isBetween(1L, 200L);
    contact.host.setReachable(true);
    runFor(2500);

    assertThat(peer.connections).hasSize(1);
  }
}
