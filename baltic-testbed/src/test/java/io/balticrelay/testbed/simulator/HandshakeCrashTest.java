package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills the offerer, the broker or the answerer after each packet of a join and its grafts. */
class HandshakeCrashTest {
  private static final int BROKER = 0;
  private static final int OFFERER = 5;

  /** Less than the shortest one-way delay. The joiner's process starts at 500 ms. */
  private static final int STEP_MILLIS = 15;

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "1, false", "5, true", "5, false"})
  void crashAtAnyStepLeavesNothingHalfDone(int failedDevice, boolean restartsAtOnce) {
    Set<Integer> linkCountsAtCrash = new HashSet<>();
    for (int millis = 500; millis < 1150; millis += STEP_MILLIS) {
      double crashSeconds = millis / 1000.0;
      Scenario scenario = new Scenario("handshake-crash", 1, 60);
      assertThat(scenario.addLaptop(NatType.PUBLIC)).isEqualTo(BROKER);
      List<Integer> laptops = addLaptops(scenario, 4, CREW);
      assertThat(addOfflinePhone(scenario, CREW)).isEqualTo(OFFERER);
      scenario.addPosts(0, 30, 1, laptops, CREW);
      scenario.addOnline(0, OFFERER, Event.Disk.INTACT);
      scenario.addOffline(crashSeconds + 0.001, failedDevice, Event.OfflineMode.KILL);
      scenario.addOnline(
          restartsAtOnce ? crashSeconds + 0.002 : 20, failedDevice, Event.Disk.INTACT);
      try (Simulation simulation = createSimulation(scenario)) {
        runUntil(simulation, crashSeconds + 0.0005);
        linkCountsAtCrash.add(getLinkedDevices(simulation, OFFERER).size());

        finishCleanly(simulation);
      }
    }
    assertThat(linkCountsAtCrash)
        .as("the crashes span the handshakes")
        .contains(0)
        .anyMatch(count -> count >= 4);
  }
}
