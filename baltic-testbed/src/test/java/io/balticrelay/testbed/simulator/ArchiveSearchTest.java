package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower reaches the only holder of a channel, which has no reason to link to it. */
class ArchiveSearchTest {
  private static final ChannelId CHANNEL = ChannelId.fromName(CREW);

  /** Later than every timestamp of a run. */
  private static final long LATE_SINCE_MILLIS = 4_000_000_000_000L;

  private Scenario scenario;
  private int holder;
  private int reader;
  private List<Integer> laptops;

  /** The history's author never returns, and the holder is offline from 2 s. */
  private void createScenario(long seed, int messageCount, int laptopCount) {
    scenario = new Scenario("archive search", seed, 200);
    // Laptops, or devices that are online with the author, would be recruited as replicas.
    for (int index = 0; index < 20; index++) {
      NatType natType = index == 0 ? NatType.PUBLIC : NatType.CONE;
      int bystander =
          scenario.addDevice(DeviceClass.PHONE, natType, Scenario.PHONE_LINK, false, "other");
      scenario.addOnline(3, bystander, Event.Disk.INTACT);
    }
    int author = scenario.addPhone(NatType.CONE, CREW);
    holder =
        scenario.addDevice(
            DeviceClass.PHONE, NatType.CONE, new AccessLink(50, 0.5, 25, 0), true, CREW);
    reader = addOfflinePhone(scenario, CREW);
    laptops = IntStream.range(0, laptopCount).mapToObj(index -> addEmptyLaptop()).toList();
    scenario.addHistory(CREW, List.of(author), messageCount);
    scenario.addOffline(1, author, Event.OfflineMode.KILL);
    scenario.addOffline(2, holder, Event.OfflineMode.KILL);
  }

  private void unfollowChannel() {
    scenario.addEvent(new Event.Unfollow(Micros.fromSeconds(1), holder, scenario.getChannel(CREW)));
  }

  private int addEmptyLaptop() {
    int laptop =
        scenario.addDevice(DeviceClass.LAPTOP, NatType.CONE, Scenario.LAPTOP_LINK, false, CREW);
    scenario.addOnline(10, laptop, Event.Disk.INTACT);
    return laptop;
  }

  private static void setSince(Simulation simulation, int device, long sinceMillis) {
    simulation.getDevice(device).getMessaging().setSince(CHANNEL, sinceMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resumesInterruptedFetch(long seed) {
    createScenario(seed, 3_000, 0);
    unfollowChannel();
    scenario.addOnline(10, holder, Event.Disk.INTACT);
    scenario.addOnline(30, reader, Event.Disk.INTACT);
    scenario.addOffline(50, reader, Event.OfflineMode.GRACEFUL);
    scenario.addOnline(60, reader, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 59);
      assertThat(getCrewStatus(simulation, reader).messageCount()).isBetween(1L, 2_999L);

      runUntil(simulation, 120);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(3_000);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsArchiveAlthoughTheRootsFollowWithSince(long seed) {
    createScenario(seed, 5, 4);
    unfollowChannel();
    scenario.addOnline(15, reader, Event.Disk.INTACT);
    scenario.addOnline(60, holder, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 14);
      laptops.forEach(root -> setSince(simulation, root, LATE_SINCE_MILLIS));
      runUntil(simulation, 59);
      assertThat(getCrewStatus(simulation, reader).messageCount()).isZero();

      runUntil(simulation, 120);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void lastHolderOfUnfollowedChannelRecruitsLaptops(long seed) {
    scenario = new Scenario("last holder", seed, 200);
    holder = scenario.addLaptop(NatType.CONE, CREW);
    reader = addOfflinePhone(scenario, CREW);
    int author = scenario.addPhone(NatType.CONE, CREW);
    for (NatType natType : List.of(NatType.PUBLIC, NatType.CONE, NatType.CONE)) {
      int successor =
          scenario.addDevice(DeviceClass.LAPTOP, natType, Scenario.LAPTOP_LINK, false, "other");
      scenario.addOnline(10, successor, Event.Disk.INTACT);
    }
    scenario.addHistory(CREW, List.of(author), 5);
    scenario.addOffline(1, author, Event.OfflineMode.KILL);
    unfollowChannel();
    scenario.addOffline(70, holder, Event.OfflineMode.KILL);
    scenario.addOnline(80, reader, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 140);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsHolderAlthoughAllPeersStartLater(long seed) {
    createScenario(seed, 5, 12);
    scenario.addOnline(15, reader, Event.Disk.INTACT);
    scenario.addOnline(100, holder, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 14);
      laptops.forEach(peer -> setSince(simulation, peer, LATE_SINCE_MILLIS));
      runUntil(simulation, 20);
      setSince(simulation, reader, 1);
      runUntil(simulation, 99);
      assertThat(getCrewStatus(simulation, reader).messageCount()).isZero();

      runUntil(simulation, 160);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(5);
    }
  }
}
