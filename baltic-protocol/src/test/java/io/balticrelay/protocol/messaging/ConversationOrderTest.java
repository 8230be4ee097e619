package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.MessageHeader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks that give messages their positions, while wall clocks are wrong. */
class ConversationOrderTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DECADE_MILLIS = 315_360_000_000L;
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final FakeFleet fleet = createFleet();
  private final List<FakeDevice> mesh = fleet.addMesh(6);
  private final FakeDevice skewedAuthor = mesh.get(0);
  private final FakeDevice offlineAuthor = mesh.get(1);
  private final FakeDevice busyAuthor = mesh.get(2);

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MILLIS, DECADE_MILLIS, -HOUR_MILLIS, -DECADE_MILLIS})
  void wrongClockChangesOnlyTheTimestamp(long errorMillis) {
    skewedAuthor.wallClockOffsetMillis = errorMillis;
    fleet.advanceTime(1_200);
    long nowMillis = fleet.scheduler.getWallTimeMillis() + START_MILLIS;

    MessageHeader header = postMessage(skewedAuthor);

    assertThat(header.timestampMillis()).isEqualTo(nowMillis + errorMillis);
    assertThat(header.clock()).isBetween(nowMillis - 1_000, nowMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postDirectlyAfterForwardStepTakesTheNetworkTime(boolean hasOneNeighbor) {
    if (hasOneNeighbor) {
      skewedAuthor.disconnect();
      fleet.linkDevices(skewedAuthor, busyAuthor);
      fleet.advanceTime(4_000);
    }
    long nowMillis = fleet.scheduler.getWallTimeMillis() + START_MILLIS;
    skewedAuthor.wallClockOffsetMillis = HOUR_MILLIS;

    assertThat(postMessage(skewedAuthor).clock()).isBetween(nowMillis - 1_000, nowMillis);
  }

  @Test
  void firstPostOfProcessWithWrongClockWaitsForSecondNeighbor() {
    skewedAuthor.wallClockOffsetMillis = HOUR_MILLIS;
    skewedAuthor.restartProcess();
    skewedAuthor.service.followChannel(FakeFleet.CHANNEL);
    long nowMillis = fleet.scheduler.getWallTimeMillis() + START_MILLIS;
    long postId = skewedAuthor.postMessage();

    fleet.linkDevices(skewedAuthor, busyAuthor);
    fleet.advanceTime(1_000);
    fleet.linkDevices(skewedAuthor, offlineAuthor);
    fleet.advanceTime(1_000);

    assertThat(readHeader(skewedAuthor, postId).clock()).isBetween(nowMillis - 1_000, nowMillis);
  }

  @Test
  void draftKeepsItsTimeAcrossLaterForwardStep() {
    skewedAuthor.disconnect();
    fleet.advanceTime(3_000);
    long postId = skewedAuthor.postMessage();
    fleet.advanceTime(1_000);
    skewedAuthor.wallClockOffsetMillis = HOUR_MILLIS;

    fleet.linkToAll(skewedAuthor, mesh);
    fleet.advanceTime(2_000);

    MessageHeader header = readHeader(skewedAuthor, postId);
    assertThat(header.clock()).isEqualTo(header.timestampMillis());
  }

  @Test
  void oneWrongNeighborCorrectsNothing() {
    skewedAuthor.wallClockOffsetMillis = HOUR_MILLIS;
    busyAuthor.restartProcess();
    busyAuthor.service.followChannel(FakeFleet.CHANNEL);
    fleet.linkDevices(busyAuthor, skewedAuthor);
    fleet.advanceTime(4_000);

    MessageHeader header = postMessage(busyAuthor);

    assertThat(header.clock()).isEqualTo(header.timestampMillis());
  }

  @Test
  void suspensionIsNoClockError() {
    fleet.wallClockOffsetMillis += HOUR_MILLIS;

    MessageHeader header = postMessage(busyAuthor);

    assertThat(header.clock()).isEqualTo(header.timestampMillis());
  }

  @Test
  void correctionOfAllClocksReplacesTheSamples() {
    fleet.wallClockOffsetMillis -= HOUR_MILLIS;
    fleet.advanceTime(1_200);

    MessageHeader header = postMessage(busyAuthor);

    assertThat(header.clock()).isEqualTo(header.timestampMillis());
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MILLIS, DECADE_MILLIS})
  void concurrentPostsStayInTimeOrderAfterAnUncorrectedClock(long errorMillis) {
    MessageHeader cause = postWithUncorrectedClock(errorMillis);
    offlineAuthor.disconnect();
    MessageHeader earlier = cause;
    for (int count = 0; count < 200; count++) {
      MessageHeader reply = postMessage(busyAuthor);
      assertThat(reply.clock()).isGreaterThan(earlier.clock());
      earlier = reply;
    }

    long postId = offlineAuthor.postMessage();
    fleet.linkToAll(offlineAuthor, mesh);
    fleet.advanceTime(4_000);

    assertThat(readHeader(offlineAuthor, postId).clock()).isGreaterThan(earlier.clock());
  }

  @Test
  void replySortsAfterItsCauseWhateverTheClocks() {
    long previousClock = 0;
    for (long errorMillis : new long[] {-DECADE_MILLIS, 0, 3 * DECADE_MILLIS, 0, -DECADE_MILLIS}) {
      long causeClock = postWithUncorrectedClock(errorMillis).clock();
      assertThat(causeClock).isGreaterThan(previousClock);
      previousClock = postMessage(busyAuthor).clock();
      assertThat(previousClock).isGreaterThan(causeClock);
    }
  }

  @Test
  void wallTimeOvertakesAClockThatWasAhead() {
    postWithUncorrectedClock(60_000);
    fleet.advanceTime(121_000);

    MessageHeader header = postMessage(busyAuthor);

    assertThat(header.clock()).isEqualTo(header.timestampMillis());
  }

  private static FakeFleet createFleet() {
    FakeFleet fleet = new FakeFleet(1);
    fleet.wallClockOffsetMillis = START_MILLIS;
    return fleet;
  }

  /** The author restarts with one neighbor, which cannot outvote its clock. */
  private MessageHeader postWithUncorrectedClock(long errorMillis) {
    skewedAuthor.wallClockOffsetMillis = errorMillis;
    skewedAuthor.restartProcess();
    skewedAuthor.service.followChannel(FakeFleet.CHANNEL);
    fleet.linkDevices(skewedAuthor, busyAuthor);
    fleet.advanceTime(4_000);
    MessageHeader header = postMessage(skewedAuthor);
    fleet.advanceTime(1_000);
    return header;
  }

  private MessageHeader postMessage(FakeDevice author) {
    long postId = author.postMessage();
    fleet.advanceTime(200);
    return readHeader(author, postId);
  }

  private static MessageHeader readHeader(FakeDevice author, long postId) {
    return author.getLog().readPost(author.getLog().findOwnPost(postId)).header();
  }
}
