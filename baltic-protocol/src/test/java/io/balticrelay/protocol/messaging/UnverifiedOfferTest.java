package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone is offered messages of a channel in which it has received none. */
class UnverifiedOfferTest {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice source = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  @Test
  void awaitsAbsentSourceThatHasDeliveredInAnotherChannel() {
    startFetchOfOtherChannel(20);
    assertNotCurrentFor(40);
    phone.disconnect();
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.LAPTOP));

    assertNotCurrentFor(90);

    fleet.linkDevices(phone, source);
    fleet.advanceTime(15_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(1);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void awaitsLinkedSourceUntilTimeoutAfterItsLastDeliveryInAnyChannel() {
    startFetchOfOtherChannel(120);

    assertNotCurrentFor(300);

    fleet.advanceTime(400_000);
    assertThat(phone.store.openLog(OTHER_CHANNEL).getMessageCount()).isEqualTo(120);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void awaitsComparisonOfPeerWhoseStatusImpliesAnOfferedHead() {
    List<FakeDevice> holders = List.of(source, fleet.addFollower(DeviceClass.LAPTOP));
    FakeFleet.storeRanges(holders, fleet.createFeed(6, 100));
    fleet.linkToAll(source, holders);
    fleet.advanceTime(5_000);
    fleet.linkDevices(phone, source);
    source.findLink(phone).filter = frame -> frame instanceof ResponseFrame ? null : frame;
    fleet.advanceTime(1_000);
    fleet.linkToAll(phone, holders);
    holders.get(1).findLink(phone).filter =
        frame -> frame instanceof ResponseFrame || frame instanceof SetStepFrame ? null : frame;

    assertNotCurrentFor(90);

    source.findLink(phone).filter = frame -> frame;
    fleet.advanceTime(40_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(6);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void reportsExpiredOfferOfAnUnreadableSource(boolean isSourceUnlinked, boolean isForgotten) {
    FakeFleet.storeRanges(List.of(source), fleet.createFeed(6, 100));
    source.getLog().isReadFailing = true;
    fleet.linkDevices(phone, source);
    fleet.advanceTime(1_000);
    assertThat(phone.getStatus().expiredOfferCount()).isZero();
    if (isSourceUnlinked) {
      phone.disconnect();
      fleet.linkDevices(phone, fleet.addFollower(DeviceClass.LAPTOP));
    }

    assertExpiredOfferWhileCurrent(90);

    if (isForgotten) {
      phone.service.forgetBacklog(CHANNEL);
    } else {
      source.getLog().isReadFailing = false;
      fleet.linkToAll(phone, isSourceUnlinked ? List.of(source) : List.of());
      fleet.advanceTime(120_000);
      assertThat(phone.getLog().getMessageCount()).isEqualTo(6);
    }
    assertThat(phone.getStatus().expiredOfferCount()).isZero();
  }

  @Test
  void reportsExpiredOfferOfASourceThatStallsForFiveMinutes() {
    startFetchOfOtherChannel(20);
    fleet.advanceTime(20_000);
    source.findLink(phone).stallBulkLane(300_000);

    assertNotCurrentFor(150);
    assertExpiredOfferWhileCurrent(150);
  }

  /** A source that sends nothing looks like a false announcer, so {@code CURRENT} must follow. */
  private void assertExpiredOfferWhileCurrent(int durationSeconds) {
    for (int second = 1; second <= durationSeconds; second++) {
      fleet.advanceTime(1_000);
      if (phone.getStatus().isCaughtUp()) {
        assertThat(phone.getStatus().expiredOfferCount()).as("after %d s", second).isEqualTo(1);
      }
    }
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  /** The source serves {@code messageCount} messages of OTHER_CHANNEL, and defers CHANNEL. */
  private void startFetchOfOtherChannel(int messageCount) {
    source.service.followChannel(OTHER_CHANNEL);
    phone.service.followChannel(OTHER_CHANNEL);
    FakeFleet.storeRanges(List.of(source), fleet.createFeed(1, 100));
    fleet
        .createFeed(messageCount, 64_000)
        .forEach(source.store.openLog(OTHER_CHANNEL)::appendRange);
    fleet.linkDevices(phone, source);
    FakeLink link = source.findLink(phone);
    link.bulkBytesPerMilli = 24;
    link.filter =
        frame ->
            frame instanceof ResponseFrame response && response.channel().equals(CHANNEL)
                ? ResponseFrame.createRefusal(
                    CHANNEL, response.requestId(), ResponseFrame.Status.RETRY, 1_000)
                : frame;
    // The response would use the live lane, whose rate a FakeLink does not limit.
    link.reverse.filter = frame -> frame instanceof PreviewRequestFrame ? null : frame;
  }

  private void assertNotCurrentFor(int durationSeconds) {
    for (int second = 1; second <= durationSeconds; second++) {
      fleet.advanceTime(1_000);
      assertThat(phone.getStatus().syncState())
          .as("after %d s", second)
          .isNotEqualTo(SyncState.CURRENT);
    }
  }
}
