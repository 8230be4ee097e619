package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The number of syncs in a catch-up depends on its duration, and not on its ranges. */
class BacklogSyncTest {
  private static final int FEED_COUNT = 250;

  @Test
  void lastRangesOfABacklogShareTheirSyncs() {
    FakeFleet fleet = new FakeFleet(1);
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    for (int index = 0; index < FEED_COUNT; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(1, 8 * 1024));
    }
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 500);
    phone.store.syncCount = 0;

    fleet.advanceTime(3_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.getLog().getMessageCount()).isEqualTo(FEED_COUNT);
    assertThat(phone.store.syncCount).isLessThanOrEqualTo(15);
  }
}
