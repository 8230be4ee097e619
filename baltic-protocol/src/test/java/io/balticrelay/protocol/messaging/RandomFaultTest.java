package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random posts, link changes, restarts and restores, after which all logs must converge. */
class RandomFaultTest {
  private static final int DEVICE_COUNT = 8;

  /** The heads of each device's own feed just before its log lost messages. */
  private final List<FeedPosition> headsBeforeLoss = new ArrayList<>();

  static LongStream listSeeds() {
    // In seed 349 an author loses messages that exist on no other device.
    // In seeds 24 and 45 a reader has evidence of a saved message that no device has.
    return LongStream.concat(
        LongStream.range(0, Long.getLong("baltic.seedCount", 20)), LongStream.of(24, 45, 349));
  }

  @ParameterizedTest
  @ValueSource(longs = {102, 125})
  void readerCatchesUpAfterAnUnsavedMessageIsLost(long seed) {
    convergesAndSavesEveryPendingPost(seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {146, 153, 381})
  @ExpectedFailure(
      bug = "a saved length or an offer of one branch makes the evidence of another final",
      failurePattern = "syncState=BEHIND")
  void readerCatchesUpAfterAnUnsavedBranchIsLost(long seed) {
    convergesAndSavesEveryPendingPost(seed);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesAndSavesEveryPendingPost(long seed) {
    FakeFleet fleet = new FakeFleet(seed);
    LostMessages lostMessages = new LostMessages(fleet);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      fleet.addFollower(index % 2 == 0 ? DeviceClass.LAPTOP : DeviceClass.PHONE);
    }
    for (int step = 0; step < 600; step++) {
      applyRandomEvent(fleet, lostMessages);
      fleet.advanceTime(fleet.random.nextInt(fleet.random.nextBoolean() ? 15 : 300));
    }
    Set<Long> survivingPostIds = new HashSet<>();
    for (FakeDevice device : fleet.devices) {
      survivingPostIds.addAll(device.getLog().getPostIds());
      device.store.getPendingPosts(FakeFleet.CHANNEL).forEach(p -> survivingPostIds.add(p.id()));
      device.store.isDiskFull = false;
      device.service.followChannel(FakeFleet.CHANNEL);
      fleet.linkToAll(device, fleet.devices);
    }
    fleet.advanceTime(20_000);

    Map<FakeDevice, List<FeedPosition>> waitingHeads = new HashMap<>();
    for (FakeDevice device : fleet.devices) {
      waitingHeads.put(device, device.getLog().getHeads(device.id));
      assertThat(device.getLog().getVectorHash())
          .isEqualTo(fleet.devices.get(0).getLog().getVectorHash());
      if (!device.getStatus().isCaughtUp() && !awaitsLostSavedMessage(device, lostMessages)) {
        assertThat(hasLostOwnMessages(device)).as("%s", device.getStatus()).isTrue();
        assertThat(device.getCounter("own_feed_losses")).isPositive();
      }
      assertThat(device.getStatus().missingCount()).isZero();
      if (!hasLostOwnMessages(device)) {
        assertThat(device.store.getPendingChannels()).isEmpty();
      }
    }
    assertThat(fleet.devices.stream().mapToInt(d -> d.getStatus().eagerPeers().size()).sum())
        .isEqualTo(2 * (DEVICE_COUNT - 1));
    Set<Long> postIds = new HashSet<>(fleet.devices.get(0).getLog().getPostIds());
    fleet.devices.forEach(
        device -> getPendingPosts(device).forEach(post -> postIds.add(post.id())));
    assertThat(postIds).containsAll(survivingPostIds);

    // An author waits 5 minutes for own messages that a peer has announced and that exist nowhere.
    fleet.advanceTime(300_000);
    for (FakeDevice device : fleet.devices) {
      if (awaitsLostSavedMessage(device, lostMessages)) {
        device.service.forgetBacklog(FakeFleet.CHANNEL);
        fleet.advanceTime(5_000);
      }
      if (!getPendingPosts(device).isEmpty() || !device.getStatus().isCaughtUp()) {
        assertThat(device.getStatus().isCaughtUp()).isFalse();
        assertThat(hasLostOwnMessages(device)).isTrue();
        assertThat(device.getCounter("own_feed_losses")).isPositive();
        assertThat(device.getLog().getHeads(device.id)).isEqualTo(waitingHeads.get(device));
        restartWithoutState(fleet, device);
      }
    }
    fleet.advanceTime(20_000);

    for (FakeDevice device : fleet.devices) {
      assertThat(device.getLog().getPostIds()).containsAll(survivingPostIds);
      assertThat(device.getLog().getVectorHash())
          .isEqualTo(fleet.devices.get(0).getLog().getVectorHash());
      assertThat(device.store.getPendingChannels()).isEmpty();
      assertThat(device.getStatus().isCaughtUp()).isTrue();
      assertThat(device.getStatus().missingCount()).isZero();
      assertThat(device.rejections).isEmpty();
    }
    assertThat(fleet.devices.stream().mapToInt(d -> d.getStatus().eagerPeers().size()).sum())
        .isEqualTo(2 * (DEVICE_COUNT - 1));
  }

  /** Promise 2: only the messages or an operator erase the evidence of a saved backlog. */
  private static boolean awaitsLostSavedMessage(FakeDevice device, LostMessages lostMessages) {
    return device.getStatus().syncState() == SyncState.BEHIND
        && lostMessages.knowsLostSavedMessage(device);
  }

  private boolean hasLostOwnMessages(FakeDevice device) {
    return headsBeforeLoss.stream()
        .anyMatch(head -> head.author().equals(device.id) && !device.getLog().contains(head));
  }

  private static List<Post> getPendingPosts(FakeDevice device) {
    return List.copyOf(device.store.getPendingPosts(FakeFleet.CHANNEL));
  }

  /** The documented recovery of an author whose damaged messages exist on no device. */
  private static void restartWithoutState(FakeFleet fleet, FakeDevice device) {
    device.store.states.clear();
    device.restartProcess();
    device.service.followChannel(FakeFleet.CHANNEL);
    fleet.linkToAll(device, fleet.devices);
  }

  private void applyRandomEvent(FakeFleet fleet, LostMessages lostMessages) {
    lostMessages.recordKnownHeads();
    FakeDevice device = fleet.devices.get(fleet.random.nextInt(DEVICE_COUNT));
    FakeDevice other = fleet.devices.get(fleet.random.nextInt(DEVICE_COUNT));
    int kind = fleet.random.nextInt(100);
    if (kind < 45) {
      device.service.followChannel(FakeFleet.CHANNEL);
      for (int count = kind == 0 ? 150 : 1 + kind % 3; count > 0; count--) {
        device.postMessage();
      }
    } else if (kind < 65) {
      fleet.linkDevices(device, other);
    } else if (kind < 80) {
      device.disconnect();
    } else if (kind < 84) {
      device.restartProcess();
    } else if (kind < 88) {
      headsBeforeLoss.addAll(device.getLog().getHeads(device.id));
      lostMessages.recordLog(device);
      lostMessages.getKnownHeads(device).clear();
      device.restartWithEmptyDisk();
    } else if (kind < 92) {
      device.store.isDiskFull = false;
      headsBeforeLoss.addAll(device.getLog().getHeads(device.id));
      lostMessages.recordLog(device);
      device.getLog().truncateRanges(fleet.random.nextInt(device.getLog().getRanges().size() + 1));

      device.store.damageListener.accept(FakeFleet.CHANNEL);
    } else if (kind < 96) {
      device.store.isDiskFull = kind == 92;
    } else {
      device.service.unfollowChannel(FakeFleet.CHANNEL);
    }
  }
}
