package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A phone has evidence of a backlog, and meets only members that never knew its feed. */
class EvidenceExpiryTest extends RetentionFleet {
  private static final int PERIOD_DAY_COUNT = 7;
  private static final int MESSAGE_COUNT = 300;

  private FakeDevice phone;
  private List<FakeDevice> successors;

  @BeforeEach
  void leaveDuringABacklog() {
    setRetention(1, PERIOD_DAY_COUNT);
    phone = addLinkedPhone();
    fleet.advanceTime(30_000);
    phone.disconnect();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(10_000), failure -> {});
    }
    fleet.advanceTime(30_000);
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 30);
    fleet.advanceTime(5_000);
    laptops.forEach(FakeDevice::disconnect);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    successors = fleet.addMesh(2);
    fleet.linkToAll(phone, successors);
    fleet.advanceTime(30_000);
    assertThat(phone.getLog().getMessageCount()).isLessThan(MESSAGE_COUNT);
    assertThat(getState()).isEqualTo(SyncState.BEHIND);
  }

  private SyncState getState() {
    return phone.getStatus().syncState();
  }

  @Test
  void evidenceEndsWithAGapAfterOnePeriod() {
    skipDays(PERIOD_DAY_COUNT - 1);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, successors);
    fleet.advanceTime(60_000);
    assertThat(getState()).isEqualTo(SyncState.BEHIND);
    assertThat(phone.getLog().gapCount).isZero();

    skipDays(2);

    assertThat(getState()).isEqualTo(SyncState.CURRENT);
    assertThat(phone.getLog().gapCount + phone.getLog().deferredGapCount).isPositive();
    assertThat(phone.getLog().getFloors(author.id))
        .anyMatch(floor -> floor.sequence() == MESSAGE_COUNT);
  }

  @Test
  void stepOfAllClocksEndsNoEvidence() {
    fleet.wallClockOffsetMillis += 2 * PERIOD_DAY_COUNT * DAY_MILLIS;
    fleet.advanceTime(120_000);

    assertThat(getState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void evidenceStaysOnceRetentionIsOff() {
    setRetention(2, 0);
    FakeDevice messenger = fleet.addFollower(DeviceClass.PHONE);
    author
        .service
        .getStatements(CHANNEL)
        .getItems(0, -1)
        .forEach(messenger.service.getStatements(CHANNEL)::keepStatement);
    fleet.linkDevices(phone, messenger);
    fleet.advanceTime(30_000);

    skipDays(2 * PERIOD_DAY_COUNT);

    assertThat(getState()).isEqualTo(SyncState.BEHIND);
  }
}
