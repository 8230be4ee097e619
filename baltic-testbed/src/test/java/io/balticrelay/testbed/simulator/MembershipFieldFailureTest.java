package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static io.balticrelay.testbed.simulator.Simulations.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.testbed.check.Finding;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures of links and membership that users have reported in similar systems. */
class MembershipFieldFailureTest {
  /** With 400 joiners the contact must refuse some. */
  @ParameterizedTest
  @CsvSource({"9, 30, 0", "200, 1, 0", "400, 1, 1"})
  void simultaneousJoinsThroughOneContactFormOneOverlay(
      int joinerCount, int seedCount, long minRefusalCount) {
    for (int seed = 0; seed < seedCount; seed++) {
      Scenario scenario = new Scenario("simultaneous-joins", seed, 35);
      scenario.addLaptop(NatType.PUBLIC);
      for (int index = 0; index < joinerCount; index++) {
        scenario.addOnline(1, addOfflinePhone(scenario, CREW), Event.Disk.INTACT);
      }
      try (Simulation simulation = createSimulation(scenario)) {
        assertThat(finishCleanly(simulation).findings().getCount(Finding.NO_ROUTE)).isZero();
        assertThat(sumCounter(simulation, "joins_refused")).isGreaterThanOrEqualTo(minRefusalCount);
      }
    }
  }

