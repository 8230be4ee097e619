package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How a source shares its uplink among the peers that request messages. */
class ServingTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private FakeDevice addSource(int feedCount) {
    FakeDevice source = fleet.addFollower(DeviceClass.LAPTOP);
    for (int index = 0; index < feedCount; index++) {
      FakeFleet.storeRanges(List.of(source), fleet.createFeed(200, 1_000));
    }
    return source;
  }

  /** The fast link needs 8 s for the 20 MB. */
  @ParameterizedTest
  @EnumSource(names = {"CONE", "SYMMETRIC"})
  void slowClientDoesNotDelayAnotherClientOfAnIdleUplink(NatType slowClientNatType) {
    FakeDevice source = addSource(100);
    FakeDevice slowClient = fleet.addFollower(DeviceClass.PHONE);
    slowClient.natType = slowClientNatType;
    fleet.linkDevices(slowClient, source);
    source.findLink(slowClient).bulkBytesPerMilli = 250;
    fleet.advanceTime(2_000);
    FakeDevice fastClient = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(fastClient, source);

    fleet.advanceTime(10_000);

    assertThat(fastClient.getLog().getMessageCount()).isEqualTo(20_000);
    assertThat(source.getCounter("requests_refused")).isZero();
  }
}
