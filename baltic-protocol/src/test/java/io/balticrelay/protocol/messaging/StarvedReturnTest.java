package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slow return must not spend its CPU time on work that does not advance it. */
class StarvedReturnTest {
  private static final int FEED_COUNT = 1_200;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(3);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  private void startReturn(int messagesPerFeed, int bulkBytesPerMilli) {
    for (int index = 0; index < FEED_COUNT; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(messagesPerFeed, 1024));
    }
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = bulkBytesPerMilli);
  }

  @Test
  void secondOfASlowReturnDoesNotLookUpEveryFeed() {
    startReturn(5, 10);
    fleet.advanceTime(10_000);
    phone.getLog().lookupCount = 0;

    fleet.advanceTime(40_000);

    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    assertThat(phone.getLog().lookupCount / 40).isLessThan(FEED_COUNT / 2);
  }

  @Test
  void requestsStayLargeWhileTheProcessorLimitsTheRate() {
    phone.timerLatenessMillis = 30;
    startReturn(10, 100);

    fleet.advanceTime(30_000);

    assertThat(phone.getCounter("fetched_messages") / phone.getCounter("catch_up_requests_sent"))
        .isGreaterThan(50);
  }

  @Test
  void lateResponsesExpireNoOfferWhileTheProcessorIsOverloaded() {
    phone.timerLatenessMillis = 30;
    startReturn(10, 100);
    fleet.advanceTime(3_000);

    laptops.forEach(laptop -> laptop.findLink(phone).stallBulkLane(30_000));
    fleet.advanceTime(35_000);

    assertThat(phone.getCounter("offers_expired")).isZero();
  }

  @Test
  void dailyPassIsPostponedOnlyDuringTheReturn() {
    startReturn(5, 500);
    fleet.advanceTime(10_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.store.passPostponementCount).isPositive();
    phone.store.passPostponementCount = 0;

    fleet.advanceTime(10_000);

    assertThat(phone.store.passPostponementCount).isZero();
  }
}