  /** The second half has its own contact, or none. */
  @ParameterizedTest
  @CsvSource({"PUBLIC", "CONE"})
  void halvesMergeAfterPartitionAndThenStopChangingLinks(NatType secondHalfNat) {
    Scenario scenario = new Scenario("split", 1, 520);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> firstHalf = addLaptops(scenario, 19, CREW);
    List<Integer> secondHalf = new ArrayList<>(addLaptops(scenario, 19, CREW));
    secondHalf.add(scenario.addLaptop(secondHalfNat, CREW));
    scenario.addPartition(60, 360, secondHalf);
    scenario.addPosts(70, 350, 0.5, firstHalf, CREW);
    scenario.addPosts(70, 350, 0.5, secondHalf, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 390);
      assertThat(getCrewStatus(simulation, firstHalf.get(0)).messageCount()).isEqualTo(280);
      assertThat(getCrewStatus(simulation, secondHalf.get(0)).messageCount()).isEqualTo(280);
      runUntil(simulation, 460);
      long offerCount = sumCounter(simulation, "offers_sent");

      finishCleanly(simulation);

      assertThat(sumCounter(simulation, "offers_sent") - offerCount).isLessThan(40);
    }
  }

  @Test
  void contactThatGoesOfflineStopsRelaying() {
    Scenario scenario = new Scenario("offline-relay", 1, 30);
    int contact = scenario.addLaptop(NatType.PUBLIC);
    int phone = scenario.addPhone(NatType.SYMMETRIC, CREW);
    List<Integer> laptops =
        IntStream.range(0, 3)
            .mapToObj(index -> scenario.addLaptop(NatType.SYMMETRIC, CREW))
            .toList();
    scenario.addOffline(10, contact, Event.OfflineMode.GRACEFUL);

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 10);
      assertThat(getLinkedDevices(simulation, phone)).containsAnyElementsOf(laptops);
      runUntil(simulation, 30);
      assertThat(getLinkedDevices(simulation, phone)).isEmpty();
    }
  }

  /** A delay of 3 s holds the old links' closing packets back. */
  @Test
  void lateDisconnectDoesNotRemoveTheNewLink() {
    Scenario scenario = new Scenario("late-disconnect", 1, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int device = addLaptops(scenario, 4, CREW).get(0);
    scenario.addEvent(new Event.LinkChange(999_000, device, new AccessLink(100, 20, 3000, 0)));
    scenario.addOffline(1, device, Event.OfflineMode.GRACEFUL);
    scenario.addEvent(new Event.LinkChange(1_001_000, device, Scenario.LAPTOP_LINK));
    scenario.addOnline(1.002, device, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 3.9);
      List<Integer> peers = getLinkedDevices(simulation, device);
      long handshakeCount = getCounter(simulation, device, "handshakes_completed");
      runUntil(simulation, 7);

      assertThat(peers).hasSize(4).isEqualTo(getLinkedDevices(simulation, device));
      assertThat(getCounter(simulation, device, "handshakes_completed")).isEqualTo(handshakeCount);
      assertThat(peers)
          .allSatisfy(peer -> assertThat(getLinkedDevices(simulation, peer)).contains(device));
      finishCleanly(simulation);
    }
  }

  /** Two members that start to follow one channel look for each other. */
  @Test
  void simultaneousOffersYieldExactlyOneLink() {
    Map<Boolean, Integer> crossingCountsBySameBroker = new HashMap<>();
    for (int run = 0; run < 200; run++) {
      // Each seed runs twice. The delay at the broker makes offers cross more often.
      int offerDelayMillis = run < 100 ? 0 : 500;
      Scenario scenario = new Scenario("simultaneous-offers", run % 100, 12);
      scenario.addLaptop(NatType.PUBLIC);
      List<Integer> pair = addLaptops(scenario, 24).subList(0, 2);
      pair.forEach(
          device -> scenario.addEvent(new Event.Follow(0, device, scenario.getChannel(CREW))));
      try (Simulation simulation = createSimulation(scenario)) {
        runUntil(simulation, 0);
        Map<Integer, Integer> brokersByOfferer =
            recordMutualOffers(simulation, pair, offerDelayMillis);

        finishCleanly(simulation);

        assertThat(getLinkedDevices(simulation, pair.get(0))).containsOnlyOnce(pair.get(1));
        assertThat(getLinkedDevices(simulation, pair.get(1))).containsOnlyOnce(pair.get(0));
        if (brokersByOfferer.size() == 2) {
          boolean isSameBroker = Set.copyOf(brokersByOfferer.values()).size() == 1;
          crossingCountsBySameBroker.merge(isSameBroker, 1, Integer::sum);
        }
      }
    }
    assertThat(crossingCountsBySameBroker).containsKeys(true, false);
  }

  /** The old links' leases run until about t = 5 s. */
  @Test
  void restartedMemberIsAdmittedBeforeItsOldLinksExpire() {
    Scenario scenario = new Scenario("restart", 1, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int device = addLaptops(scenario, 4, CREW).get(0);
    scenario.addOffline(1, device, Event.OfflineMode.KILL);
    scenario.addOnline(1.1, device, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 3.5);
      assertThat(getLinkedDevices(simulation, device)).hasSize(4);
      long handshakeCount = getCounter(simulation, device, "handshakes_completed");

      finishCleanly(simulation);

      assertThat(getLinkedDevices(simulation, device)).hasSize(4);
      assertThat(getCounter(simulation, device, "handshakes_completed")).isEqualTo(handshakeCount);
    }
  }

  @Test
  void channelOutlivesItsFirstMember() {
    Scenario scenario = new Scenario("founder", 1, 60);
    int firstContact = scenario.addLaptop(NatType.PUBLIC, CREW);
    int otherContact = scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> members = addLaptops(scenario, 9, CREW);
    int joiner = addOfflinePhone(scenario, CREW);
    int isolatedJoiner = addOfflinePhone(scenario, CREW);
    scenario.addHistory(CREW, List.of(firstContact), 100);
    scenario.addOffline(1, firstContact, Event.OfflineMode.KILL);
    scenario.addOnline(10, joiner, Event.Disk.INTACT);
    scenario.addOnline(10, isolatedJoiner, Event.Disk.INTACT);
    scenario.addPosts(20, 50, 1, members, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      simulation.getDevice(joiner).setContacts(List.of(simulation.getDevice(otherContact)));
      simulation.getDevice(isolatedJoiner).setContacts(List.of(simulation.getDevice(firstContact)));

      runUntil(simulation, 60);

      assertThat(getCrewStatus(simulation, joiner).messageCount()).isEqualTo(130);
      assertThat(getCrewStatus(simulation, joiner).isCaughtUp()).isTrue();
      assertThat(getCrewStatus(simulation, isolatedJoiner).isCaughtUp()).isFalse();
      assertThat(simulation.getDevice(isolatedJoiner).getMembership().getState())
          .isEqualTo(Membership.State.JOINING);
    }
  }

  @Test
  void memberRejoinsAfterSleepingWithoutABurstOfHandshakes() {
    Scenario scenario = new Scenario("sleep", 1, 680);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int pausedDevice = scenario.addLaptop(NatType.CONE, CREW);
    List<Integer> others = addLaptops(scenario, 12, CREW);
    scenario.addPause(1, 601, pausedDevice);
    scenario.addOffline(2, pausedDevice, Event.OfflineMode.SILENT);
    scenario.addOnline(606, pausedDevice, Event.Disk.INTACT);
    scenario.addPosts(0, 600, 0.5, others, CREW);
    for (int device : others) {
      scenario.addOffline(40.7 * device, device, Event.OfflineMode.KILL);
      scenario.addOnline(40.7 * device + 10, device, Event.Disk.INTACT);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 600);
      long offerCount = getCounter(simulation, pausedDevice, "offers_sent");
      runUntil(simulation, 611);

      assertThat(getCrewStatus(simulation, pausedDevice).messageCount())
          .isEqualTo(getCrewStatus(simulation, others.get(0)).messageCount());
      assertThat(getCounter(simulation, pausedDevice, "offers_sent") - offerCount)
          .isBetween(1L, 20L);
      finishCleanly(simulation);
    }
  }

  /**
   * Returns a live map from each member of {@code pair} to the broker of its offer to the other.
   */
  private static Map<Integer, Integer> recordMutualOffers(
      Simulation simulation, List<Integer> pair, int offerDelayMillis) {
    Map<Integer, Integer> brokersByOfferer = new HashMap<>();
    simulation.setInterceptor(
        (sender, receiver, frame) -> {
          if (frame instanceof Offer offer
              && pair.contains(sender)
              && simulation.getDirectory().findDevice(offer.offerer().id()) == sender
              && pair.contains(simulation.getDirectory().findDevice(offer.target()))) {
            brokersByOfferer.putIfAbsent(sender, receiver);
            return offerDelayMillis;
          }
          return 0;
        });
    return brokersByOfferer;
  }
}
