package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.retention.ClockFrame;
import io.balticrelay.protocol.signaling.LinkOpen;
import io.balticrelay.testbed.simulator.network.SimulatedTransport;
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

  /** The contact's signaling connection keeps sending heartbeats, which renew the lease. */
  @Test
  void linkEndsSoonIfTheContactNeverReceivesItsOpening() {
    Scenario scenario = new Scenario("lost-link-open", 1, 20);
    scenario.addLaptop(NatType.PUBLIC);
    int phone = addOfflinePhone(scenario);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      // A frame of the data plane, of which the clock is the first, opens the link too.
      simulation.setInterceptor(
          (sender, receiver, frame) ->
              frame instanceof LinkOpen || frame instanceof ClockFrame ? FrameInterceptor.DROP : 0);
      runUntil(simulation, 3);
      assertThat(getLinkedDevices(simulation, 0)).isEmpty();
      assertThat(getLinkedDevices(simulation, phone)).isEmpty();
      assertThat(getCounter(simulation, phone, "handshakes_completed")).isOne();
      SimulatedTransport transport = simulation.getDevice(phone).getTransport();
      List<Connection> connections = transport.getConnections(0);
      assertThat(connections).hasSize(1);

      runUntil(simulation, 16);

      assertThat(getLinkedDevices(simulation, phone)).isEmpty();
      assertThat(transport.getConnections(0)).doesNotContainAnyElementsOf(connections);
    }
  }

  @Test
  void newPhoneBehindASymmetricNatSendsNoOfferThatItDoesNotNeed() {
    Scenario scenario = new Scenario("symmetric-join", 1, 10);
    IntStream.range(0, 8).forEach(index -> scenario.addLaptop(NatType.PUBLIC, CREW));
    addLaptops(scenario, 20, CREW);
    int phone =
        scenario.addDevice(DeviceClass.PHONE, NatType.SYMMETRIC, Scenario.PHONE_LINK, false, CREW);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 10);

      // One link through each of the four contacts that it has raced, and one to each.
      assertThat(getLinkedDevices(simulation, phone)).hasSizeBetween(3, 8);
      assertThat(getCounter(simulation, phone, "offers_sent")).isLessThanOrEqualTo(8);
      assertThat(getCounter(simulation, phone, "handshakes_timed_out")).isZero();
      assertThat(getCounter(simulation, phone, "relay_fallbacks")).isZero();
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
