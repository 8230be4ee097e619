package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts the work of a return for each feed, source and request. */
class FeedCostTest {
  private static FakeDevice runReturn(
      int sourceCount, int feedCount, int messagesPerFeed, int bulkBytesPerMilli) {
    FakeFleet fleet = new FakeFleet(1);
    List<FakeDevice> laptops = fleet.addMesh(sourceCount);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    for (int index = 0; index < feedCount; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(messagesPerFeed, 1024));
    }
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = bulkBytesPerMilli);
    fleet.advanceTime(40_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    return phone;
  }

  @Test
  void furtherSourcesAddNoLookupsForEachFeed() {
    int feedCount = 400;
    int baseCount = runReturn(2, feedCount, 1, 10_000).getLog().lookupCount;

    assertThat(runReturn(8, feedCount, 1, 10_000).getLog().lookupCount)
        .isLessThan(baseCount + feedCount);
  }

  @Test
  void slowSourcesGetLargeRequests() {
    FakeDevice phone = runReturn(3, 800, 10, 100);

    assertThat(phone.getCounter("fetched_messages") / phone.getCounter("catch_up_requests_sent"))
        .isGreaterThan(35);
  }
}
