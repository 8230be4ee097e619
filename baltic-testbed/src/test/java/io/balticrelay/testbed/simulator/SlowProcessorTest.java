package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A return on 15% of a core. All times are virtual. */
class SlowProcessorTest {
  private static final int MESSAGE_COUNT = 90_000;

  /** The downlink needs 16 s for the backlog, and the processor over 27 s with the start. */
  @Test
  void returnIsLimitedByTheProcessorAndKeepsThePromises() {
    Scenario scenario = new Scenario("slow processor", 1, 75);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 20, CREW);
    int phone = addOfflinePhone(scenario, CREW);
    scenario.addHistory(CREW, laptops, MESSAGE_COUNT / laptops.size());
    scenario.addPosts(0, 60, 4, laptops, CREW);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    SimulationOptions options = SimulationOptions.DEFAULT.withCpuLimit(new CpuLimit(1, 0.15));
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      runUntil(simulation, 25);
      assertThat(getCrewStatus(simulation, phone).messageCount()).isLessThan(MESSAGE_COUNT);

      runUntil(simulation, 45);
      assertThat(getCrewStatus(simulation, phone).messageCount()).isGreaterThan(MESSAGE_COUNT);
      finishCleanly(simulation);
    }
  }

  /** The link is nearly idle, but its packets wait for the processor. */
  @Test
  void stallsOfTheProcessorAreNoCongestion() {
    Scenario scenario = new Scenario("stalls", 1, 60);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 20, CREW);
    int phone = addOfflinePhone(scenario, CREW);
    scenario.addHistory(CREW, laptops, MESSAGE_COUNT / laptops.size());
    scenario.addPosts(0, 60, 40, laptops, CREW);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    SimulationOptions options = SimulationOptions.DEFAULT.withCpuLimit(new CpuLimit(1, 0.08));
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      runUntil(simulation, 60);

      assertThat(getCrewStatus(simulation, phone).messageCount()).isBetween(1_000L, 90_000L);
      assertThat(getCounter(simulation, phone, "congestion_periods")).isZero();
    }
  }
}
