package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.SIZE;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Device 2 reads device 1's posts 100 to 102, which have the sequence numbers 101 to 103. */
class StreamCheckTest {
  private final WorkloadBuilder builder = ScriptedRun.createBuilder();
  private ScriptedRun run;
  private ChannelMessages messages;

  @BeforeEach
  void addPosts() {
    IntStream.of(150, 151).forEach(second -> builder.addPost(toMicros(second), 1, CHANNEL, SIZE));
  }

  private void startRun() {
    Workload workload = builder.addPost(toMicros(160), 1, CHANNEL, SIZE).build();
    messages = workload.getMessages(CHANNEL);
    run = new ScriptedRun(workload);
    run.deliveryRule = (device, index, time) -> device == 2 ? Micros.NEVER : time;
  }

  private void deliverMessage(long offset, int index, long sequence) {
    run.addStep(
        170,
        2,
        observer ->
            observer.onDelivered(
                toMicros(170), CHANNEL, offset, 1, sequence, messages.getPostId(index), SIZE));
  }

  private void openStream(long afterOffset, long afterPostId, long storedCount) {
    run.addStep(
        170,
        2,
        observer ->
            observer.onStreamOpened(toMicros(170), CHANNEL, afterOffset, afterPostId, storedCount));
  }

  private void restartDevice(int device, Event.Disk disk) {
    builder.addEvent(new Event.Offline(toMicros(152), device, Event.OfflineMode.KILL));
    builder.addOnline(toMicros(152.5), device, disk);
  }

  @Test
  void acceptsMessagesThatAreReadAgainAfterARestart() {
    startRun();
    deliverMessage(101, 100, 101);
    openStream(100, 0, 101);
    deliverMessage(101, 100, 101);
    deliverMessage(102, 101, 102);
    assertFindings(run.createReport());
  }

  @Test
  void findsDuplicate() {
    startRun();
    deliverMessage(101, 100, 101);
    deliverMessage(102, 100, 101);
    assertFindings(run.createReport(), "duplicate");
  }

  @Test
  void findsDuplicateOfInitialHistory() {
    startRun();
    deliverMessage(101, 7, 8);
    assertFindings(run.createReport(), "duplicate");
  }

  @Test
  void findsGapInSequenceNumbers() {
    startRun();
    deliverMessage(101, 101, 102);
    assertFindings(run.createReport(), "gap");
  }

  @Test
  void findsGapBehindConsecutiveSequenceNumbers() {
    startRun();
    deliverMessage(101, 101, 101);
    assertFindings(run.createReport(), "gap");
  }

  @Test
  void acceptsSkippedPostThatWasNeverStored() {
    startRun();
    run.isSaved = index -> index != 100;
    deliverMessage(101, 101, 101);
    deliverMessage(102, 102, 102);
    assertFindings(run.createReport());
  }

  @Test
  void findsPostsThatTheAuthorReordered() {
    startRun();
    deliverMessage(101, 101, 101);
    deliverMessage(102, 100, 102);
    assertFindings(run.createReport(), "order");
  }

  @Test
  void findsSkippedOffset() {
    startRun();
    deliverMessage(102, 100, 101);
    assertFindings(run.createReport(), "gap");
  }

  @Test
  void findsOffsetThatChangesItsMessageAfterARestart() {
    startRun();
    deliverMessage(101, 100, 101);
    openStream(101, messages.getPostId(101), 101);
    assertFindings(run.createReport(), "order");
  }

  @Test
  void findsDeliveredMessageThatARestartLoses() {
    startRun();
    deliverMessage(101, 100, 101);
    openStream(101, 0, 100);
    assertFindings(run.createReport(), "lost");
  }

  @Test
  void findsAlteredPayload() {
    startRun();
    run.addStep(
        170,
        2,
        observer ->
            observer.onDelivered(toMicros(170), CHANNEL, 101, 1, 101, messages.getPostId(100), -1));
    assertFindings(run.createReport(), "corrupt");
  }

  @Test
  void findsMessageThatNobodyPosted() {
    startRun();
    deliverMessage(101, 5_000, 101);
    assertFindings(run.createReport(), "corrupt");
  }

  @Test
  void acceptsBothBranchesOfAnAuthorThatLostItsDisk() {
    restartDevice(1, Event.Disk.EMPTY);
    startRun();
    deliverMessage(101, 102, 1);
    deliverMessage(102, 100, 101);
    deliverMessage(103, 101, 102);
    assertFindings(run.createReport());
  }

  @Test
  void findsGapWithinOneBranchOfAnAuthorThatLostItsDisk() {
    restartDevice(1, Event.Disk.EMPTY);
    startRun();
    deliverMessage(101, 102, 101);
    deliverMessage(102, 101, 102);
    assertFindings(run.createReport(), "gap");
  }

  @Test
  void acceptsTheHistoryAgainAfterTheReaderLostItsDisk() {
    restartDevice(2, Event.Disk.EMPTY);
    startRun();
    openStream(0, 0, 0);
    IntStream.range(0, 103).forEach(index -> deliverMessage(index + 1L, index, index + 1L));
    assertFindings(run.createReport());
  }

  @Test
  void findsHolderThatLacksItsMessageAfterAKill() {
    restartDevice(2, Event.Disk.INTACT);
    startRun();
    openStream(100, 0, 101);
    deliverMessage(101, 100, 101);
    assertFindings(run.createReport());
    deliverMessage(102, 101, 102);
    assertFindings(run.createReport(), "lost");
  }

  @Test
  void acceptsRefetchByAHolderThatLostItsDiskBetweenTwoKills() {
    restartDevice(2, Event.Disk.EMPTY);
    builder.addEvent(new Event.Offline(toMicros(152.6), 2, Event.OfflineMode.KILL));
    builder.addOnline(toMicros(153), 2, Event.Disk.INTACT);
    startRun();
    openStream(0, 0, 0);
    IntStream.range(0, 103).forEach(index -> deliverMessage(index + 1L, index, index + 1L));
    assertFindings(run.createReport());
  }

  @Test
  void findsSaveWithoutThreeOtherHolders() {
    startRun();
    run.isSaved = index -> index != 102;
    run.addStep(
        161,
        1,
        observer ->
            observer.onPostSaved(toMicros(161), messages.getPostId(102), new int[] {1, 3, 3, 4}));
    assertFindings(run.createReport(), "lost");
  }

  /** The author loses its disk after posts 100 and 101, and posts 102 at 160 s. */
  @ParameterizedTest
  @CsvSource({"155, 1", "165, 0"})
  void ordersAPostAfterTheLostMessagesThatItsAuthorHadRecovered(
      int recoverySeconds, int expectedCount) {
    restartDevice(1, Event.Disk.EMPTY);
    startRun();
    run.deliveryRule = (device, index, time) -> device == 1 || device == 2 ? Micros.NEVER : time;
    run.addStep(
        recoverySeconds,
        1,
        observer -> {
          observer.onStreamOpened(toMicros(recoverySeconds), CHANNEL, 0, 0, 0);
          IntStream.range(0, 102)
              .forEach(
                  index ->
                      observer.onDelivered(
                          toMicros(recoverySeconds),
                          CHANNEL,
                          index + 1L,
                          1,
                          index + 1L,
                          messages.getPostId(index),
                          SIZE));
        });
    deliverMessage(101, 102, 101);
    deliverMessage(102, 100, 101);
    assertThat(run.createReport().at("/violations/order").asInt()).isEqualTo(expectedCount);
  }
}
