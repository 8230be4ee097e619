package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Downtime counts toward a retention period only as far as boot clocks show it. */
class MeasuredDowntimeTest extends RetentionFleet {
  private final List<FakeDevice> neighbors = laptops.subList(1, 4);
  private List<Long> postIds;

  @BeforeEach
  void postUnderPolicy() {
    setRetention(1, 7);
    postIds = postMessages(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoStepOfAllClocksDuringRestart(boolean isReboot) {
    fleet.wallClockOffsetMillis += 400 * DAY_MILLIS;
    for (FakeDevice laptop : laptops) {
      laptop.bootId += isReboot ? 1 : 0;
      restartDevice(laptop);
    }
    laptops.forEach(laptop -> fleet.linkToAll(laptop, laptops));
    skipDays(6);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(postIds));

    skipDays(2);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsDowntimeOrSuspensionWithoutNeighbors(boolean isRestarted) {
    author.disconnect();
    for (int dayCount = 2; dayCount <= 8; dayCount += 2) {
      assertThat(author.getLog().getPostIds()).isEqualTo(postIds);
      fleet.addDowntime(2 * DAY_MILLIS);
      if (isRestarted) {
        restartDevice(author);
      }
      fleet.advanceTime(40_000);
    }
    assertThat(author.getLog().getPostIds()).isEmpty();
  }

  @Test
  void countsNoSuspensionForMessageThatFollowsIt() {
    fleet.addDowntime(10 * DAY_MILLIS);

    List<Long> recentIds = postMessages(2);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(recentIds));
  }

  @Test
  void countsNoMoreThanTheWallClockShows() {
    author.bootClockOffsetMillis += 400 * DAY_MILLIS;

    restartAuthor(neighbors);

    assertThat(author.getLog().getPostIds()).isEqualTo(postIds);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 3", "2, 0"})
  void countsRebootByTheSecondHighestAdvanceOfNeighbors(int advancedCount, int expectedCount) {
    author.disconnect();
    fleet.wallClockOffsetMillis += 10 * DAY_MILLIS;
    neighbors.subList(0, advancedCount).forEach(n -> n.bootClockOffsetMillis += 10 * DAY_MILLIS);
    author.bootId++;

    restartAuthor(neighbors);

    assertThat(author.getLog().getMessageCount()).isEqualTo(expectedCount);
  }

  @Test
  void countsNoRebootByNeighborsThatHaveRebooted() {
    author.disconnect();
    fleet.addDowntime(10 * DAY_MILLIS);
    laptops.forEach(laptop -> laptop.bootId++);

    restartAuthor(neighbors);

    assertThat(author.getLog().getPostIds()).isEqualTo(postIds);
  }

  /** The earlier neighbors measure a downtime that the device has dismissed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoEarlierRebootForLaterMessages(boolean isClockRestored) {
    Map<String, byte[]> backupState = Map.copyOf(author.store.states);
    author.disconnect();
    fleet.addDowntime(10 * DAY_MILLIS);
    author.bootId++;
    restartAuthor(
        List.of(fleet.addFollower(DeviceClass.LAPTOP), fleet.addFollower(DeviceClass.LAPTOP)));
    fleet.linkToAll(author, neighbors);
    List<Long> recentIds = postMessages(2);

    if (isClockRestored) {
      author.store.states.putAll(backupState);
    }
    author.bootId++;
    restartAuthor(neighbors);

    assertThat(author.getLog().getPostIds()).containsAll(recentIds);
  }

  private void restartAuthor(List<FakeDevice> peers) {
    restartDevice(author);
    fleet.linkToAll(author, peers);
    fleet.advanceTime(40_000);
  }

  private static void restartDevice(FakeDevice device) {
    device.restartProcess();
    device.service.followChannel(CHANNEL);
  }
}
