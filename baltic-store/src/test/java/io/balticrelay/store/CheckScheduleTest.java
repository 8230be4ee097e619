package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.log.CheckProgress;
import io.balticrelay.store.log.CheckSchedule;
import io.balticrelay.store.log.LogVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart continues the daily pass, and an acknowledgement reads only its author's feed. */
class CheckScheduleTest {
  private static final int PAYLOAD_BYTES = 50_000;
  private static final int LOG_BYTES = 40 * PAYLOAD_BYTES;
  private static final int PASS_SECONDS = 12;

  private final List<TestMessage> shortFeed =
      TestMessage.createChain(ALICE, null, 1, 2, PAYLOAD_BYTES);
  private final List<TestMessage> longFeed =
      TestMessage.createChain(BOB, null, 1, 38, PAYLOAD_BYTES);
  private TestStore store;

  @BeforeEach
  void fillStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, 4 * PAYLOAD_BYTES);
    store.appendSingly(shortFeed);
    store.appendSingly(longFeed);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  /** Returns the bytes that the {@code secondCount} seconds after an opening read. */
  private long runSession(int secondCount) throws IOException {
    store.restartStore();
    store.getLog();
    store.disk.readBytes = 0;
    store.advanceTime(secondCount);
    return store.disk.readBytes;
  }

  private void awaitFeedCheck(MemberId author) {
    assertThat(store.store.requestFeedCheck(CHANNEL, author)).isTrue();
    for (int count = 0; store.store.requestFeedCheck(CHANNEL, author); count++) {
      assertThat(count).isLessThan(PASS_SECONDS);
      store.runTasks();
    }
  }

  @Test
  void startAfterACompletePassReadsNoSegment() throws IOException {
    assertThat(runSession(PASS_SECONDS)).isGreaterThan(LOG_BYTES);

    assertThat(runSession(PASS_SECONDS)).isLessThan(100);
  }

  @Test
  void catchUpPostponesThePassForALimitedTime() throws IOException {
    runSession(0);

    assertThat(runCatchUp(LogVerifier.MAX_POSTPONED_TICK_COUNT)).isLessThan(100);
    assertThat(runCatchUp(PASS_SECONDS)).isGreaterThan(LOG_BYTES);
  }

  @Test
  void passFollowsTheCatchUp() throws IOException {
    runSession(0);
    runCatchUp(5);

    store.advanceTime(1 + PASS_SECONDS);

    assertThat(store.disk.readBytes).isGreaterThan(LOG_BYTES);
  }

  private long runCatchUp(int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      store.store.postponeDailyPass();
      store.advanceTime(1);
    }
    return store.disk.readBytes;
  }

  @Test
  void shortSessionsTogetherReadTheLogOnce() throws IOException {
    long readBytes = 0;
    for (int index = 0; index < PASS_SECONDS; index++) {
      readBytes += runSession(2);
    }

    assertThat(readBytes).isBetween((long) LOG_BYTES, LOG_BYTES * 11L / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {-25, 25})
  void passIsDueADayAfterTheLastOne(int ageHours) throws IOException {
    runSession(PASS_SECONDS);
    setPassAge(Duration.ofHours(ageHours));

    assertThat(runSession(PASS_SECONDS)).isGreaterThan(LOG_BYTES);
  }

  @Test
  void runningStoreCountsTheTimeBeforeItsStart() throws IOException {
    runSession(PASS_SECONDS);
    setPassAge(Duration.ofSeconds(CheckSchedule.PASS_INTERVAL_TICK_COUNT - 600));

    assertThat(runSession(600 + PASS_SECONDS)).isGreaterThan(LOG_BYTES);
  }

  private void setPassAge(Duration age) throws IOException {
    Files.setLastModifiedTime(
        store.getLogDirectory().resolve(CheckProgress.FILE_NAME),
        FileTime.from(Instant.now().minus(age)));
  }

  @Test
  void feedCheckReadsOnlyItsFeed() throws IOException {
    runSession(PASS_SECONDS);
    runSession(0);

    awaitFeedCheck(ALICE);

    assertThat(store.disk.readBytes).isBetween(2L * PAYLOAD_BYTES, 3L * PAYLOAD_BYTES);
    assertThat(store.store.requestFeedCheck(CHANNEL, BOB)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, PASS_SECONDS})
  void feedCheckFindsDamageThatAnEarlierPassCouldNotSee(int passSeconds) throws IOException {
    runSession(passSeconds);
    TestStore.flipByte(store.listSegments().getSegmentPath(0), 3 * PAYLOAD_BYTES - 1000);
    runSession(PASS_SECONDS * Math.min(1, passSeconds));
    assertThat(store.getLog().contains(longFeed.get(37).getPosition())).isTrue();

    awaitFeedCheck(BOB);

    assertThat(store.getLog().contains(longFeed.get(37).getPosition())).isFalse();
    assertThat(store.getLog().contains(shortFeed.get(1).getPosition())).isTrue();
  }

  @Test
  void feedCheckOfUnreadableSegmentEndsWithItsLoss() throws IOException {
    runSession(PASS_SECONDS);
    runSession(60);
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);

    for (int second = 0; second < 10; second++) {
      assertThat(store.store.requestFeedCheck(CHANNEL, ALICE)).isTrue();
      store.advanceTime(1);
    }
    store.advanceTime(PASS_SECONDS);

    assertThat(store.store.requestFeedCheck(CHANNEL, ALICE)).isFalse();
    assertThat(store.getLog().contains(shortFeed.get(1).getPosition())).isFalse();
  }
}
