package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Hubs whose access link falls far below their channels' traffic
 * (journal/decisions/congested-members.md).
 */
class SlowHubTest {
  private static final int CHANNEL_COUNT = 50;
  private static final int LAPTOP_COUNT = 150;
  private static final int DURATION_SECONDS = 45;
  private static final AccessLink FAST_LINK = new AccessLink(1000, 1000, 10, 0);
  private static final AccessLink SLOW_LINK = new AccessLink(0.5, 0.5, 10, 0);

  private final String[] channels =
      IntStream.range(0, CHANNEL_COUNT).mapToObj(index -> "c" + index).toArray(String[]::new);

  @Test
  void hubsStayConnectedInEveryChannelWithoutADialOrOfferStorm() {
    Scenario scenario = new Scenario("slow-hubs", 1, DURATION_SECONDS);
    addPostingLaptops(scenario, channels);
    List<Integer> hubs = new ArrayList<>();
    for (NatType natType : List.of(NatType.CONE, NatType.SYMMETRIC)) {
      int hub = scenario.addDevice(DeviceClass.LAPTOP, natType, FAST_LINK, true, channels);
      scenario.addEvent(new Event.LinkChange(2 * Micros.SECOND, hub, SLOW_LINK));
      hubs.add(hub);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 2);
      long requestCount = countRequests(simulation, hubs);

      RunResult result = simulation.finishRun();

      assertThat(Problems.describeViolations(result)).isEmpty();
      assertThat(hubs).allMatch(hub -> getCounter(simulation, hub, "congestion_periods") > 0);
      assertThat(countRequests(simulation, hubs) - requestCount).isLessThan(200);
      assertThat(getLongestIsolationSeconds(result)).isLessThan(10);
    }
  }

  /** Most links fall silent at once, as under congestion, but they do not resume. */
  @Test
  void hubInTheMinorityOfAPartitionDoesNotWaitForItsLongLeases() {
    Scenario scenario = new Scenario("partitioned-hub", 1, DURATION_SECONDS);
    addPostingLaptops(scenario, channels);
    List<Integer> group = new ArrayList<>(IntStream.range(0, LAPTOP_COUNT / 3).boxed().toList());
    group.add(scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, FAST_LINK, true, channels));
    group.add(scenario.addDevice(DeviceClass.LAPTOP, NatType.SYMMETRIC, FAST_LINK, true, channels));
    scenario.addPartition(2, DURATION_SECONDS - 10, group);
    try (Simulation simulation = createSimulation(scenario)) {
      assertThat(getLongestIsolationSeconds(simulation.finishRun())).isLessThan(15);
    }
  }

  @Test
  void hubThatRebindsReplacesItsLinksBeforeTheirLeasesEnd() {
    Scenario scenario = new Scenario("rebinding-hub", 1, DURATION_SECONDS);
    scenario.addLaptop(NatType.PUBLIC);
    addLaptops(scenario, 2, channels[0]);
    int hub = scenario.addLaptop(NatType.CONE, channels);
    scenario.addEvent(new Event.Rebind(2 * Micros.SECOND, hub));
    try (Simulation simulation = createSimulation(scenario)) {
      assertThat(getLongestIsolationSeconds(simulation.finishRun())).isLessThan(10);
    }
  }

  @Test
  void deadHubDoesNotCountAsAHolderUntilItsLongLeaseEnds() {
    Scenario scenario = new Scenario("dead-hub", 1, DURATION_SECONDS);
    IntStream.range(0, 3).forEach(index -> scenario.addLaptop(NatType.PUBLIC));
    List<Integer> hubs = addLaptops(scenario, 3, channels);
    int author = scenario.addPhone(NatType.CONE, channels[0]);
    scenario.addPosts(1, 30, 1, List.of(author), channels[0]);
    scenario.addOffline(5, hubs.get(0), Event.OfflineMode.KILL);
    try (Simulation simulation = createSimulation(scenario)) {
      assertThat(simulation.finishRun().saves())
          .isNotEmpty()
          .allMatch(save -> save.getLengthMicros() < 8 * Micros.SECOND);
    }
  }

  private static double getLongestIsolationSeconds(RunResult result) {
    return Micros.toSeconds(
        result.faultIsolations().stream().mapToLong(Interval::getLengthMicros).max().orElse(0));
  }

  /** Adds laptops, half of them public, that post 200 messages a second in all. */
  private static void addPostingLaptops(Scenario scenario, String[] channels) {
    Random random = new Random(1);
    for (int index = 0; index < LAPTOP_COUNT; index++) {
      String[] followed =
          random
              .ints(0, CHANNEL_COUNT)
              .distinct()
              .limit(3)
              .mapToObj(channel -> channels[channel])
              .toArray(String[]::new);
      int laptop = scenario.addLaptop(index % 2 == 0 ? NatType.PUBLIC : NatType.CONE, followed);
      scenario.addPosts(
          random.nextDouble(),
          DURATION_SECONDS - 5,
          200.0 / LAPTOP_COUNT,
          List.of(laptop),
          followed[0]);
    }
  }

  private static long countRequests(Simulation simulation, List<Integer> hubs) {
    return hubs.stream()
        .mapToLong(
            hub ->
                getCounter(simulation, hub, "offers_sent")
                    + getCounter(simulation, hub, "contact_dials"))
        .sum();
  }
}
