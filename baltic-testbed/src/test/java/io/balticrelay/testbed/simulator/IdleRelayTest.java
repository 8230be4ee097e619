package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone that cannot punch returns while the faster of two relays is paused. */
class IdleRelayTest {
  /** The slow relay alone needs 90 s for the backlog. */
  @ParameterizedTest
  @CsvSource({"CONE, 1024, true", "SYMMETRIC, 8, false"})
  void usesARelayThatResumesDuringTheCatchUp(
      NatType natType, int mappingLimit, boolean isUdpBlocked) {
    Scenario scenario = new Scenario("idle relay", 1, 70);
    AccessLink slowLink = new AccessLink(100, 4, 10, 0);
    scenario.addDevice(DeviceClass.LAPTOP, NatType.PUBLIC, slowLink, true, "office");
    int fastRelay = scenario.addLaptop(NatType.PUBLIC, "office");
    List<Integer> laptops = addLaptops(scenario, 20, CREW, "office");
    LocalNetwork network = new LocalNetwork(mappingLimit, isUdpBlocked, null);
    int phone =
        scenario.addDevice(DeviceClass.PHONE, natType, Scenario.PHONE_LINK, false, network, CREW);
    scenario.addHistory(CREW, laptops, 2_000);
    scenario.addPause(1, 30, fastRelay);
    scenario.addOnline(5, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 65);

      assertThat(getCrewStatus(simulation, phone).messageCount()).isEqualTo(40_000);
    }
  }
}
