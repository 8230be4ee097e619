package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the membership leaves an outage. Times are virtual. */
class MembershipRecoveryTest {
  @Test
  void phoneLinksSoonAfterItsOnlyContactReturnsFromALongOutage() {
    for (int returnSeconds = 50; returnSeconds < 62; returnSeconds++) {
      Scenario scenario = new Scenario("contact-returns", returnSeconds, 70);
      int contact = scenario.addLaptop(NatType.PUBLIC, CREW);
      int phone = addOfflinePhone(scenario, CREW);
      scenario.addOffline(0, contact, Event.OfflineMode.KILL);
      scenario.addOnline(1, phone, Event.Disk.INTACT);
      scenario.addOnline(returnSeconds, contact, Event.Disk.INTACT);
      try (Simulation simulation = createSimulation(scenario)) {
        runUntil(simulation, returnSeconds + 2.5);

        assertThat(getLinkedDevices(simulation, phone)).containsExactly(contact);
      }
    }
  }

  /** Each of 100 contacts may be the last one alive. */
  @Test
  void laptopLearnsEveryContactFromItsFirstStandbyConnection() {
    Scenario scenario = new Scenario("many-contacts", 1, 40);
    IntStream.range(0, 100).forEach(index -> scenario.addLaptop(NatType.PUBLIC));
    int laptop = scenario.addLaptop(NatType.CONE);
    scenario.addOffline(1, laptop, Event.OfflineMode.KILL);
    scenario.addOnline(30, laptop, Event.Disk.EMPTY);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 40);

      assertThat(simulation.getDevice(laptop).getMembership().getKnownContacts()).hasSize(100);
    }
  }

  /** One contact cannot reveal the NAT type, so only failed punches tell it. */
  @Test
  void suspicionOfASymmetricNatSurvivesAnOutageOfTheOnlyContactAndARestart() {
    Scenario scenario = new Scenario("suspicion", 1, 120);
    int contact = scenario.addLaptop(NatType.PUBLIC);
    addLaptops(scenario, 3, CREW);
    int phone = scenario.addPhone(NatType.SYMMETRIC, CREW);
    scenario.addPartition(80, 90, List.of(contact));
    scenario.addOffline(100, phone, Event.OfflineMode.KILL);
    scenario.addOnline(101, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      for (int seconds : List.of(92, 103)) {
        runUntil(simulation, seconds);

        assertThat(simulation.getDevice(phone).getMembership().getNatType())
            .isEqualTo(NatType.SYMMETRIC);
      }
    }
  }
}
