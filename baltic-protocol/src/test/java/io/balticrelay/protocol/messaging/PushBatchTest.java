package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.PushBatcher;
import io.balticrelay.protocol.identity.DeviceClass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PushBatchTest {
  private static final int POST_COUNT = 40;
  private static final int POST_INTERVAL_MILLIS = 50;

  /** Exceeds a sync and the delay of the links. */
  private static final int MAX_PROMPT_MILLIS = 100;

  private final FakeFleet fleet = new FakeFleet(1);
  private FakeDevice author;
  private FakeDevice phone;

  @BeforeEach
  void linkPhone() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    author = laptops.get(0);
    phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(10_000);
  }

  @Test
  void leafGetsSeveralPushesAtOnceWithoutRepairs() {
    assertThat(countArrivalTimes())
        .isLessThan(2 * POST_COUNT * POST_INTERVAL_MILLIS / PushBatcher.INTERVAL_MILLIS);

    fleet.advanceTime(PushBatcher.INTERVAL_MILLIS + MAX_PROMPT_MILLIS);
    assertThat(phone.getLog().getPostIds()).hasSize(POST_COUNT);
    assertThat(phone.getCounter("repair_requests_sent")).isZero();
  }

  @Test
  void highPriorityChannelDoesNotWait() {
    phone.service.setPriority(FakeFleet.CHANNEL, FetchPriority.HIGH);
    fleet.advanceTime(2_000);

    assertThat(countArrivalTimes()).isGreaterThanOrEqualTo(POST_COUNT - 2);
  }

  @Test
  void forwarderSharesSyncsUnlessItsChannelHasPriority() {
    FakeDevice forwarder = phone;
    phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, forwarder);
    fleet.advanceTime(10_000);

    assertThat(countSyncs(forwarder)).isBetween(POST_COUNT / 5, POST_COUNT / 4);

    forwarder.service.setPriority(FakeFleet.CHANNEL, FetchPriority.HIGH);
    fleet.advanceTime(2_000);

    assertThat(countSyncs(forwarder)).isGreaterThanOrEqualTo(POST_COUNT - 2);
  }

  @Test
  void postsWhoseSyncsOverlapShareARange() {
    FakeDevice holder = fleet.devices.get(1);
    long previousCount = holder.getCounter("gossip_received");

    for (int index = 0; index < 20; index++) {
      author.postMessage();
      fleet.advanceTime(1);
    }
    fleet.advanceTime(MAX_PROMPT_MILLIS);

    assertThat(holder.getLog().getPostIds()).hasSize(20);
    assertThat(
            holder.getCounter("gossip_received")
                - previousCount
                - holder.getCounter("gossip_duplicates"))
        .isEqualTo(2);
  }

  @Test
  void firstPushAfterAPauseDoesNotWait() {
    for (int index = 0; index < 10; index++) {
      long postId = author.postMessage();
      fleet.advanceTime(MAX_PROMPT_MILLIS);
      assertThat(phone.getLog().getPostIds()).contains(postId);
      fleet.advanceTime(1_030);
    }
  }

  @Test
  void savingDoesNotWaitForPhonesThatHold() {
    FakeFleet crew = new FakeFleet(2);
    List<FakeDevice> devices = new ArrayList<>(crew.addMesh(1));
    while (devices.size() < 4) {
      FakeDevice member = crew.addFollower(DeviceClass.PHONE);
      crew.linkToAll(member, devices);
      devices.add(member);
    }
    crew.advanceTime(10_000);

    for (int index = 0; index < POST_COUNT; index++) {
      long postId = devices.get(1).postMessage();
      crew.advanceTime(MAX_PROMPT_MILLIS);
      assertThat(devices.get(1).getHolders(postId)).hasSize(3);
    }
  }

  @Test
  void deviceOnAnOverloadedCoreSyncsPushesTogether() {
    phone.loadDelayMillis = 1_500;

    assertThat(countSyncs(phone)).isEqualTo(1);
    fleet.advanceTime(1_000);
    assertThat(phone.store.syncCount).isEqualTo(2);
  }

  /** Posts every 10 ms, and returns the number of syncs that this causes on {@code device}. */
  private int countSyncs(FakeDevice device) {
    device.store.syncCount = 0;
    for (int index = 0; index < POST_COUNT; index++) {
      author.postMessage();
      fleet.advanceTime(10);
    }
    fleet.advanceTime(MAX_PROMPT_MILLIS);
    return device.store.syncCount;
  }

  /** Posts steadily, and returns the number of milliseconds in which the phone got a push. */
  private int countArrivalTimes() {
    int timeCount = 0;
    for (int millis = 0; millis < POST_COUNT * POST_INTERVAL_MILLIS; millis++) {
      if (millis % POST_INTERVAL_MILLIS == 0) {
        author.postMessage();
      }
      long previousCount = phone.getCounter("gossip_received");
      fleet.advanceTime(1);
      timeCount += phone.getCounter("gossip_received") > previousCount ? 1 : 0;
    }
    return timeCount;
  }
}
