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
