package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StateStore;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log that an unfollow or an earlier release has left shows of its history. */
class FormerHistoryTest extends RetentionFleet {
  @Test
  void excludesOldMessagesAsArchiveThatNoPruningRunHasSeen() {
    FakeDevice archive = laptops.get(1);
    fleet.advanceTime(30_000);
    author.postMessage();
    fleet.advanceTime(10_000);
    long sinceMillis = getWallTimeMillis() - 5_000;
    long recentId = author.postMessage();
    fleet.advanceTime(2_000);
    archive.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(5_000);
    archive.disconnect();
    skipMillis(3_600_000);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkDevices(phone, archive);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).containsExactly(recentId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesNoHoldingTimeOfLostLogToNewMessages(boolean isFromEarlierRelease) {
    FakeDevice holder = laptops.get(1);
    List<Long> recentIds = createPrunedHistory();
    StateStore state = holder.store.getChannelState(CHANNEL);
    if (isFromEarlierRelease) {
      byte[] value = state.readValue("holding-times");
      state.writeValue(
          "holding-times",
          Arrays.copyOf(value, value.length - value[0] * Integer.BYTES - Long.BYTES));
    }
    holder.store.deleteLog(CHANNEL);

    for (int onlineMillis : new int[] {5_000, 40_000}) {
      holder.restartProcess();
      holder.service.followChannel(CHANNEL);
      fleet.linkToAll(holder, laptops);
      for (int index = 0; index < 5; index++) {
        fleet.advanceTime(1_000);
        recentIds.add(author.postMessage());
      }
      fleet.advanceTime(onlineMillis);
    }

    assertThat(holder.getLog().getPostIds()).isEqualTo(recentIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksGapOfUnknownFeedAfterUpgradeOnlyIfLogBeganBeforeItEnded(boolean isLogOlder) {
    setRetention(1, 7);
    postMessages(3);
    skipDays(isLogOlder ? 6 : 8);
    laptops.get(1).postMessage();
    fleet.advanceTime(1_000);
    List<VerifiedRange> ranges = laptops.get(1).getLog().getRanges();
    skipDays(2);
    FakeDevice phone = fleet.addDevice(DeviceClass.PHONE);
    phone.store.openLog(CHANNEL).appendRange(ranges.get(ranges.size() - 1));

    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getFloors(author.id)).hasSize(1);
    assertThat(phone.getLog().gapCount).isEqualTo(isLogOlder ? 1 : 0);
  }
}
