package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An author whose burst of posts needs its uplink for about 30 s. All times are virtual. */
class SlowAuthorTest {
  @ParameterizedTest
  @CsvSource({"2, 120, 65000, false", "2, 120, 65000, true", "0.5, 30, 65000, false"})
  void uploadsEachPostAboutOnce(double upMbit, int postCount, int postBytes, boolean isOffline) {
    Scenario scenario = new Scenario("slow author", 1, 120);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    addLaptops(scenario, 4, CREW);
    AccessLink link = new AccessLink(20, upMbit, 25, 0);
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.CONE, link, true, CREW);
    if (isOffline) {
      scenario.addOffline(1, phone, Event.OfflineMode.GRACEFUL);
      scenario.addOnline(5, phone, Event.Disk.INTACT);
    }
    for (int index = 0; index < postCount; index++) {
      scenario.addPost(2 + (double) index / postCount, phone, CREW, postBytes);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      assertThat((double) simulation.getDevice(phone).getHost().getSentBytes())
          .isLessThan(1.5 * postCount * postBytes);
    }
  }
}
