package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member with a part of a channel does not prevent copies of the whole. */
class CompleteCopyTest {
  private static final ChannelId CHANNEL = ChannelId.fromName(CREW);

  /** Later than every timestamp of a run. */
  private static final long LATE_SINCE_MILLIS = 4_000_000_000_000L;

  private final Scenario scenario = new Scenario("complete copy", 1, 300);

  private List<Integer> addLaptops(int laptopCount, String channel) {
    return IntStream.range(0, laptopCount)
        .mapToObj(index -> scenario.addLaptop(NatType.PUBLIC, channel))
        .toList();
  }

  private int addLateLaptop(int onlineSeconds, String channel) {
    int laptop =
        scenario.addDevice(
            DeviceClass.LAPTOP, NatType.PUBLIC, Scenario.LAPTOP_LINK, false, channel);
    scenario.addOnline(onlineSeconds, laptop, Event.Disk.INTACT);
    return laptop;
  }

  private void unfollowChannel(int seconds, int device) {
    scenario.addEvent(
        new Event.Unfollow(Micros.fromSeconds(seconds), device, scenario.getChannel(CREW)));
  }

  /** Removes {@code holder} at 200 s, and returns a follower that starts after that. */
  private int replaceWithReader(int holder) {
    int reader = addOfflinePhone(scenario, CREW);
    scenario.addOffline(200, holder, Event.OfflineMode.KILL);
    scenario.addOnline(210, reader, Event.Disk.INTACT);
    return reader;
  }

  /** With 8 posts, the other archives are longer than the one that has the only copy of a post. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void archivesOfAnotherVersionAreNoCopies(int otherPostCount) {
    List<Integer> others = addLaptops(4, CREW);
    List<Integer> crew = addLaptops(4, CREW);
    int holder = crew.get(0);
    crew.forEach(member -> scenario.addOffline(1, member, Event.OfflineMode.KILL));
    for (int index = 0; index < otherPostCount; index++) {
      scenario.addPost(10, others.get(0), CREW, 100);
    }
    others.forEach(member -> unfollowChannel(20, member));
    others.forEach(member -> scenario.addOffline(25, member, Event.OfflineMode.KILL));
    crew.forEach(member -> scenario.addOnline(30, member, Event.Disk.INTACT));
    scenario.addPost(50, crew.get(1), CREW, 100);
    unfollowChannel(70, holder);
    crew.forEach(
        member -> scenario.addOffline(member == holder ? 75 : 65, member, Event.OfflineMode.KILL));
    scenario.addOnline(80, holder, Event.Disk.INTACT);
    others.forEach(member -> scenario.addOnline(80, member, Event.Disk.INTACT));
    int reader = replaceWithReader(holder);
    scenario.addHistory(CREW, List.of(others.get(0)), 2);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 270);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(3 + otherPostCount);
    }
  }

  @Test
  void longestVersionIsCopiedAgainAfterItsOtherHoldersHaveLeft() {
    addLaptops(3, CREW).forEach(member -> unfollowChannel(1, member));
    List<Integer> crew = addLaptops(4, CREW);
    scenario.addPost(20, crew.get(1), CREW, 100);
    unfollowChannel(30, crew.get(0));
    crew.subList(1, 4).forEach(member -> scenario.addOffline(40, member, Event.OfflineMode.KILL));
    int reader = replaceWithReader(crew.get(0));
    scenario.addHistory(CREW, List.of(crew.get(1)), 1);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 270);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partialFollowerRecruitsForArchive(boolean isPaused) {
    List<Integer> crew = addLaptops(2, CREW);
    unfollowChannel(1, crew.get(0));
    crew.forEach(member -> scenario.addOffline(3, member, Event.OfflineMode.KILL));
    int follower = addLateLaptop(10, CREW);
    addLateLaptop(10, "other");
    scenario.addOnline(40, crew.get(0), Event.Disk.INTACT);
    int reader = replaceWithReader(crew.get(0));
    scenario.addOffline(200, follower, Event.OfflineMode.KILL);
    scenario.addHistory(CREW, List.of(crew.get(1)), 5);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 15);
      if (isPaused) {
        simulation.getDevice(follower).getMessaging().setPriority(CHANNEL, FetchPriority.PAUSED);
      } else {
        simulation.getDevice(follower).getMessaging().setSince(CHANNEL, LATE_SINCE_MILLIS);
      }

      runUntil(simulation, 270);

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(5);
    }
  }
}
