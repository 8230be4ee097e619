package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.log.CheckSchedule;
import io.balticrelay.store.segment.SegmentDirectory;
import io.balticrelay.store.state.DiskOutbox;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read error shows neither damage nor absence. */
class ReadErrorTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 21);
  private final TestMessage head = feed.get(20);

  @Test
  void failsOpeningOfUnreadableLogAndChangesNoFile() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    List<Path> files = TestStore.listFiles(store.directory, ".*");
    store.disk.isUnreadable = path -> path.startsWith(store.getLogDirectory());

    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    assertThat(TestStore.listFiles(store.directory, ".*")).isEqualTo(files);
    store.disk.isUnreadable = path -> false;
    store.assertDelivered(feed);
  }

  @Test
  void cutsNoRecordsBehindDamagedHeaderWhileIndexFileIsUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.restartStore();
    TestStore.flipByte(store.listSegments().getSegmentPath(0), 12);
    store.disk.unreadableFile = store.listSegments().getIndexPath(0);

    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    store.disk.unreadableFile = null;
    store.assertDelivered(feed.subList(0, 2));
  }

  @Test
  void opensLogWithAnyDerivedFileUnusable() throws IOException {
    store.appendSingly(feed);
    store.close();
    Path backup = directory.resolve("backup");
    TestStore.copyTree(store.directory, backup);
    for (Path file : TestStore.listFiles(store.directory, "checkpoint|.*run|.*index")) {
      TestStore.copyTree(backup, store.directory);
      store.disk.unopenableFile = file;
      store.openStore();

      store.assertDelivered(feed);
      store.close();
    }
  }

  @Test
  void refusesStoreWhoseOutboxCannotBeLookedUp() throws IOException {
    store.close();
    Path outbox = store.directory.resolve(DiskOutbox.FILE_NAME);
    Files.createSymbolicLink(outbox, outbox); // Each lookup fails, but not as for a missing file.

    store.openStore();

    assertThatThrownBy(() -> store.store.writeState("key", new byte[1]))
        .hasMessageContaining("outbox");
    assertThat(store.syncStore()).hasMessageContaining("outbox");
    assertThat(outbox).isSymbolicLink();
  }

  @Test
  void keepsHeadsDuringShortReadError() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.disk.isUnreadable = path -> path.toString().endsWith(".segment");

    assertThat(store.readRanges(head, 1).status()).isEqualTo(ReadStatus.RETRY);
    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT - 1);

    assertThat(store.getLog().getHeads()).containsExactly(head.getPosition());
    store.disk.isUnreadable = path -> false;
    assertThat(store.readRanges(head, 1).status()).isEqualTo(ReadStatus.OK);
  }

  @Test
  void withdrawsMessagesDuringLongReadErrorAndRestoresThemAfterIt() throws IOException {
    failFirstSegment();

    store.disk.unreadableFile = null;
    store.advanceTime(CheckSchedule.MAX_RETRY_TICK_COUNT);

    assertThat(store.getLog().getHeads()).containsExactly(head.getPosition());
    assertThat(store.damageCount).isEqualTo(2);
    store.assertDelivered(feed);
  }

  @Test
  void repairsSegmentThatStaysUnreadable() throws IOException {
    failFirstSegment();

    store.appendChain(feed);
    store.syncStore();
    store.advanceTime(60);

    assertThat(store.getLog().getHeads()).containsExactly(head.getPosition());
    store.assertDelivered(feed);
    store.restartStore();
    store.assertDelivered(feed);
  }

  @Test
  void findsDamageThatNobodyReads() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    damageFirstSegment();
    assertThat(store.getLog().contains(head.getPosition())).isTrue();

    store.advanceTime(1);

    assertThat(store.getLog().contains(head.getPosition())).isFalse();
    assertThat(store.damageCount).isEqualTo(1);
  }

  @Test
  void requestedOpeningCheckFindsDamageWithoutATick() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    damageFirstSegment();
    assertThat(store.getLog().contains(head.getPosition())).isTrue();

    int segmentCount = store.listSegments().getStartPositions().size();
    for (int index = 0; index < segmentCount; index++) {
      assertThat(store.store.requestFeedCheck(TestStore.CHANNEL, ALICE)).isTrue();
      store.runTasks();
    }

    assertThat(store.store.requestFeedCheck(TestStore.CHANNEL, ALICE)).isFalse();
    assertThat(store.getLog().contains(head.getPosition())).isFalse();
  }

  @Test
  void openingCheckOfUnreadableSegmentEndsWithItsLoss() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    assertThat(store.getLog().contains(head.getPosition())).isTrue();
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);

    store.advanceTime(CheckSchedule.MAX_OPENING_TICK_COUNT - 1);
    assertThat(store.store.requestFeedCheck(TestStore.CHANNEL, ALICE)).isTrue();
    store.advanceTime(1);

    assertThat(store.store.requestFeedCheck(TestStore.CHANNEL, ALICE)).isFalse();
    assertThat(store.getLog().contains(head.getPosition())).isFalse();
  }

  @Test
  void openingCheckStaysPendingUntilItHasReadEverySegment() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();

    // The background tasks do not run, as on a slow disk.
    for (int index = 0; index < 2 * CheckSchedule.MAX_OPENING_TICK_COUNT; index++) {
      store.store.runMaintenance();
    }

    assertThat(store.store.requestFeedCheck(CHANNEL, ALICE)).isTrue();
    store.advanceTime(60);
    assertThat(store.store.requestFeedCheck(CHANNEL, ALICE)).isFalse();
  }

  @Test
  void reportsSlowOpeningCheckOnlyWhileItIsRequested() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.store.requestFeedCheck(CHANNEL, ALICE);

    for (int index = 0; index < 60; index++) {
      store.store.runMaintenance();
    }
    assertThat(store.failures).isEmpty();

    for (int index = 0; index < 30; index++) {
      store.store.requestFeedCheck(CHANNEL, ALICE);
      store.store.runMaintenance();
    }
    assertThat(store.failures).hasSize(1);
  }

  @Test
  void slowReadDelaysNoOpeningCheckOfAnotherLog() throws IOException {
    ChannelId other = new ChannelId(8);
    store.store.openLog(other).appendRange(TestMessage.toRange(feed.subList(0, 1)));
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.store.openLog(other);
    store.runTasks();
    List<Boolean> pendingResults = new ArrayList<>();
    // The rest of the store runs inside the first read, which therefore has not returned.
    store.disk.isUnreadable =
        path -> {
          store.disk.isUnreadable = unused -> false;
          pendingResults.add(store.store.requestFeedCheck(other, ALICE));
          store.runTasks();
          pendingResults.add(store.store.requestFeedCheck(other, ALICE));
          return false;
        };

    store.store.requestFeedCheck(CHANNEL, ALICE);
    store.runTasks();

    assertThat(pendingResults).containsExactly(true, false);
  }

  @Test
  void findsLaterDamageWithinADay() throws IOException {
    store.appendSingly(feed);
    store.advanceTime(100);
    damageFirstSegment();

    store.advanceTime(CheckSchedule.PASS_INTERVAL_TICK_COUNT);

    assertThat(store.getLog().contains(head.getPosition())).isFalse();
  }

  @Test
  void keepsHoldersThatWereUnreadableAtAStartAndInAMerge() throws IOException {
    savePosts(1, 10);
    store.close();
    List<Path> runs = TestStore.listFiles(store.directory, ".*run");
    assertThat(runs).isNotEmpty();
    store.disk.isUnreadable = runs::contains;
    store.openStore();

    assertThatThrownBy(() -> store.store.getOutbox().getHolders(CHANNEL, 1))
        .hasMessageContaining("Input/output error");
    savePosts(11, 60);

    store.disk.isUnreadable = path -> false;
    for (int postId = 1; postId <= 60; postId++) {
      assertThat(store.store.getOutbox().getHolders(CHANNEL, postId)).containsExactly(BOB);
    }
  }

  @Test
  void skipsHoldersThatStayUnreadableWithoutDroppingThem() throws IOException {
    savePosts(1, 10);
    store.close();
    List<Path> runs = TestStore.listFiles(store.directory, ".*run");
    store.disk.isUnreadable = runs::contains;
    store.openStore();

    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    assertThat(store.store.getOutbox().containsPost(CHANNEL, 999)).isFalse();
    savePosts(11, 60);
    store.disk.isUnreadable = path -> false;
    assertThat(store.store.getOutbox().getHolders(CHANNEL, 1)).containsExactly(BOB);
  }

  @Test
  void skipsTombstonesThatStayUnreadable() throws IOException {
    store.appendSingly(feed);
    store.pruneBefore(store.getLog().getAppendPosition());
    store.restartStore();
    store.disk.isUnreadable = path -> path.toString().endsWith(Tombstones.SUFFIX);
    assertThatThrownBy(() -> store.getLog().findRepeatMarks(head.post(), null))
        .hasMessageContaining("Input/output error");

    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    assertThat(store.getLog().findRepeatMarks(head.post(), null))
        .isEqualTo(
            HeaderExtension.encodeRepeatMarks(true, false, List.of())
                .concat(HeaderExtension.encodeUncheckedLength(head.sequence())));
    store.disk.isUnreadable = path -> false;
    assertThat(store.getLog().findRepeatMarks(head.post(), null))
        .isEqualTo(HeaderExtension.encodeRepeatMarks(true, true, List.of()));
  }

  @Test
  void opensAndRepairsLogWhoseOnlySegmentStaysUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.restartStore();
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);
    store.getLog();
    store.advanceTime(2 * ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    store.appendSingly(feed.subList(0, 3));

    store.restartStore();
    store.assertDelivered(feed.subList(0, 3));
  }

  @Test
  void failsOpeningWhileUnindexedRecordsAreUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.restartStore();
    store.deleteFiles(".*index");
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);

    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    store.disk.unreadableFile = null;
    store.assertDelivered(feed.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLogUsableWhileHeadBelowDamageIsUnreadable(boolean isPermanent) throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    SegmentDirectory segments = store.listSegments();
    Path second = segments.getSegmentPath(segments.findEndPosition(0));
    Files.write(second, new byte[(int) Files.size(second)]);
    store.disk.unreadableFile = segments.getSegmentPath(0);
    store.getLog();
    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT - 1);
    store.restartStore();
    assertThat(store.getLog().getHeads()).isEmpty();

    store.disk.unreadableFile = isPermanent ? store.disk.unreadableFile : null;
    store.advanceTime(2 * ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    assertThat(store.getLog().getHeads()).hasSize(isPermanent ? 0 : 1);
    assertThat(store.getLog().getDamagedFeedLength(ALICE)).isEqualTo(feed.size());
    store.appendChain(feed);
    store.syncStore();
    store.assertDelivered(feed);
    assertThat(store.getLog().getDamagedFeedLength(ALICE)).isZero();
  }

  @Test
  void withdrawsMessagesAgainIfTheirRepairIsUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.restartStore();
    store.getLog();
    store.disk.isUnreadable = path -> path.toString().endsWith(".segment");
    store.advanceTime(2 * ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);
    store.appendChain(feed.subList(0, 2));
    assertThat(store.getLog().getHeads()).hasSize(1);

    store.advanceTime(CheckSchedule.MAX_RETRY_TICK_COUNT);

    assertThat(store.getLog().getHeads()).isEmpty();
  }

  @Test
  void endsReadAtUnreadableMessageAndWakesReaderAfterTheError() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.advanceTime(10);
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);
    assertThat(store.readMessages()).isEmpty();
    store.runTasks();

    store.disk.unreadableFile = null;
    store.deliveryCount = 0;
    store.advanceTime(1);

    assertThat(store.deliveryCount).isPositive();
    store.assertDelivered(feed);
  }

  @Test
  void opensLogWithTornTailOnceItsIndexFileHasStayedUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.restartStore();
    Files.write(store.listSegments().getSegmentPath(0), new byte[50], StandardOpenOption.APPEND);
    store.disk.unreadableFile = store.listSegments().getIndexPath(0);
    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    store.assertDelivered(feed.subList(0, 2));
  }

  @Test
  void continuesInNewSegmentOnceUnindexedTailHasStayedUnreadable() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    Path segment = store.listSegments().getSegmentPath(0);
    store.appendChain(feed.subList(1, 2));
    store.disk.unreadablePosition = Files.size(segment);
    store.appendChain(feed.subList(2, 3));
    store.restartStore();
    byte[] bytes = Files.readAllBytes(segment);
    store.disk.unreadableFile = segment;
    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);

    store.assertDelivered(feed.subList(0, 2));
    store.appendSingly(feed.subList(2, 4));
    store.restartStore();
    store.assertDelivered(feed.subList(0, 4));
    assertThat(segment).hasBinaryContent(bytes);
  }

  @Test
  @ExpectedFailure(
      bug = "the records from an unreadable sector on are never read again",
      failurePattern = "expected: 4L but was: 3L")
  void recoversUnindexedTailOnceItIsReadableAgain() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    Path segment = store.listSegments().getSegmentPath(0);
    store.appendChain(feed.subList(1, 2));
    store.disk.unreadablePosition = Files.size(segment);
    store.appendChain(feed.subList(2, 3));
    store.restartStore();
    store.disk.unreadableFile = segment;
    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);
    store.appendSingly(TestMessage.createTimedFeed(TestMessage.BOB, 1));

    store.disk.unreadableFile = null;
    store.restartStore();

    assertThat(store.getLog().getMessageCount()).isEqualTo(4);
  }

  @Test
  void givesUpNoRecordWhileAllFilesStayUnreadable() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.disk.isUnreadable = path -> path.startsWith(store.getLogDirectory());

    for (int count = 0; count < 4; count++) {
      assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
      store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);
    }

    store.disk.isUnreadable = path -> false;
    store.assertDelivered(feed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replacesSegmentWhoseFirstRecordStaysUnreadable(int segmentIndex) throws IOException {
    int messageCount = failFirstRecord(segmentIndex);
    Path segment = store.disk.unreadableFile;
    byte[] bytes = Files.readAllBytes(segment);

    Path renamed = openLogAfterTimeout();

    store.assertDelivered(feed.subList(0, messageCount - 1));
    store.appendSingly(feed.subList(messageCount - 1, feed.size()));
    store.disk.unreadableFile = null;
    store.restartStore();
    store.assertDelivered(feed);
    assertThat(renamed).hasBinaryContent(bytes);
    store.pruneBefore(store.getLog().getAppendPosition());
    assertThat(renamed).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoresRenamedSegmentThatIsReadableBeforeAnyAppend(int segmentIndex) throws IOException {
    int messageCount = failFirstRecord(segmentIndex);
    openLogAfterTimeout();
    store.restartStore();
    store.assertDelivered(feed.subList(0, messageCount - 1));

    store.disk.unreadableFile = null;
    store.restartStore();

    store.assertDelivered(feed.subList(0, messageCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void renamesNoSegmentWhileAllFilesStayUnreadable(int segmentIndex) throws IOException {
    int messageCount = failFirstRecord(segmentIndex);
    List<Path> files = TestStore.listFiles(store.directory, ".*");
    store.disk.unreadableFile = null;
    store.disk.isUnreadable = path -> path.startsWith(store.getLogDirectory());

    for (int count = 0; count < 4; count++) {
      assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
      store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);
    }

    assertThat(TestStore.listFiles(store.directory, ".*")).isEqualTo(files);
    store.disk.isUnreadable = path -> false;
    store.assertDelivered(feed.subList(0, messageCount));
  }

  @Test
  void keepsIndexFileOfSegmentThatAPruningCannotRead() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);

    store.pruneBefore(store.getLog().getAppendPosition());

    assertThat(store.getReader().getFloorOffset()).isZero();
    assertThat(store.listSegments().getIndexPath(0)).exists();
  }

  @Test
  void pruningContinuesOnceUnreadableMessagesCountAsLost() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    Path segmentPath = store.listSegments().getSegmentPath(0);
    store.disk.unreadableFile = segmentPath;

    store.pruneBefore(store.getLog().getAppendPosition());
    assertThat(store.getLog().isPruning()).isTrue();
    store.advanceTime(60);

    assertThat(store.getLog().isPruning()).isFalse();
    assertThat(segmentPath).doesNotExist();
  }

  @Test
  void sizeOfClosedLogIncludesRenamedSegment() throws IOException {
    failFirstRecord(0);
    openLogAfterTimeout();
    assertThat(store.store.getLogBytes(CHANNEL)).as("the size while open").isPositive();
    store.close();
    store.openStore();

    assertThat(store.store.getLogBytes(CHANNEL)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoresRenamedSegmentWithoutRestart(int segmentIndex) throws IOException {
    int messageCount = failFirstRecord(segmentIndex);
    openLogAfterTimeout();
    store.advanceTime(60);
    store.assertDelivered(feed.subList(0, messageCount - 1));

    store.disk.unreadableFile = null;
    store.advanceTime(CheckSchedule.MAX_RETRY_TICK_COUNT);

    store.assertDelivered(feed.subList(0, messageCount));
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void appendsRenamedSegmentAfterOtherMessages(int segmentIndex, boolean isRestarted)
      throws IOException {
    int messageCount = failFirstRecord(segmentIndex);
    Path renamed = openLogAfterTimeout();
    List<TestMessage> otherFeed = TestMessage.createTimedFeed(BOB, 21);
    store.appendSingly(otherFeed);
    if (isRestarted) {
      store.restartStore();
      store.getLog();
    }
    store.advanceTime(60);
    boolean wasIncomplete = store.store.hasUnreadableEnd(CHANNEL);

    store.disk.unreadableFile = null;
    store.advanceTime(2 * CheckSchedule.MAX_RETRY_TICK_COUNT);

    List<TestMessage> expected = new ArrayList<>(feed.subList(0, messageCount - 1));
    expected.addAll(otherFeed);
    expected.add(feed.get(messageCount - 1));
    store.assertDelivered(expected);
    assertThat(wasIncomplete).isTrue();
    assertThat(store.store.hasUnreadableEnd(CHANNEL)).isFalse();
    assertThat(renamed).doesNotExist();
    store.restartStore();
    store.assertDelivered(expected);
  }

  @Test
  void repeatsNoMessageOfRenamedSegmentThatPeersHaveSupplied() throws IOException {
    failFirstRecord(0);
    Path renamed = openLogAfterTimeout();
    store.appendSingly(feed);

    store.disk.unreadableFile = null;
    store.advanceTime(2 * CheckSchedule.MAX_RETRY_TICK_COUNT);

    store.assertDelivered(feed);
    assertThat(renamed).doesNotExist();
  }

  @Test
  void keepsRenamedSegmentUntilItsMessagesAreSynced() throws IOException {
    failFirstRecord(0);
    Path renamed = openLogAfterTimeout();
    List<TestMessage> otherFeed = TestMessage.createTimedFeed(BOB, 1);
    store.appendSingly(otherFeed);

    store.disk.unreadableFile = null;
    store.disk.isSyncFailing = true;
    store.advanceTime(3 * CheckSchedule.MAX_RETRY_TICK_COUNT);
    assertThat(renamed).exists();
    store.disk.isSyncFailing = false;
    store.advanceTime(3 * CheckSchedule.MAX_RETRY_TICK_COUNT);

    store.assertDelivered(List.of(otherFeed.get(0), feed.get(0)));
  }

  /** Ends the log with a segment of one unindexed, unreadable record. Returns the message count. */
  private int failFirstRecord(int segmentIndex) throws IOException {
    int messageCount = 0;
    do {
      store.appendChain(List.of(feed.get(messageCount++)));
    } while (store.listSegments().getStartPositions().size() <= segmentIndex);
    store.restartStore();
    SegmentDirectory segments = store.listSegments();
    store.disk.unreadableFile = segments.getSegmentPath(segments.getStartPositions().last());
    return messageCount;
  }

  /** Returns the new path of the unreadable segment, which stays unreadable. */
  private Path openLogAfterTimeout() {
    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
    store.advanceTime(ReadErrorTimeout.LOSS_DELAY_TICK_COUNT - 1);
    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
    store.advanceTime(1);
    store.getLog();
    store.disk.unreadableFile = Path.of(store.disk.unreadableFile + "-unreadable-0");
    return store.disk.unreadableFile;
  }

  private void savePosts(int firstPostId, int lastPostId) {
    for (int postId = firstPostId; postId <= lastPostId; postId++) {
      store.store.getOutbox().markSaved(CHANNEL, postId, List.of(BOB));
      store.syncStore();
    }
  }

  private void failFirstSegment() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    store.disk.unreadableFile = store.listSegments().getSegmentPath(0);
    store.advanceTime(2 * ReadErrorTimeout.LOSS_DELAY_TICK_COUNT);
    assertThat(store.getLog().getHeads()).isEmpty();
  }

  private void damageFirstSegment() throws IOException {
    Path segment = store.listSegments().getSegmentPath(0);
    TestStore.flipByte(segment, (int) Files.size(segment) - 1);
  }
}
