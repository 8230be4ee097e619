package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones return together at one site, and link to one another before they reach the fleet. */
class SiteReturnTest {
  private static final int MESSAGE_COUNT = 10;
  private static final int STEP_MILLIS = 300;

  private final Scenario scenario = new Scenario("site return", 1, 100);
  private final List<Integer> phones;

  SiteReturnTest() {
    int contact = scenario.addLaptop(NatType.PUBLIC, CREW);
    phones = addPhones(scenario);
    scenario.addHistory(CREW, List.of(contact), MESSAGE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "290, 45"})
  void isNotCaughtUpBeforeALateEntry(int stallMillis, int entrySeconds) {
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      dropDistantFrames(simulation, entrySeconds, (phone, frame) -> true);

      assertClaimsAreTrue(simulation, stallMillis, entrySeconds);
    }
  }

  /** The membership settles through one phone's link, on which no comparison has begun. */
  @ParameterizedTest
  @CsvSource({"0, 9", "290, 45"})
  void isNotCaughtUpBeforeTheOnlyDistantLinkIsCompared(int stallMillis, int entrySeconds) {
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      dropDistantFrames(
          simulation,
          entrySeconds,
          (phone, frame) -> !phone.equals(phones.get(0)) || isDataPlaneFrame(frame));

      assertClaimsAreTrue(simulation, stallMillis, entrySeconds);
    }
  }

  @Test
  void isNotCaughtUpBeforeAComparisonThatFollowsTheEntryTimeout() {
    isNotCaughtUpBeforeTheOnlyDistantLinkIsCompared(0, 45);
  }

  @Test
  @ExpectedFailure(
      bug = "a shortage of CPU time extends the LAN entry to 5 minutes",
      failurePattern = "d[0-9]+. Expecting value to be true")
  void isCaughtUpAtASiteWithoutAnUplinkDespiteStalls() {
    scenario.addPartition(0, 100, phones);
    try (Simulation simulation = createSimulation(scenario)) {
      for (int millis = 2_000; millis < 60_000; millis += STEP_MILLIS) {
        simulation.runUntil(1_000L * millis);
        phones.forEach(phone -> simulation.getDevice(phone).stallProcess(290_000));
      }

      for (int phone : phones) {
        assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("d%d", phone).isTrue();
      }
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

  @Test
  void isCaughtUpWithoutDelayIfNoContactIsDistant() {
    Scenario lanScenario = new Scenario("only a LAN", 1, 100);
    List<Integer> lanPhones = addPhones(lanScenario);
    try (Simulation simulation = createSimulation(lanScenario)) {
      runUntil(simulation, 8);

      assertThat(lanPhones).allMatch(phone -> getCrewStatus(simulation, phone).isCaughtUp());
    }
  }

  private static List<Integer> addPhones(Scenario scenario) {
    List<Integer> phones = new ArrayList<>();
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
    return phones;
  }

  /** Stalls each phone for {@code stallMillis} in every step until {@code entrySeconds}. */
  private void assertClaimsAreTrue(Simulation simulation, int stallMillis, int entrySeconds) {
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

  private void dropDistantFrames(
      Simulation simulation, int untilSeconds, BiPredicate<Integer, Frame> isDroppedForPhone) {
    simulation.setInterceptor(
        (sender, receiver, frame) ->
            phones.contains(sender) != phones.contains(receiver)
                    && simulation.getTimeMicros() < Micros.fromSeconds(untilSeconds)
                    && isDroppedForPhone.test(phones.contains(sender) ? sender : receiver, frame)
                ? FrameInterceptor.DROP
                : 0);
  }

  private static boolean isDataPlaneFrame(Frame frame) {
    return frame.getClass().getPackageName().matches(".*\\.(channel|reconciliation|broadcast)");
  }
}
