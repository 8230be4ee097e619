package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new follower's only peer holds a backlog, and cannot read it. */
class UnreadableHolderTest {
  private static final int MESSAGE_COUNT = 50;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice source = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
  private final FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);

  @ParameterizedTest
  @CsvSource({
    "false, false, false",
    "true, false, false",
    "false, true, false",
    "true, true, false",
    "false, false, true"
  })
  void staysBehindUntilAnotherHolderServesTheBacklog(
      boolean isRestarted, boolean isDamaged, boolean isArchived) {
    List<VerifiedRange> feed = fleet.createFeed(MESSAGE_COUNT, 100);
    FakeFleet.storeRanges(List.of(source), feed);
    fleet.linkDevices(holder, source);
    fleet.advanceTime(10_000);
    source.disconnect();
    if (isRestarted) {
      holder.restartProcess();
      holder.service.followChannel(CHANNEL);
      fleet.advanceTime(100);
    }
    FakeLog log = holder.getLog();
    if (isArchived) {
      holder.service.unfollowChannel(CHANNEL);
      fleet.linkDevices(holder, fleet.addDevice(DeviceClass.PHONE));
      fleet.advanceTime(5_000);
    }
    log.isReadFailing = true;
    if (isDamaged) {
      log.truncateRanges(0);
      log.damagedFeedLengths.put(feed.get(0).range().author(), (long) MESSAGE_COUNT);
      holder.store.damageListener.accept(CHANNEL);
    }

    fleet.linkDevices(reader, holder);
    for (int second = 0; second < 90; second++) {
      fleet.advanceTime(1_000);
      assertThat(reader.getStatus().syncState()).isNotEqualTo(SyncState.CURRENT);
    }
    assertThat(reader.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkDevices(reader, source);
    fleet.advanceTime(30_000);
    assertThat(reader.getLog().getMessageCount()).isEqualTo(MESSAGE_COUNT);
    assertThat(reader.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }
}
