package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup of a running store can have an older device state than channel state. */
class RestoredClockTest extends RetentionFleet {
  private final FakeDevice holder = laptops.get(3);
  private final List<FakeDevice> witnesses = laptops.subList(0, 3);

  @BeforeEach
  void enableRetention() {
    setRetention(1, 7);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsMessagesStoredAfterUncountedTime(
      boolean isHolderStopped, boolean isFromEarlierRelease) {
    Map<String, byte[]> backupState = Map.copyOf(holder.store.states);
    fleet.wallClockOffsetMillis += 10 * DAY_MILLIS;
    // Either the witnesses observe a shared step, or the holder observes a suspension.
    restartDevices(isHolderStopped ? List.of(holder) : witnesses);
    List<Long> expectedIds = postMessages(3);

    holder.store.states.clear();
    holder.store.states.putAll(backupState);
    if (isFromEarlierRelease) {
      removeEpochs();
    }
    witnesses.forEach(witness -> witness.store.states.remove("clock-steps"));
    restartDevices(laptops);
    assertThat(holder.getLog().getPostIds()).isEqualTo(expectedIds);

    // The restored clock starts epochs of its own, and counts later downtime.
    holder.wallClockOffsetMillis += 60_000;
    skipMillis(3_600_000);
    skipDowntime(6);
    assertThat(holder.getLog().getPostIds()).isEqualTo(expectedIds);
    skipDowntime(2);
    assertThat(holder.getLog().getPostIds()).isEmpty();
  }

  @Test
  void countsDowntimeForHoldingTimesOfEarlierEpoch() {
    postMessages(3);
    StateStore state = holder.store.getChannelState(CHANNEL);
    byte[] earlierTimes = state.readValue("holding-times");
    holder.wallClockOffsetMillis += 60_000;
    skipMillis(3_600_000);
    state.writeValue("holding-times", earlierTimes);

    skipDowntime(8);

    assertThat(holder.getLog().getPostIds()).isEmpty();
  }

  @Test
  void countsDowntimeFromTheFirstConfirmationInStoreWithoutEpochs() {
    postMessages(3);
    removeEpochs();

    skipDowntime(8);
    skipDowntime(6);
    assertThat(holder.getLog().getPostIds()).hasSize(3);
    skipDowntime(2);
    assertThat(holder.getLog().getPostIds()).isEmpty();
  }

  /** Rewrites the holder's holding times and clock in the layout of earlier releases. */
  private void removeEpochs() {
    StateStore state = holder.store.getChannelState(CHANNEL);
    byte[] holdingTimes = state.readValue("holding-times");
    state.writeValue(
        "holding-times", Arrays.copyOf(holdingTimes, holdingTimes.length - Long.BYTES));
    holder.store.states.remove("measured-time");
    holder.store.states.put(
        "confirmed-time",
        WireWriter.encodeValue(
            writer -> {
              writer.writeVarint(1);
              writer.writeLong(0);
              writer.writeBoolean(true);
            }));
  }

  private void skipDowntime(int dayCount) {
    fleet.addDowntime(dayCount * DAY_MILLIS);
    restartDevices(laptops);
  }

  private void restartDevices(List<FakeDevice> devices) {
    for (FakeDevice device : devices) {
      device.restartProcess();
      device.service.followChannel(CHANNEL);
    }
    laptops.forEach(FakeDevice::disconnect);
    for (int index = 1; index < laptops.size(); index++) {
      fleet.linkToAll(laptops.get(index), laptops.subList(0, index));
    }
    fleet.advanceTime(60_000);
  }
}
