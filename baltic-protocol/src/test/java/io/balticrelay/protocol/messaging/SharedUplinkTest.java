package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone that is catching up has a part of the backlog that a phone elsewhere needs. */
class SharedUplinkTest {
  private final FakeFleet fleet = new FakeFleet(1);

  @ParameterizedTest
  @CsvSource({"true, 375000, false", "true, 1000000, true", "false, 375000, true"})
  void servesOtherSitesUnlessItsLanSharesAWeakUplink(
      boolean hasLanNeighbor, long uplinkBytesPerSecond, boolean isServing) {
    FakeDevice laptop = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice source = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice neighbor = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice client = fleet.addFollower(DeviceClass.PHONE);
    for (int index = 0; index < 20; index++) {
      FakeFleet.storeRanges(List.of(laptop, source, neighbor), fleet.createFeed(100, 1_000));
    }
    FakeFleet.storeRanges(List.of(laptop, client), fleet.createFeed(5_000, 1_000));
    source.uplinkStatus = new UplinkStatus(uplinkBytesPerSecond, 0, 0);
    if (hasLanNeighbor) {
      fleet.linkDevices(source, neighbor);
      source.findLink(neighbor).isOnLan = true;
    }
    fleet.linkDevices(source, laptop);
    laptop.findLink(source).bulkBytesPerMilli = 100;
    fleet.advanceTime(1_000);

    fleet.linkToAll(client, List.of(laptop, source));
    client.findLink(source).bulkBytesPerMilli = 100;
    fleet.advanceTime(4_000);

    assertThat(client.getLog().getMessageCount()).isEqualTo(7_000);
    int servedBytes =
        source.findLink(client).getSentFrames(ResponseFrame.class).stream()
            .mapToInt(ResponseFrame::getPayloadBytes)
            .sum();
    assertThat(servedBytes > 300_000).as("%d served bytes", servedBytes).isEqualTo(isServing);
  }
}
