package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a return uses its downlink and its sources. All times are virtual. */
class DownlinkUseTest {
  private static final int LAPTOP_COUNT = 24;

  /** The index of the first phone. */
  private static final int PHONE = LAPTOP_COUNT;

  /**
   * Returns laptops with a history of {@code messageCount}, and a returning phone on each network.
   */
  private static Scenario createScenario(
      long seed,
      int messageCount,
      double durationSeconds,
      AccessLink link,
      List<LocalNetwork> networks) {
    Scenario scenario = new Scenario("downlink", seed, durationSeconds);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    addLaptops(scenario, LAPTOP_COUNT - 1, CREW);
    for (LocalNetwork network : networks) {
      int phone = scenario.addDevice(DeviceClass.PHONE, NatType.CONE, link, false, network, CREW);
      scenario.addOnline(1, phone, Event.Disk.INTACT);
    }
    List<Integer> laptops = IntStream.range(0, LAPTOP_COUNT).boxed().toList();
    scenario.addHistory(CREW, laptops, messageCount / LAPTOP_COUNT);
    return scenario;
  }

  private static Scenario createScenario(
      long seed, int messageCount, double durationSeconds, AccessLink link) {
    return createScenario(seed, messageCount, durationSeconds, link, List.of(LocalNetwork.DEFAULT));
  }

  /** The path's round trip is 70 ms, and each link's measurement includes the downlink's queue. */
  @ParameterizedTest
  @CsvSource({"1, 50, 100", "2, 50, 2000", "3, 20, 100", "4, 20, 2000"})
  void keepsTheDownlinkFullAndItsQueueShort(long seed, int downMbit, int queueMillis) {
    AccessLink link = new AccessLink(downMbit, 10, 25, 0.1, queueMillis);
    Scenario scenario = createScenario(seed, downMbit * 1_100, 20, link);
    try (Simulation simulation = createSimulation(scenario)) {
      SimulatedDevice device = simulation.getDevice(PHONE);
      runUntil(simulation, 4);
      long startBytes = device.getHost().getReceivedBytes();
      for (double seconds = 5; seconds <= 10; seconds++) {
        runUntil(simulation, seconds);
        assertThat(device.getMembership().getLinks())
            .filteredOn(status -> status.roundTripMillis() < 140)
            .hasSizeGreaterThan(device.getMembership().getLinks().size() / 2);
      }

      assertThat((device.getHost().getReceivedBytes() - startBytes) / 6.0)
          .isGreaterThan(0.98 * link.getDownBytesPerSecond());
      finishCleanly(simulation);
    }
  }

  /** Four uplinks would need 3.3 s for the backlog, which is too small for more at the start. */
  @Test
  void addsSourcesWhileTheRateRises() {
    Scenario scenario = createScenario(1, 30_000, 10, new AccessLink(300, 30, 10, 0));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 4.3);

      assertThat(getCrewStatus(simulation, PHONE).isCaughtUp()).isTrue();
    }
  }

  /** A policer shows no queue, and further links would only add their costs. */
  @Test
  void addsNoSourcesOnSlowPolicedLink() {
    Scenario scenario = createScenario(1, 8_000, 60, new AccessLink(1.5, 0.5, 25, 0.1, 0));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 20);

      assertThat(getLinkedDevices(simulation, PHONE)).hasSizeLessThanOrEqualTo(6);
      finishCleanly(simulation);
    }
  }

  /** The phone's mappings last for a few punches, and its downlink is never full. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void releasesRelayedSourcesThatItCannotPunch(long seed) {
    Scenario scenario = new Scenario("relayed sources", seed, 30);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      AccessLink link = new AccessLink(100, 2, 10, 0);
      laptops.add(scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, link, true, CREW));
    }
    AccessLink link = new AccessLink(100, 10, 25, 0.1);
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.SYMMETRIC, link, false, CREW);
    scenario.addHistory(CREW, laptops, 5_000);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 25);

      assertThat(simulation.getDevice(phone).getMembership().getLinks())
          .filteredOn(status -> status.isRelayed())
          .hasSizeLessThanOrEqualTo(3);
    }
  }

  /** Each further link costs announcements in four channels, and each preview 72 messages. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void spendsLittleOfWeakDownlinkOnLinksAndPreviews(long seed) {
    Scenario scenario = new Scenario("weak link", seed, 50);
    String[] channels = {CREW, "second", "third", "fourth"};
    scenario.addLaptop(NatType.PUBLIC, channels);
    List<Integer> laptops = addLaptops(scenario, 20, channels);
    AccessLink link = new AccessLink(2.5, 0.5, 100, 2, 40);
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.CONE, link, false, channels);
    for (String channel : channels) {
      scenario.addHistory(channel, laptops, channel.equals(CREW) ? 350 : 50);
    }
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 20);
      assertThat(getLinkedDevices(simulation, phone)).hasSizeLessThanOrEqualTo(8);
      runUntil(simulation, 45);

      assertThat(getCounter(simulation, phone, "stored_messages")).isEqualTo(10_000);
      assertThat(getCounter(simulation, phone, "fetched_messages")).isLessThan(10_100);
    }
  }

  /** Most sources have so little uplink that one more seldom raises the rate by a tenth. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsTryingSourcesWhileTheDownlinkIsUnderused(long seed) {
    Scenario scenario = new Scenario("underused", seed, 30);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> laptops = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      AccessLink link = new AccessLink(100, 2, 10, 0);
      laptops.add(scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, link, true, CREW));
    }
    int phone = addOfflinePhone(scenario, CREW);
    scenario.addHistory(CREW, laptops, 1_500);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 12);

      assertThat(getLinkedDevices(simulation, phone)).hasSizeGreaterThanOrEqualTo(18);
    }
  }

  /** The downlink has no queue, because the processor limits the rate. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void attributesItsOwnStallsToNoSource(long seed) {
    Scenario scenario = createScenario(seed, 48_000, 40, new AccessLink(100, 10, 25, 0.1));
    SimulationOptions options = SimulationOptions.DEFAULT.withCpuLimit(new CpuLimit(1, 0.15));
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      runUntil(simulation, 5.7);
      long handshakeCount = getCounter(simulation, PHONE, "handshakes_completed");
      runUntil(simulation, 25);

      assertThat(getCrewStatus(simulation, PHONE).isCaughtUp()).isTrue();
      assertThat(getCounter(simulation, PHONE, "fetched_messages")).isLessThan(48_500);
      assertThat(getCounter(simulation, PHONE, "handshakes_completed")).isEqualTo(handshakeCount);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fetchesSharedBacklogAboutOnceOverOneHotspot(long seed) {
    AccessLink link = new AccessLink(20, 5, 25, 0.1);
    LocalNetwork hotspot = new LocalNetwork(1_024, false, "hotspot");
    Scenario scenario = createScenario(seed, 24_000, 30, link, Collections.nCopies(5, hotspot));
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      long servedBytes =
          IntStream.range(0, LAPTOP_COUNT)
              .mapToLong(laptop -> getCounter(simulation, laptop, "served_bytes"))
              .sum();
      assertThat((double) servedBytes).isLessThan(1.3 * 24_000 * Scenario.POST_BYTES);
    }
  }
}
