package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PostCoalescingTest {
  private static final int CHANNEL_COUNT = 24;
  private static final int ROUND_COUNT = 20;
  private static final int ROUND_MILLIS = 48;
  private static final int ROUND_TRIP_MILLIS = 100;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<ChannelId> channels = new ArrayList<>();
  private FakeDevice author;

  @BeforeEach
  void linkHolders() {
    while (channels.size() < CHANNEL_COUNT) {
      channels.add(ChannelId.fromName("c" + channels.size()));
    }
    for (int index = 0; index < 4; index++) {
      FakeDevice device = fleet.addDevice(DeviceClass.LAPTOP);
      channels.forEach(device.service::followChannel);
      fleet
          .devices
          .subList(0, index)
          .forEach(other -> fleet.linkDevices(device, other, ROUND_TRIP_MILLIS));
    }
    fleet.devices.forEach(
        device -> device.links.forEach(link -> link.delayMillis = ROUND_TRIP_MILLIS / 2));
    author = fleet.devices.get(0);
    fleet.advanceTime(10_000);
  }

  @Test
  void postsCoalesceWhileManyChannelsAwaitHolders() {
    postToChannels(channels);

    assertThat(channels.stream().mapToInt(id -> author.store.openLog(id).getRanges().size()).sum())
        .isLessThan(CHANNEL_COUNT * ROUND_COUNT / 2);
  }

  @Test
  void postsDoNotWaitWhileFewChannelsAwaitHolders() {
    postToChannels(channels.subList(0, 3));

    assertThat(author.store.openLog(channels.get(0)).getRanges()).hasSize(ROUND_COUNT);
  }

  @Test
  void remainderOfAFullBatchDoesNotWaitForTheLoadDelay() {
    int postCount = 1_000; // Three full batches and a remainder.
    author.loadDelayMillis = 1_500;

    for (int index = 0; index < postCount; index++) {
      author.service.postMessage(channels.get(0), fleet.createPost(100), failure -> {});
    }
    fleet.advanceTime(500);

    assertThat(author.store.openLog(channels.get(0)).getMessageCount()).isEqualTo(postCount);
  }

  @Test
  void savedPostsLeaveTheStoredDependencies() {
    postToChannels(channels.subList(0, 3));

    assertThat(author.store.readState("unresolved-dependencies")).isNullOrEmpty();
  }

  private void postToChannels(List<ChannelId> targets) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (ChannelId channel : targets) {
        author.service.postMessage(channel, fleet.createPost(100), failure -> {});
        fleet.advanceTime(ROUND_MILLIS / targets.size());
      }
    }
    fleet.advanceTime(3_000);
    assertThat(author.getCounter("posts_saved")).isEqualTo((long) ROUND_COUNT * targets.size());
  }
}
