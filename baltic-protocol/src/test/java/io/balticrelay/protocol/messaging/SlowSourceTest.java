package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowSourceTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(5);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  /** The remaining 5 MB take 20 s from all sources, and 100 s from one. */
  @Test
  void usesTheSkippedSourcesAgainAfterTheFastOneHasSlowedDown() {
    for (int index = 0; index < 400; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(25, 1_000));
    }
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 50);
    FakeLink fastLink = laptops.get(0).findLink(phone);
    fastLink.bulkBytesPerMilli = 2_500;
    while (phone.getLog().getMessageCount() < 5_000) {
      fleet.advanceTime(10);
    }

    fastLink.bulkBytesPerMilli = 50;
    fleet.advanceTime(35_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(10_000);
  }
}
