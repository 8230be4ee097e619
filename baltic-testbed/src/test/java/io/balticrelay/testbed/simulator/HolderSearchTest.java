package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members find the few holders of a channel among followers that exclude its history. */
class HolderSearchTest {
  private static final ChannelId CHANNEL = ChannelId.fromName(CREW);
  private static final int MESSAGE_COUNT = 20;
  private static final int FOLLOWER_COUNT = 30;

  /** Later than every timestamp of a run. */
  private static final long LATE_SINCE_MILLIS = 4_000_000_000_000L;

  private enum Exclusion {
    NONE,
    PAUSED,
    SINCE;

    void applyTo(Simulation simulation, int device) {
      Messaging messaging = simulation.getDevice(device).getMessaging();
      messaging.setPriority(CHANNEL, this == PAUSED ? FetchPriority.PAUSED : FetchPriority.NORMAL);
      messaging.setSince(CHANNEL, this == SINCE ? LATE_SINCE_MILLIS : 0);
    }
  }

  /** Adds a history of {@code author}, and laptops that start without it at 10 s. */
  private static List<Integer> addEmptyFollowers(Scenario scenario, int author) {
    List<Integer> followers = addLaptops(scenario, FOLLOWER_COUNT, CREW);
    scenario.addHistory(CREW, List.of(author), MESSAGE_COUNT);
    for (int follower : followers) {
      scenario.addOffline(1, follower, Event.OfflineMode.KILL);
      scenario.addOnline(10, follower, Event.Disk.EMPTY);
    }
    return followers;
  }

  /** Applies {@code exclusion} to each of {@code devices} before it has a link. */
  private static void applyAtStart(
      Simulation simulation, double startSeconds, List<Integer> devices, Exclusion exclusion) {
    for (double seconds = startSeconds; seconds < startSeconds + 2; seconds += 0.02) {
      runUntil(simulation, seconds);
      for (int device : devices) {
        if (simulation.getDevice(device).isRunning()) {
          exclusion.applyTo(simulation, device);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, PAUSED, NONE",
    "2, PAUSED, NONE",
    "3, SINCE, NONE",
    "4, SINCE, NONE",
    "5, PAUSED, PAUSED",
    "6, SINCE, SINCE",
    "17, SINCE, SINCE",
  })
  void readerIsCurrentOnlyWithTheMessagesOfTheOnlyHolder(
      long seed, Exclusion followerExclusion, Exclusion holderExclusion) {
    Scenario scenario = new Scenario("holder search", seed, 120);
    scenario.addLaptop(NatType.PUBLIC, "other");
    int holder = scenario.addPhone(NatType.CONE, CREW);
    int reader = addOfflinePhone(scenario, CREW);
    List<Integer> followers = addEmptyFollowers(scenario, holder);
    scenario.addOnline(40, reader, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 1);
      // Otherwise the holder recruits the contact as a replica.
      Exclusion.PAUSED.applyTo(simulation, holder);
      applyAtStart(simulation, 10, followers, followerExclusion);
      runUntil(simulation, 35);
      holderExclusion.applyTo(simulation, holder);
      runUntil(simulation, 42);

      for (double seconds = 42; !getCrewStatus(simulation, reader).isCaughtUp(); seconds += 0.1) {
        assertThat(seconds).isLessThan(70);
        runUntil(simulation, seconds);
      }

      assertThat(getCrewStatus(simulation, reader).messageCount()).isEqualTo(MESSAGE_COUNT);
      assertThat(simulation.getDevice(reader).getMembership().getLinks())
          .allSatisfy(link -> assertThat(link.channels()).isSubsetOf(CHANNEL));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void savesPostThroughReplicasIfAllFollowersExcludeTheFeed(long seed) {
    Scenario scenario = new Scenario("replica search", seed, 120);
    scenario.addLaptop(NatType.PUBLIC, "other");
    addLaptops(scenario, 3, "other");
    int author = scenario.addPhone(NatType.CONE, CREW);
    List<Integer> followers = addEmptyFollowers(scenario, author);
    scenario.addPost(25, author, CREW, 100);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 1);
      Exclusion.SINCE.applyTo(simulation, author);
      applyAtStart(simulation, 10, followers, Exclusion.SINCE);

      runUntil(simulation, 40);

      assertThat(getCounter(simulation, author, "posts_saved")).isEqualTo(1);
      assertThat(getCrewStatus(simulation, followers.get(0)).messageCount()).isLessThan(2);
    }
  }
}
