package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning by holding time. */
class RetentionTest extends RetentionFleet {
  @Test
  void deletesNothingWithoutPolicyAndFreesOldMessagesOnceThereIsOne() {
    postMessages(3);
    skipDays(400);
    List<Long> recentIds = postMessages(2);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 5);

    setRetention(1, 7);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(recentIds));
  }

  @Test
  void keepsMessagesForWholePeriodOfLatestPolicy() {
    setRetention(1, 3);
    postMessages(3);
    setRetention(2, 7);
    skipDays(6);
    assertThat(author.getLog().getMessageCount()).isEqualTo(3);

    skipDays(2);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 0);
    assertThat(laptops).allMatch(laptop -> laptop.getStatus().isCaughtUp());
    assertThatThrownBy(() -> setRetention(1, 1)).hasMessageContaining("version");
  }

  @Test
  void refusesPolicyThatAuthorityHasNotSigned() {
    Statement forged =
        new RetentionPolicy(1, 1)
            .signStatement(
                CHANNEL,
                subject -> author.authenticator.signStatement(Statement.SIGNATURE_KIND, subject));

    assertThatThrownBy(() -> author.service.applyRetention(CHANNEL, forged))
        .hasMessageContaining("not signed");
  }

  @Test
  void deletesNothingEarlyWhenOwnClockAndOnePeerJumpForward() {
    setRetention(1, 7);
    postMessages(3);

    author.wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    laptops.get(1).wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    skipDays(1);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);
  }

  @Test
  void deletesNothingEarlyWhenClockThatWasBehindIsCorrected() {
    author.wallClockOffsetMillis -= 10_000 * DAY_MILLIS;
    postMessages(3);
    setRetention(1, 7);

    author.wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    skipDays(1);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);
  }

  @Test
  void prunesByUptimeAloneAcrossRestartAndEmptiesArchive() {
    setRetention(1, 1);
    postMessages(3);
    laptops.forEach(FakeDevice::restartProcess);
    fleet.advanceTime(DAY_MILLIS * 3 / 4);
    author.restartProcess();
    assertThat(author.archivedChannels).containsExactly(CHANNEL);

    fleet.advanceTime(DAY_MILLIS / 2);

    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.archivedChannels).as("it supplies the floors").containsExactly(CHANNEL);
  }

  @Test
  void closesLogThatOnlyReaderHasOpened() {
    author.store.openLog(ChannelId.fromName("unfollowed"));

    skipMillis(3_600_000);

    assertThat(author.store.listOpenLogs()).containsExactly(CHANNEL);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "false,2000", "true,1500", "true,11000"})
  void deletesNothingWhenAllClocksAreCorrectedTogether(boolean isOffline, int restartDelayMillis) {
    fleet.wallClockOffsetMillis = DAY_MILLIS;
    restartAll(0);
    postMessages(3);
    setRetention(1, 30);
    if (isOffline) {
      laptops.forEach(FakeDevice::disconnect);
    }

    fleet.advanceTime(2L * restartDelayMillis);
    fleet.wallClockOffsetMillis += 400 * DAY_MILLIS;
    fleet.advanceTime(restartDelayMillis);
    if (restartDelayMillis > 0) {
      restartAll(0);
    }
    skipDays(29);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);

    skipDays(2);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsStoppedTimeButNoSharedStep(boolean isSharedStep) {
    setRetention(1, 7);
    postMessages(3);
    author.disconnect();
    for (int index = 1; index < laptops.size(); index++) {
      // An earlier suspension makes the last steps differ.
      long suspendedMillis = isSharedStep ? 0 : index * DAY_MILLIS;
      laptops.get(index).wallClockOffsetMillis = suspendedMillis;
      fleet.advanceTime(2_000);
      laptops.get(index).wallClockOffsetMillis = 10 * DAY_MILLIS;
    }
    fleet.advanceTime(2_000);

    author.wallClockOffsetMillis = 10 * DAY_MILLIS;
    author.bootClockOffsetMillis = isSharedStep ? 0 : 10 * DAY_MILLIS;
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);

    assertThat(author.getLog().getMessageCount()).isEqualTo(isSharedStep ? 3 : 0);
  }

  @Test
  void countsStoppedTimeOnBothSidesOfStep() {
    setRetention(1, 7);
    postMessages(3);
    restartAll(4 * DAY_MILLIS);
    fleet.wallClockOffsetMillis += 100 * DAY_MILLIS;
    fleet.advanceTime(20_000);
    List<Long> recentIds = postMessages(2);
    assertThat(author.getLog().getMessageCount()).isEqualTo(5);

    restartAll(4 * DAY_MILLIS);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(recentIds));
  }

  @Test
  void countsNoTimeTwiceWhenClocksGoBackWhileStopped() {
    restartAll(500 * DAY_MILLIS);
    setRetention(1, 30);
    fleet.wallClockOffsetMillis -= 400 * DAY_MILLIS;
    restartAll(0);
    postMessages(3);

    fleet.wallClockOffsetMillis += 400 * DAY_MILLIS;
    restartAll(0);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);
  }

  @Test
  void keepsLogsStateAndIdleTrafficFlatForYearOfReplacedDevices() {
    setRetention(1, 14);
    List<long[]> samples = new ArrayList<>();
    for (int week = 0; week < 52; week++) {
      laptops.remove(1).disconnect();
      laptops.add(fleet.addFollower(DeviceClass.LAPTOP));
      fleet.linkToAll(laptops.get(3), laptops);
      author.service.followChannel(CHANNEL);
      laptops.forEach(FakeDevice::postMessage);
      postMessages(5);
      assertThat(laptops)
          .allMatch(
              laptop ->
                  laptop.getStatus().isCaughtUp() && laptop.service.getUnsavedCounts().isEmpty());
      if (week % 3 == 0) {
        author.service.unfollowChannel(CHANNEL);
      }
      skipDays(7);
      assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() <= 5 * 9);

      author.links.forEach(link -> link.sentFrames.clear());
      fleet.advanceTime(600_000);
      samples.add(
          new long[] {
            author.links.stream().mapToLong(link -> link.sentFrames.size()).sum(),
            author.store.states.size() + author.store.getChannelState(CHANNEL).listKeys("").size()
          });
    }

    for (int index = 0; index < 2; index++) {
      int measureIndex = index;
      long earlySum =
          samples.subList(7, 19).stream().mapToLong(sample -> sample[measureIndex]).sum();
      assertThat(samples.subList(40, 52).stream().mapToLong(sample -> sample[measureIndex]).sum())
          .isLessThanOrEqualTo(earlySum * 5 / 4);
    }
  }

  /**
   * Restarts the laptops, whose wall and boot clocks advance by {@code stoppedMillis} in between.
   */
  private void restartAll(long stoppedMillis) {
    fleet.addDowntime(stoppedMillis);
    laptops.forEach(FakeDevice::restartProcess);
    laptops.forEach(laptop -> laptop.service.followChannel(CHANNEL));
    laptops.forEach(laptop -> fleet.linkToAll(laptop, laptops));
    fleet.advanceTime(20_000);
  }
}
