package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getLiveMillis;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static io.balticrelay.testbed.simulator.Simulations.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The broadcast tree under concurrent authors and failures. */
class TreeStabilityTest {
  private static final int MEMBER_COUNT = 100;

  /** Flooding would send at least four copies of each message. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void overlappingBroadcastsDoNotBreakTheTree(int seed) {
    Scenario scenario = new Scenario("overlap", seed, 320);
    Random random = new Random(seed);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> authors = addLaptops(scenario, 20, CREW);
    for (int index = 0; index < 180; index++) {
      AccessLink link = new AccessLink(50, 10, 5 + random.nextInt(60), 0.1);
      int device = scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, link, false, CREW);
      scenario.addOnline(0, device, Event.Disk.INTACT);
      if (index < 50) {
        scenario.addOffline(10 + 5 * index, device, Event.OfflineMode.KILL);
        scenario.addOnline(30 + 5 * index, device, Event.Disk.INTACT);
      }
    }
    scenario.addPosts(1, 2, 100, authors.subList(0, 1), CREW);
    for (int seconds = 10; seconds < 310; seconds += 10) {
      scenario.addPosts(seconds, seconds + 0.125, 160, authors, CREW);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 10);
      long formationGraftCount = simulation.getFrameStatistics().countFrames(GraftFrame.class);

      RunResult result = finishCleanly(simulation);

      long graftCount = simulation.getFrameStatistics().countFrames(GraftFrame.class);
      long pushCount = sumCounter(simulation, "gossip_received");
      assertThat(sumCounter(simulation, "gossip_duplicates")).isLessThan(pushCount / 10);
      assertThat(graftCount - formationGraftCount).isLessThan(pushCount / 20);
      assertThat(getLiveMillis(result, 95)).isLessThan(500);
    }
  }

  /** Routes to a dead root can outlive it as ever longer paths, if delays are uneven. */
  @Test
  void treeSettlesSoonAfterItsRootDies() {
    Scenario scenario = createScenario();
    scenario.addOffline(1, findRoot(), Event.OfflineMode.KILL);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 20);
      long earlierCount = simulation.getFrameStatistics().countFrames(GraftFrame.class);

      finishCleanly(simulation);

      long graftCount = simulation.getFrameStatistics().countFrames(GraftFrame.class);
      assertThat(earlierCount).isBetween(1L, 5L * MEMBER_COUNT);
      assertThat(graftCount - earlierCount).isLessThan(MEMBER_COUNT);
    }
  }

  private static Scenario createScenario() {
    Scenario scenario = new Scenario("root-failure", 1, 40);
    scenario.addLaptop(NatType.PUBLIC);
    Random random = new Random(1);
    List<Integer> members = new ArrayList<>();
    while (members.size() < MEMBER_COUNT) {
      AccessLink link = new AccessLink(50, 10, 5 + random.nextInt(60), 0);
      members.add(scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, link, true, CREW));
    }
    scenario.addPosts(0, 30, 4, members, CREW);
    return scenario;
  }

  /** Returns the device that the last route before the run names as the root. */
  private static int findRoot() {
    Map<MemberId, Integer> devicesByMember = new HashMap<>();
    MemberId[] lastRoot = new MemberId[1];
    try (Simulation simulation = createSimulation(createScenario())) {
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (frame instanceof RouteFrame route) {
              lastRoot[0] = route.root();
              if (route.path().size() == 1) {
                devicesByMember.put(route.root(), sender);
              }
            }
            return 0;
          });
      runUntil(simulation, 0);
    }
    return devicesByMember.get(lastRoot[0]);
  }
}
