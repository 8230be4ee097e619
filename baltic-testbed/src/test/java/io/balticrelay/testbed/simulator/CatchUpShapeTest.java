package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static io.balticrelay.testbed.simulator.Simulations.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 2 on links and backlogs that the standard workloads lack. All times are virtual. */
class CatchUpShapeTest {
  /** Adds a history whose authors have Zipf shares of about {@code messageCount} messages. */
  private static void addZipfHistory(Scenario scenario, List<Integer> authors, int messageCount) {
    double weightSum =
        IntStream.rangeClosed(1, authors.size()).mapToDouble(rank -> 1.0 / rank).sum();
    for (int index = 0; index < authors.size(); index++) {
      scenario.addHistory(
          CREW, List.of(authors.get(index)), (int) (messageCount / weightSum / (index + 1)));
    }
  }

  /** The first two rows are 77% of what the downlink carries in 60 s. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "slow link, 2, 1, 25, 0.1, 11280, 103",
    "satellite link, 10, 2, 300, 0.5, 56400, 103",
    "25% loss, 50, 10, 25, 25, 30000, 105"
  })
  void catchesUpWithinSixtySecondsAndFetchesLittleTwice(
      String name,
      double downMbit,
      double upMbit,
      double delayMillis,
      double lossPercent,
      int messageCount,
      long maxFetchedPercent) {
    Scenario scenario = new Scenario(name, 1, 75);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 20, CREW);
    AccessLink link = new AccessLink(downMbit, upMbit, delayMillis, lossPercent);
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.CONE, link, false, CREW);
    addZipfHistory(scenario, laptops, messageCount);
    scenario.addPosts(0, 60, 4, laptops, CREW);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      assertThat(getCounter(simulation, phone, "fetched_messages"))
          .isLessThan(messageCount * maxFetchedPercent / 100);
    }
  }

  /**
   * The posts take 72% of the two public uplinks, so duplicates would overload them permanently.
   */
  @Test
  void largePostsReachEveryMemberBehindSymmetricNatInTime() {
    Scenario scenario = new Scenario("large posts", 1, 150);
    List<Integer> authors = new ArrayList<>();
    IntStream.range(0, 2).forEach(index -> authors.add(scenario.addLaptop(NatType.PUBLIC, CREW)));
    authors.addAll(addLaptops(scenario, 8, CREW));
    IntStream.range(0, 20)
        .forEach(index -> authors.add(scenario.addPhone(NatType.SYMMETRIC, CREW)));
    Random random = new Random(1);
    for (double seconds = 0; seconds < 120; seconds -= Math.log(random.nextDouble()) / 3) {
      scenario.addPost(
          seconds,
          authors.get((int) Math.pow(authors.size(), random.nextDouble()) - 1),
          CREW,
          60_000);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      assertThat(sumCounter(simulation, "gossip_duplicates"))
          .isLessThan(sumCounter(simulation, "gossip_received") / 4);
    }
  }

  /** The backlog fills three public uplinks for 5.4 s, and only one has its smaller channel. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void fetchesChannelWithFewestSourcesFirst(long seed) {
    Scenario scenario = new Scenario("scarce channel", seed, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW, "common");
    List<Integer> contacts =
        IntStream.range(0, 2)
            .mapToObj(index -> scenario.addLaptop(NatType.PUBLIC, "common"))
            .toList();
    // With three other holders the author recruits no replica, which would be a further source.
    List<Integer> formerHolders = addLaptops(scenario, 4, CREW);
    AccessLink link = new AccessLink(100, 10, 25, 0.1);
    String[] channels =
        seed % 2 == 0
            ? new String[] {CREW, "common", "empty"}
            : new String[] {"common", CREW, "empty"};
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.SYMMETRIC, link, false, channels);
    scenario.addHistory(CREW, formerHolders.subList(0, 1), 12_000);
    scenario.addHistory("common", contacts, 12_000);
    formerHolders.forEach(holder -> scenario.addOffline(0, holder, Event.OfflineMode.KILL));
    scenario.addEvent(
        new Event.Online(
            20 * Micros.SECOND, phone, Event.Disk.INTACT, true, scenario.getChannel("empty")));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 27);

      assertThat(getCounter(simulation, phone, "stored_messages")).isEqualTo(36_000);
      finishCleanly(simulation);
    }
  }

  /** Contacts dial one another only briefly, so one may propose another that it cannot broker. */
  @Test
  void everyReturnBehindSymmetricNatSoonHasThreeLinks() {
    Scenario scenario = new Scenario("stale proposals", 1, 130);
    IntStream.range(0, 3).forEach(index -> scenario.addLaptop(NatType.PUBLIC, CREW));
    addLaptops(scenario, 14, CREW);
    List<Integer> phones = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      phones.add(
          scenario.addDevice(
              DeviceClass.PHONE, NatType.SYMMETRIC, Scenario.PHONE_LINK, false, CREW));
      scenario.addOnline(index * 2.9, phones.get(index), Event.Disk.INTACT);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      for (int index = 0; index < phones.size(); index++) {
        runUntil(simulation, index * 2.9 + 2.5);
        assertThat(simulation.getDevice(phones.get(index)).getMembership().getLinks())
            .hasSizeGreaterThanOrEqualTo(3)
            .anyMatch(link -> !link.isRelayed());
      }
      finishCleanly(simulation);
    }
  }

  /** Three public uplinks alone would need 14 s for the backlog. */
  @Test
  void phoneBehindSymmetricNatFillsItsDownlinkFromManyPublicMembers() {
    Scenario scenario = new Scenario("symmetric", 1, 30);
    List<Integer> contacts =
        IntStream.range(0, 10).mapToObj(index -> scenario.addLaptop(NatType.PUBLIC, CREW)).toList();
    AccessLink link = new AccessLink(100, 10, 25, 0.1);
    int phone = scenario.addDevice(DeviceClass.PHONE, NatType.SYMMETRIC, link, false, CREW);
    addZipfHistory(scenario, contacts, 100_000);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 3);
      assertThat(getLinkedDevices(simulation, phone)).hasSizeGreaterThan(6);
      runUntil(simulation, 12.5);

      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isTrue();
      finishCleanly(simulation);
    }
  }
}
