package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device that is online only during {@code syncChannels} deletes by retention. */
class ShortSyncPruningTest extends RetentionFixture {
  private static final String TEXT = "expiring text";
  private static final int SHORT_SYNC_MILLIS = 3_000;

  private List<Device> holders;
  private Device phone;

  @BeforeEach
  void postUnderPolicy() throws IOException {
    startDevices(5);
    holders = getDevices(0, 1, 2, 3);
    phone = world.devices.get(4);
    followChannel(world.devices);
    setRetention(author, 1);
    phone.closeProcess();
    savePost(TEXT);
  }

  /** Returns the duration of the sync. */
  private long syncPhone(boolean isClosed) {
    if (!phone.hasProcess()) {
      phone.startProcess(true);
    }
    long startMillis = world.getTimeMillis();
    assertThat(awaitLongCall(phone.getNode().syncChannels(Duration.ofSeconds(25))).isComplete())
        .isTrue();
    long durationMillis = world.getTimeMillis() - startMillis;
    if (isClosed) {
      phone.closeProcess();
    } else {
      phone.setDisconnected(true);
    }
    return durationMillis;
  }

  private void skipHours(int hourCount) {
    holders.forEach(Device::closeProcess);
    world.runFor(TimeUnit.HOURS.toMillis(hourCount));
    holders.forEach(Device::bringOnline);
    world.runFor(PRUNING_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesExpiredMessageAndProlongsOnlyThatSync(boolean isClosed) {
    syncPhone(isClosed);
    skipHours(2);
    assertThat(syncPhone(isClosed)).isLessThan(SHORT_SYNC_MILLIS);
    skipHours(20);
    assertThat(syncPhone(isClosed)).isLessThan(SHORT_SYNC_MILLIS);
    assertThat(hasText(phone, TEXT)).isTrue();

    skipHours(6);
    syncPhone(isClosed);
    assertThat(hasText(phone, TEXT)).isFalse();

    savePost("later text");
    skipHours(2);
    assertThat(syncPhone(isClosed)).isLessThan(SHORT_SYNC_MILLIS);
  }

  @Test
  void deletesExpiredAttachment() throws IOException {
    String reference = putContent(createContent(PHOTO_BYTES));
    awaitHolders(reference);
    phone.bringOnline();
    getContent(phone, reference);
    phone.closeProcess();
    skipHours(2);
    syncPhone(true);
    assertThat(listFiles(phone)).hasSize(1);

    skipHours(26);
    syncPhone(true);

    assertThat(listFiles(phone)).isEmpty();
  }

  @Test
  void keepsMessageAfterExtensionDuringAbsence() {
    skipHours(2);
    syncPhone(true);
    setRetention(author, 30);
    skipHours(48);

    syncPhone(true);

    assertThat(hasText(phone, TEXT)).isTrue();
  }
}
