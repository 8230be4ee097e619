package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.wire.Lane;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A slow source would need 500 s for the backlog, and the fast one does not respond for 45 s. */
class LateSourceTest {
  private static final int SILENCE_MILLIS = 45_000;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(2);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
  private FakeLink fastLink;

  @BeforeEach
  void startCatchUp() {
    for (int index = 0; index < 5; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(2_000, 1_000));
    }
    fleet.linkToAll(phone, laptops);
    laptops.get(0).findLink(phone).bulkBytesPerMilli = 20;
    fastLink = laptops.get(1).findLink(phone);
  }

  @Test
  void fetchesFromASourceThatRespondsAfterItsRequestWasAbandoned() {
    fastLink.stallBulkLane(SILENCE_MILLIS);

    fleet.advanceTime(SILENCE_MILLIS + 45_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(10_000);
  }

  @Test
  void sendsNoFurtherRequestToASourceThatNeverResponds() {
    fastLink.filter = frame -> frame.getLane() == Lane.BULK ? null : frame;
    fleet.advanceTime(SILENCE_MILLIS);
    fastLink.reverse.sentFrames.clear();

    fleet.advanceTime(45_000);

    assertThat(fastLink.reverse.getSentFrames(RequestFrame.class)).isEmpty();
  }
}
