package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code since} that is later than the end of a feed that the log already has. */
class RaisedSinceTest extends RetentionFleet {
  private final FakeDevice phone = addLinkedPhone();
  private final List<Long> expectedIds = new ArrayList<>();
  private List<Long> oldIds;
  private long sinceMillis;

  @BeforeEach
  void createBacklog() {
    phone.service.setSince(CHANNEL, 0); // A node sets the option with each follow.
    expectedIds.addAll(postMessages(1));
    phone.disconnect();
    oldIds = postMessages(5);
    skipDays(2);
    sinceMillis = getWallTimeMillis() - DAY_MILLIS;
    expectedIds.addAll(postMessages(2));
  }

  @Test
  void skipsOlderBacklogUntilSinceIsLowered() {
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(10_000);

    expectedIds.addAll(oldIds);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsHeldMessageThatPrecedesSince(boolean isFloorAddedFirst) {
    FeedPosition held = phone.getLog().getHeads().get(0);
    phone.service.setSince(CHANNEL, sinceMillis);
    if (isFloorAddedFirst) {
      fleet.linkToAll(phone, laptops);
      fleet.advanceTime(10_000);
      phone.disconnect();
    }

    phone.getLog().loseMessage(held);
    phone.store.damageListener.accept(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().contains(held)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsOlderBacklogAgainAfterFetchOfHiddenHistory(boolean isRepair) {
    FeedPosition held = phone.getLog().getHeads().get(0);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    if (isRepair) {
      phone.getLog().loseMessage(held);
      phone.store.damageListener.accept(CHANNEL);
    } else {
      laptops.get(3).disconnect();
      author.postMessage();
    }
    fleet.advanceTime(40_000);
    assertThat(phone.getLog().getOpenFloors()).isEmpty();
    phone.getLog().getDamagedSpans().clear();
    phone.getLog().damagedFeedLengths.clear();
    phone.disconnect();
    fleet.linkToAll(laptops.get(3), laptops);
    List<Long> excludedIds = postMessages(5);
    skipDays(2);
    List<Long> recentIds = postMessages(1);

    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds())
        .containsAll(recentIds)
        .doesNotContainAnyElementsOf(excludedIds);
  }

  @Test
  void keepsNewFollowerBehindUntilHolderSuppliesSkippedBacklog() {
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    phone.disconnect();
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(follower, phone);
    for (int elapsedMillis = 0; elapsedMillis < 60_000; elapsedMillis += 100) {
      fleet.advanceTime(100);
      assertThat(follower.getStatus().isCaughtUp()).isFalse();
    }

    fleet.linkDevices(follower, author);
    fleet.advanceTime(10_000);
    assertThat(follower.getLog().getPostIds()).isEqualTo(author.getLog().getPostIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsBacklogAboveHeldMessagesOnlyIfSinceWasRaised(boolean wasRaised) {
    if (wasRaised) {
      phone.service.setSince(CHANNEL, sinceMillis);
      fleet.advanceTime(1_000);
    }
    phone.restartProcess();

    phone.service.followChannel(CHANNEL);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    expectedIds.addAll(1, wasRaised ? List.of() : oldIds);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsNoBacklogBySinceOfSecondFollow(boolean isRestarted) {
    phone.service.setSince(CHANNEL, 1);
    phone.service.unfollowChannel(CHANNEL);
    if (isRestarted) {
      fleet.advanceTime(1_000);
      phone.restartProcess();
    }

    phone.service.followChannel(CHANNEL);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    expectedIds.addAll(1, oldIds);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @Test
  void skipsOlderBacklogWhoseDownloadHasBegun() {
    laptops.forEach(laptop -> laptop.getLog().isReadFailing = true);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(3_000);
    assertThat(phone.getStatus().missingCount()).isEqualTo(7);

    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.advanceTime(1_000);
    laptops.forEach(laptop -> laptop.getLog().isReadFailing = false);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @Test
  void fetchesFromPeerWithLaterSinceWhoseFloorItHolds() {
    FakeDevice peer = fleet.addFollower(DeviceClass.PHONE);
    peer.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(peer, laptops);
    fleet.advanceTime(10_000);
    peer.disconnect();
    FakeFleet.storeRanges(List.of(phone), author.getLog().getRanges().subList(1, 6));

    phone.service.setSince(CHANNEL, sinceMillis - 1);
    fleet.linkDevices(phone, peer);
    fleet.advanceTime(10_000);

    expectedIds.addAll(1, oldIds);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }
}
