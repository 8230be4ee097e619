package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone's access link has a round trip of 7 s, which exceeds the usual timeouts. */
class LongRoundTripTest {
  @Test
  void linksDespiteALoopOfShortSyncs() {
    Scenario scenario = new Scenario("short syncs", 1, 120);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int phone =
        scenario.addDevice(
            DeviceClass.PHONE, NatType.CONE, new AccessLink(2, 1, 3490, 0), false, CREW);
    scenario.addOnline(1, phone, Event.Disk.INTACT);

    try (Simulation simulation = createSimulation(scenario)) {
      for (int seconds = 3; seconds < 120; seconds += 3) {
        runUntil(simulation, seconds);
        simulation.getDevice(phone).getMembership().continueConnecting();
      }

      assertThat(getLinkedDevices(simulation, phone)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"CONE, true", "CONE, false", "SYMMETRIC, true", "SYMMETRIC, false"})
  void linksAndExchangesMessages(NatType natType, boolean doContactsFollow) {
    Scenario scenario = new Scenario("long round trip", 1, 240);
    for (int index = 0; index < 2; index++) {
      scenario.addLaptop(NatType.PUBLIC, doContactsFollow ? CREW : "other");
    }
    List<Integer> laptops = addLaptops(scenario, 4, CREW);
    int phone =
        scenario.addDevice(DeviceClass.PHONE, natType, new AccessLink(2, 1, 3490, 0), false, CREW);
    scenario.addHistory(CREW, laptops, 5);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    scenario.addPost(150, phone, CREW, 100);

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 120);
      assertThat(getCrewStatus(simulation, phone).messageCount()).isEqualTo(20);
      for (int seconds = 120; seconds < 240; seconds += 5) {
        runUntil(simulation, seconds);
        assertThat(getLinkedDevices(simulation, phone)).as("links at %d s", seconds).isNotEmpty();
      }

      assertThat(getCrewStatus(simulation, laptops.get(0)).messageCount()).isEqualTo(21);
      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isTrue();
    }
  }
}
