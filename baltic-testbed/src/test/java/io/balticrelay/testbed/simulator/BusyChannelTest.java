package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLiveMillis;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A channel whose rate is a large share of some members' uplinks. */
class BusyChannelTest {
  private static final int POSTS_PER_SECOND = 250;

  private static int addLaptop(Scenario scenario, NatType natType, double upMbitPerSecond) {
    AccessLink link = new AccessLink(100, upMbitPerSecond, 10, 0);
    return scenario.addDevice(DeviceClass.LAPTOP, natType, link, true, CREW);
  }

  /** One copy of the burst takes half of a weak uplink. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void weakUplinksHaveFewChildrenBeforeABurstBegins(int seed) {
    Scenario scenario = new Scenario("burst", seed, 15);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> weakLaptops = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      weakLaptops.add(addLaptop(scenario, NatType.CONE, 5));
      addLaptop(scenario, NatType.CONE, 50);
    }
    scenario.addPosts(1, 9, POSTS_PER_SECOND, weakLaptops.subList(0, 1), CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 1);

      assertThat(
              weakLaptops.stream()
                  .mapToInt(laptop -> getCrewStatus(simulation, laptop).eagerPeers().size())
                  .sum())
          .as("the weak half's ends of the 39 tree links")
          .isLessThan(33);
      assertThat(getLiveMillis(finishCleanly(simulation), 99)).isLessThan(1_000);
    }
  }

  /** A member behind a symmetric NAT usually has three links, all to public members. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void symmetricPhonesStayCurrentWhenMostPublicMembersFreeze(int seed) {
    Scenario scenario = new Scenario("frozen-publics", seed, 25);
    for (int index = 0; index < 6; index++) {
      int laptop = scenario.addLaptop(NatType.PUBLIC, CREW);
      if (index < 4) {
        scenario.addPause(5, 16, laptop);
      }
    }
    List<Integer> laptops = addLaptops(scenario, 6, CREW);
    for (int index = 0; index < 6; index++) {
      scenario.addPhone(NatType.SYMMETRIC, CREW);
    }
    scenario.addPosts(0, 15, POSTS_PER_SECOND, laptops.subList(0, 1), CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      assertThat(getLiveMillis(finishCleanly(simulation), 99)).isLessThan(2_000);
    }
  }
}
