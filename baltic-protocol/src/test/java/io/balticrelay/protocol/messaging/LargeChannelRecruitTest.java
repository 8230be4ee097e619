package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a channel with many followers a replica is the last resort, since it fetches the history. */
class LargeChannelRecruitTest {
  private final FakeFleet fleet = new FakeFleet(1);

  @ParameterizedTest
  @CsvSource({"false, 12000", "true, 57000"})
  void authorWithOneCarrierWaitsForMoreBeforeItRecruits(boolean isCpuLimited, int waitMillis) {
    FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
    author.isCpuLimited = isCpuLimited;
    FakeDevice carrier = fleet.addFollower(DeviceClass.PHONE);
    for (int feedIndex = 0; feedIndex < 100; feedIndex++) {
      FakeFleet.storeRanges(List.of(author, carrier), fleet.createFeed(1, 10));
    }
    fleet.linkDevices(author, carrier);
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.PHONE));

    long postId = author.postMessage();
    fleet.advanceTime(waitMillis);
    assertThat(fleet.sumCounter("replicas_accepted")).isZero();

    fleet.advanceTime(18_000);
    assertThat(author.getHolders(postId)).hasSize(3);
  }
}
