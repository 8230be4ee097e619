package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.retention.StoreUpgrade;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether an empty log on an earlier release's store counts as a new follow. */
class StoreUpgradeTest extends RetentionFleet {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");

  private final FakeDevice phone = fleet.addDevice(DeviceClass.PHONE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksGapOnlyIfChannelWasFollowedBeforeUpgrade(boolean wasFollowed) {
    createPrunedHistory();
    phone.store.openLog(OTHER_CHANNEL).appendRange(fleet.createFeed(1, 10).get(0));
    StoreUpgrade.loadUpgrade(
        phone.store, List.of(wasFollowed ? CHANNEL : OTHER_CHANNEL), getWallTimeMillis());

    assertThat(countGapsAfterFollow()).isEqualTo(wasFollowed ? 1 : 0);
  }

  @Test
  void marksGapIfEarlierStoreHasNoMessageLeft() {
    phone.store.getChannelState(OTHER_CHANNEL).writeValue("holding-times", new byte[1]);
    StoreUpgrade.loadUpgrade(phone.store, List.of(CHANNEL), getWallTimeMillis());
    createPrunedHistory();

    assertThat(countGapsAfterFollow()).isEqualTo(1);
  }

  @Test
  void marksNoGapOnNewStore() {
    createPrunedHistory();
    StoreUpgrade.loadUpgrade(phone.store, List.of(CHANNEL), getWallTimeMillis());

    assertThat(countGapsAfterFollow()).isZero();
  }

  private int countGapsAfterFollow() {
    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(2);
    return phone.getLog().gapCount;
  }
}
