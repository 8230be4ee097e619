package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.getLiveMillis;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failures of broadcast and catch-up that users have reported in similar systems. */
class MessagingFieldFailureTest {
  private static final int BACKLOG_COUNT = 115_000;

  @Test
  void frozenNeighborDelaysNobodyElse() {
    RunResult usual = runBusyLaptop(false);
    RunResult withFrozenNeighbor = runBusyLaptop(true);

    assertThat(getLiveMillis(withFrozenNeighbor, 95)).isLessThan(getLiveMillis(usual, 95) * 5 / 4);
    assertThat(getLiveMillis(withFrozenNeighbor, 100)).isLessThan(1500);
  }

  @Test
  void phoneThatDisconnectsAsItResumesBecomesCurrentLater() {
    Scenario scenario = new Scenario("disconnect-on-resume", 1, 80);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int phone = scenario.addPhone(NatType.CONE, CREW);
    scenario.addPause(1, 30, phone);
    scenario.addOffline(29, phone, Event.OfflineMode.GRACEFUL);
    scenario.addOnline(40, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 50);

      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isTrue();
    }
  }

  /** Messages wait in the log, and not in any connection's queue. */
  @Test
  void longOutageLeavesNoGrowingQueueAndLosesNothing() {
    Scenario scenario = new Scenario("outage", 1, 680);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> members = addLaptops(scenario, 17, CREW);
    for (int device : members.subList(0, 6)) {
      scenario.addOffline(1, device, Event.OfflineMode.SILENT);
      scenario.addOnline(601, device, Event.Disk.INTACT);
    }
    scenario.addPosts(0, 600, 4, members, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      for (int seconds = 60; seconds <= 600; seconds += 60) {
        runUntil(simulation, seconds);
        assertThat(simulation.getDevices())
            .allSatisfy(
                device -> {
                  assertThat(device.getTransport().getQueuedBytes()).isLessThan(64 * 1024);
                  assertThat(device.getTransport().countConnections(0)).isLessThan(40);
                });
      }

      finishCleanly(simulation);

      assertThat(getCrewStatus(simulation, members.get(0)).messageCount()).isEqualTo(2400);
    }
  }

  /** The author posts before its process has a link. */
  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT", "EMPTY"})
  void restoredAuthorDoesNotForkItsFeed(Event.Disk disk) {
    Scenario scenario = new Scenario("restore", 1, 100);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    addLaptops(scenario, 5, CREW);
    int author = scenario.addPhone(NatType.CONE, CREW);
    scenario.addPosts(0, 6, 10, List.of(author), CREW);
    scenario.addEvent(new Event.Snapshot(7 * Micros.SECOND, author));
    scenario.addPosts(8, 12, 10, List.of(author), CREW);
    scenario.addOffline(15, author, Event.OfflineMode.KILL);
    scenario.addOnline(30, author, disk);
    scenario.addPost(30, author, CREW, Scenario.POST_BYTES);
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      assertThat(simulation.getDevice(0).getDisk().getLog(ChannelId.fromName(CREW)).getHeads())
          .extracting(FeedPosition::sequence)
          .containsExactly(101L);
    }
  }

  /** Random-fault seed 2870, reduced: the author leaves between comparing and fetching its feed. */
  @Test
  void restoredAuthorThatIsInterruptedAtAnyTimeDoesNotForkItsFeed() {
    for (int millis = 500; millis < 2000; millis += 50) {
      Scenario scenario = new Scenario("interrupted-restore", 1, 40);
      scenario.addLaptop(NatType.PUBLIC);
      addLaptops(scenario, 4, CREW);
      int author = scenario.addPhone(NatType.CONE, CREW);
      scenario.addHistory(CREW, List.of(author), 1000);
      scenario.addOffline(0, author, Event.OfflineMode.KILL);
      scenario.addOnline(10, author, Event.Disk.EMPTY);
      scenario.addPost(10, author, CREW, Scenario.POST_BYTES);
      scenario.addOffline(10 + millis / 1000.0, author, Event.OfflineMode.GRACEFUL);
      scenario.addOnline(20, author, Event.Disk.INTACT);
      try (Simulation simulation = createSimulation(scenario)) {
        finishCleanly(simulation);

        assertThat(simulation.getDevice(1).getDisk().getLog(ChannelId.fromName(CREW)).getHeads())
            .as("interrupted after %d ms", millis)
            .extracting(FeedPosition::sequence)
            .containsExactly(1001L);
      }
    }
  }

  /** The same kind of fault without a restart: the author posts as its log loses its own feed. */
  @Test
  void authorWithADamagedLogDoesNotForkItsFeed() {
    Scenario scenario = new Scenario("damage", 1, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int author = addLaptops(scenario, 5, CREW).get(0);
    scenario.addPosts(0, 10, 50, List.of(author), CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      Random random = new Random(1);
      for (int seconds = 1; seconds < 10; seconds++) {
        runUntil(simulation, seconds);
        simulation.getDevice(author).getStore().damageLog(ChannelId.fromName(CREW), random);
      }

      finishCleanly(simulation);

      assertThat(getCounter(simulation, author, "fetched_messages")).isPositive();
      assertThat(simulation.getDevice(0).getDisk().getLog(ChannelId.fromName(CREW)).getHeads())
          .extracting(FeedPosition::sequence)
          .containsExactly(500L);
    }
  }

  /** A run is deterministic, so an earlier one tells whom the phone will ask. */
  @Test
  void catchUpSurvivesTheLossOfTwoSources() {
    int silentSource = findBusiestSource(createBacklogScenario(), 7);
    Scenario withSilence = createBacklogScenario();
    withSilence.addOffline(7, silentSource, Event.OfflineMode.SILENT);
    int killedSource = findBusiestSource(withSilence, 14);
    Scenario scenario = createBacklogScenario();
    scenario.addOffline(7, silentSource, Event.OfflineMode.SILENT);
    scenario.addOffline(14, killedSource, Event.OfflineMode.KILL);
    try (Simulation simulation = createSimulation(scenario)) {
      int phone = simulation.getDevices().size() - 1;
      runUntil(simulation, 14);
      Messaging.ChannelStatus status = getCrewStatus(simulation, phone);
      assertThat(status.isCaughtUp()).isFalse();
      assertThat(status.messageCount() + status.missingCount()).isGreaterThan(BACKLOG_COUNT);

      RunResult result = finishCleanly(simulation);

      assertThat(result.catchUps().get(0).durationMicros()).isLessThan(30 * Micros.SECOND);
      assertThat(getCounter(simulation, phone, "fetched_messages"))
          .isLessThan(BACKLOG_COUNT * 21 / 20);
      assertThat(getLiveMillis(result, 95)).isLessThan(500);
    }
  }

  /** The protocol's only clock is monotonic, from any origin in each process. */
  @Test
  void clocksThatDifferByDaysChangeNothing() {
    Scenario scenario = new Scenario("clocks", 1, 100);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> authors = addLaptops(scenario, 6, CREW);
    scenario.addPosts(0, 30, 4, authors, CREW);
    for (int author : authors) {
      scenario.addOffline(3.1 * author, author, Event.OfflineMode.KILL);
      scenario.addOnline(3.1 * author + 0.1, author, Event.Disk.INTACT);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      List<Long> clocks =
          authors.stream().map(author -> simulation.getDevice(author).getClockMillis()).toList();

      finishCleanly(simulation);

      long dayMillis = Duration.ofDays(1).toMillis();
      assertThat(Collections.max(clocks) - Collections.min(clocks)).isGreaterThan(2 * dayMillis);
      assertThat(authors)
          .anyMatch(
              author ->
                  simulation.getDevice(author).getClockMillis()
                      < clocks.get(author - 1) - dayMillis);
    }
  }

  /** Runs a laptop that follows 50 channels, with a neighbor that follows them too. */
  private static RunResult runBusyLaptop(boolean isNeighborFrozen) {
    Scenario scenario = new Scenario("frozen-neighbor", 1, 40);
    String[] channels =
        IntStream.range(0, 50).mapToObj(index -> "c" + index).toArray(String[]::new);
    int busyLaptop = scenario.addLaptop(NatType.PUBLIC, channels);
    int neighbor = scenario.addPhone(NatType.CONE, channels);
    List<Integer> others = addLaptops(scenario, 4, channels);
    for (String channel : channels) {
      scenario.addPosts(0, 30, 1, others, channel);
    }
    if (isNeighborFrozen) {
      scenario.addPause(5, 25, neighbor);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 5);
      assertThat(getLinkedDevices(simulation, busyLaptop)).contains(neighbor);
      return finishCleanly(simulation);
    }
  }

  private static Scenario createBacklogScenario() {
    Scenario scenario = new Scenario("backlog", 1, 70);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> laptops = addLaptops(scenario, 10, CREW);
    scenario.addOnline(0, addOfflinePhone(scenario, CREW), Event.Disk.INTACT);
    scenario.addHistory(CREW, laptops, BACKLOG_COUNT / laptops.size());
    scenario.addPosts(0, 40, 4, laptops, CREW);
    return scenario;
  }

  /** Returns the device that sends the most catch-up bytes in the second before {@code seconds}. */
  private static int findBusiestSource(Scenario scenario, double seconds) {
    try (Simulation simulation = createSimulation(scenario)) {
      Map<Integer, Integer> bytesBySource = new TreeMap<>();
      runUntil(simulation, seconds - 1);
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (frame.getLane() == Lane.BULK) {
              bytesBySource.merge(sender, frame.getPayloadBytes(), Integer::sum);
            }
            return 0;
          });
      runUntil(simulation, seconds);
      return Collections.max(bytesBySource.entrySet(), Map.Entry.comparingByValue()).getKey();
    }
  }
}
