package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStep;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.wire.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The comparison of another channel occupies the link to the only holder. */
class SlowComparisonTest {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void awaitsHolderBesideAnEmptyPeer(boolean areHeadsDelivered, boolean isEmptyPeerCurrent) {
    FakeDevice emptyPeer =
        isEmptyPeerCurrent ? fleet.addMesh(2).get(0) : fleet.addFollower(DeviceClass.PHONE);
    linkToHolder(areHeadsDelivered);
    fleet.linkDevices(phone, emptyPeer);

    for (int second = 1; second <= 90; second++) {
      sendStepAndAdvanceTime();
      assertThat(phone.getStatus().isCaughtUp()).as("after %d s", second).isFalse();
    }

    holder.findLink(phone).filter = frame -> frame;
    fleet.advanceTime(120_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(6);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void expiresEndlessComparisonWithoutVerifiedItems() {
    linkToHolder(false);
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.PHONE));

    for (int second = 1; second <= 185; second++) {
      sendStepAndAdvanceTime();
    }

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  private void linkToHolder(boolean areHeadsDelivered) {
    holder.service.followChannel(OTHER_CHANNEL);
    phone.service.followChannel(OTHER_CHANNEL);
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(6, 100));
    fleet.createFeed(1, 100).forEach(holder.store.openLog(OTHER_CHANNEL)::appendRange);
    fleet.linkDevices(phone, holder);
    holder.findLink(phone).filter = frame -> isWithheld(frame, areHeadsDelivered) ? null : frame;
  }

  private static boolean isWithheld(Frame frame, boolean areHeadsDelivered) {
    return frame instanceof ResponseFrame
        || (frame instanceof SetStepFrame.Heads heads
            && heads.step().endsTurn()
            && !(areHeadsDelivered && heads.channel().equals(CHANNEL)));
  }

  private void sendStepAndAdvanceTime() {
    FeedPosition head = new FeedPosition(new MemberId(fleet.random.nextLong()), 1, 1, 1);
    SetStep<FeedPosition> step = new SetStep<>(0, false, null, false, List.of(), List.of(head));
    holder.findLink(phone).sendFrame(new SetStepFrame.Heads(OTHER_CHANNEL, step));
    fleet.advanceTime(1_000);
  }
}
