package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PaperPolicyTest {
  @ParameterizedTest
  @EnumSource(names = {"PAPER", "PAPER_WITH_HOP_OPTIMIZATION"})
  void prunesToSpanningTreeAndRepairsIt(TreeMode mode) {
    Scenario scenario = new Scenario("paper", 1, 60);
    int contact = scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = Simulations.addLaptops(scenario, 6, CREW);
    scenario.addPosts(0, 50, 0.5, laptops.subList(0, 1), CREW);
    scenario.addOffline(25, contact, Event.OfflineMode.KILL);
    scenario.addOffline(25, laptops.get(5), Event.OfflineMode.KILL);
    try (Simulation simulation =
        new Simulation(scenario.build(), SimulationOptions.DEFAULT.withTreeMode(mode))) {
      Simulations.runUntil(simulation, 24);
      assertThat(countEagerLinks(simulation)).isEqualTo(7 - 1);

      Simulations.runUntil(simulation, 55);
      assertThat(countEagerLinks(simulation)).isEqualTo(5 - 1);
      Simulations.finishCleanly(simulation);
    }
  }

  private static double countEagerLinks(Simulation simulation) {
    return IntStream.range(0, simulation.getDevices().size())
            .filter(device -> simulation.getDevice(device).isRunning())
            .map(device -> Simulations.getCrewStatus(simulation, device).eagerPeers().size())
            .sum()
        / 2.0;
  }
}
