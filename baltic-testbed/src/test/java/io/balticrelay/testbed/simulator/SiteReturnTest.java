package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones return together at one site, and link to one another before they reach the fleet. */
class SiteReturnTest {
  private static final int MESSAGE_COUNT = 10;
  private static final int STEP_MILLIS = 300;

  private final Scenario scenario = new Scenario("site return", 1, 100);
  private final List<Integer> phones = new ArrayList<>();

  SiteReturnTest() {
    int contact = scenario.addLaptop(NatType.PUBLIC, CREW);
    for (int index = 0; index < 3; index++) {
      int phone =
          scenario.addDevice(
              DeviceClass.PHONE,
              NatType.CONE,
              Scenario.PHONE_LINK,
              false,
              new LocalNetwork(1024, false, "site"),
              CREW);
      scenario.addOnline(1, phone, Event.Disk.INTACT);
      phones.add(phone);
    }
    scenario.addHistory(CREW, List.of(contact), MESSAGE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "290, 45"})
  void isNotCaughtUpBeforeALateEntry(int stallMillis, int entrySeconds) {
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      dropDistantFrames(simulation, entrySeconds);

      for (int millis = 2_000; millis < 1_000 * (entrySeconds + 30); millis += STEP_MILLIS) {
        simulation.runUntil(1_000L * millis);
        for (int phone : phones) {
          if (getCrewStatus(simulation, phone).isCaughtUp()) {
            assertThat(getCrewStatus(simulation, phone).messageCount())
                .as("the messages of d%d, which is caught up at %d ms", phone, millis)
                .isEqualTo(MESSAGE_COUNT);
          }
          if (millis < 1_000 * entrySeconds) {
            simulation.getDevice(phone).stallProcess(1_000L * stallMillis);
          }
        }
      }

      assertThat(phones).allMatch(phone -> getCrewStatus(simulation, phone).isCaughtUp());
    }
  }

  @Test
  void isCaughtUpAtASiteWithoutAnUplink() {
    scenario.addPartition(0, 100, phones);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 15);

      for (int phone : phones) {
        assertThat(getLinkedDevices(simulation, phone)).isNotEmpty().isSubsetOf(phones);
        assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("d%d", phone).isTrue();
      }
    }
  }

  private void dropDistantFrames(Simulation simulation, int untilSeconds) {
    simulation.setInterceptor(
        (sender, receiver, frame) ->
            phones.contains(sender) != phones.contains(receiver)
                    && simulation.getTimeMicros() < Micros.fromSeconds(untilSeconds)
                ? FrameInterceptor.DROP
                : 0);
  }
}
