package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.wire.Lane;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Live posts during a catch-up whose responses do not arrive. */
class StalledBulkLaneTest {
  private final FakeFleet fleet = new FakeFleet(1);

  @ParameterizedTest
  @ValueSource(ints = {100, 60_000})
  void recoversWithOneParentAfterItsBulkLaneStalls(int payloadBytes) {
    List<FakeDevice> laptops = fleet.addMesh(4);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);

    phone.links.forEach(link -> link.roundTripMillis = 2_000);
    phone.links.forEach(
        link -> link.reverse.filter = frame -> frame.getLane() == Lane.BULK ? null : frame);
    FakeFleet.storeRanges(laptops, fleet.createFeed(500, 100));
    for (int index = 0; index < 15; index++) {
      laptops
          .get(0)
          .service
          .postMessage(FakeFleet.CHANNEL, fleet.createPost(payloadBytes), failure -> {});
      fleet.advanceTime(1_000);
    }
    assertThat(phone.getStatus().eagerPeers()).hasSize(1);
    phone.links.forEach(link -> link.roundTripMillis = 20);
    phone.links.forEach(link -> link.reverse.filter = frame -> frame);
    fleet.advanceTime(60_000);

    assertThat(phone.getStatus().eagerPeers()).hasSize(1);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(515);
  }
}
