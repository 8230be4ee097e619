package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links without a contact or a relay, and behind NATs that keep their mappings for minutes. */
class ContactOutageTest {
  /** The handshakes of all members would fill the slow uplink, so that the contact stays silent. */
  @Test
  void redialsDoNotKeepASlowContactOverloaded() {
    Scenario scenario = new Scenario("slow contact", 1, 130);
    scenario.addLaptop(NatType.PUBLIC);
    int slow = scenario.addLaptop(NatType.PUBLIC);
    addLaptops(scenario, 150);
    scenario.addPause(0, 30, slow);
    scenario.addEvent(new Event.LinkChange(0, slow, new AccessLink(100, 0.08, 10, 0)));

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 100);
      long startBytes = simulation.getDevice(slow).getHost().getReceivedBytes();
      runUntil(simulation, 130);

      assertThat((simulation.getDevice(slow).getHost().getReceivedBytes() - startBytes) / 30)
          .as("the bytes a second that reach the contact")
          .isLessThan(30_000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void repairsFromThePassiveViewWhenAllContactsAndAThirdOfTheMembersVanish(long seed) {
    Random random = new Random(seed);
    Scenario scenario = new Scenario("no-contacts", seed, 60);
    for (int index = 0; index < 3; index++) {
      scenario.addOffline(10, scenario.addLaptop(NatType.PUBLIC), Event.OfflineMode.SILENT);
    }
    List<Integer> survivors = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      NatType natType = index % 5 == 0 ? NatType.SYMMETRIC : NatType.CONE;
      String[] channels = {"a" + random.nextInt(3), "b" + random.nextInt(3)};
      int device =
          random.nextBoolean()
              ? scenario.addLaptop(natType, channels)
              : scenario.addPhone(natType, channels);
      if (random.nextInt(10) < 3) {
        scenario.addOffline(10 + random.nextDouble(5), device, Event.OfflineMode.SILENT);
      } else if (natType == NatType.CONE) {
        survivors.add(device);
      }
    }

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 60);

      assertThat(survivors)
          .allSatisfy(
              device ->
                  assertThat(getLinkedDevices(simulation, device)).hasSizeGreaterThanOrEqualTo(4));
      assertThat(Problems.describeViolations(simulation.finishRun())).isEmpty();
    }
  }

  /**
   * The two followers reach neither each other nor a common contact, but some laptops reach all.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void relaysThroughANeighborWhereOneSideOfAPartialPartitionHasNoContact(long seed) {
    Scenario scenario = new Scenario("regional-partition", seed, 70);
    List<Integer> cutOff = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    addLaptops(scenario, 8);
    others.add(scenario.addLaptop(NatType.PUBLIC));
    int first = scenario.addPhone(NatType.CONE, CREW);
    int second = scenario.addPhone(NatType.CONE, CREW);
    cutOff.add(first);
    others.add(second);
    scenario.addEvent(new Event.Partition(0, List.of(cutOff, others), true));
    scenario.addPost(30, second, CREW, 100);

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 35);

      assertThat(getLinkedDevices(simulation, first)).contains(second);
      assertThat(Problems.describeViolations(simulation.finishRun())).isEmpty();
    }
  }

  /** Each crew has a member in each region. Eight laptops reach both, and one has the contacts. */
  @ParameterizedTest
  @CsvSource({"1, CONE", "2, CONE", "3, CONE", "4, SYMMETRIC", "5, SYMMETRIC", "6, SYMMETRIC"})
  void linksCrewsAcrossRegionsThatOnlyAFewLaptopsConnect(long seed, NatType natType) {
    Scenario scenario = new Scenario("regions", seed, 80);
    List<Integer> cutOff = new ArrayList<>(addLaptops(scenario, 12));
    List<Integer> others = new ArrayList<>(addLaptops(scenario, 12));
    addLaptops(scenario, 8);
    others.add(scenario.addLaptop(NatType.PUBLIC));
    others.add(scenario.addLaptop(NatType.PUBLIC));
    for (int index = 0; index < 6; index++) {
      cutOff.add(scenario.addPhone(natType, "crew" + index));
      others.add(scenario.addPhone(natType, "crew" + index));
    }
    scenario.addEvent(new Event.Partition(0, List.of(cutOff, others), true));

    try (Simulation simulation = createSimulation(scenario)) {
      assertThat(Problems.describeViolations(simulation.finishRun())).isEmpty();
    }
  }

  /** Each return needs direct paths. A full NAT would drop the dials of the next. */
  @ParameterizedTest
  @ValueSource(ints = {120, 300})
  void returnsAgainAndAgainBehindANatThatKeepsMappingsForMinutes(int mappingSeconds) {
    Scenario scenario = new Scenario("slow-nat", 1, 320);
    scenario.addLaptop(NatType.PUBLIC);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> laptops = addLaptops(scenario, 20, CREW);
    int phone =
        scenario.addDevice(
            DeviceClass.PHONE,
            NatType.SYMMETRIC,
            Scenario.PHONE_LINK,
            false,
            new LocalNetwork(1024, mappingSeconds, false, null),
            CREW);
    for (int seconds = 0; seconds < 300; seconds += 40) {
      scenario.addOnline(seconds, phone, Event.Disk.INTACT);
      scenario.addOffline(seconds + 30, phone, Event.OfflineMode.GRACEFUL);
    }
    scenario.addHistory(CREW, laptops, 500);

    try (Simulation simulation = createSimulation(scenario)) {
      for (int seconds = 0; seconds < 300; seconds += 40) {
        runUntil(simulation, seconds + 2);
        assertThat(getLinkedDevices(simulation, phone)).as("at %d s", seconds).isNotEmpty();
      }
      assertThat(getCounter(simulation, phone, "links_upgraded")).isPositive();
    }
  }
}
