package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Bounded resources, and faults in the checkpoint and its runs. */
class CheckpointTest extends SmallStoreFixture {

  @Test
  void startsWithoutReadingTheHistory() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 1000);
    store.appendSingly(feed);
    store.restartStore();
    store.disk.readBytes = 0;
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(999).getPosition());
    assertThat(store.disk.readBytes).isLessThan(5000);
    assertThat(TestStore.listFiles(store.directory, ".*run")).hasSizeLessThan(20);
    assertThat(store.getLog().getNewestHeader().clock()).isEqualTo(1000);
    assertThat(store.getLog().findOwnPost(3)).isEqualTo(feed.get(2).getPosition());
    assertThat(store.store.findOwnPostIds(CHANNEL, 998, 2000)).containsExactly(998L, 999L, 1000L);
    store.assertDelivered(feed);
  }

  @Test
  void boundsDescriptorsAndMemtablesOfManyChannels() {
    VerifiedRange range = TestMessage.toRange(TestMessage.createTimedFeed(ALICE, 1));
    for (int channel = 0; channel < 200; channel++) {
      store.store.openLog(new ChannelId(channel)).appendRange(range);
    }
    assertThat(store.syncStore()).isNull();
    long weight = 0;
    for (int channel = 0; channel < 200; channel++) {
      assertThat(store.store.getReader(new ChannelId(channel)).read(0, 9, 100)).hasSize(1);
      weight +=
          store.store.getLog(new ChannelId(channel)).getOpenLog().getIndex().getMemtableWeight();
    }
    assertThat(store.disk.openFileCount).isLessThanOrEqualTo(2 * FileCache.MAX_FILE_COUNT + 1);
    assertThat(weight).isLessThanOrEqualTo(TestStore.SMALL_LIMITS.getTotalMemtableBytes());
  }

  @Test
  void keepsAllFeedsInMemoryOnlyAfterTheStart() throws IOException {
    int authorCount = 400;
    for (int author = 1; author <= authorCount; author++) {
      store.appendChain(TestMessage.createTimedFeed(new MemberId(author), 1));
    }
    assertThat(store.syncStore()).isNull();
    store.restartStore();
    ChannelLog log = store.getLog();

    assertThat(countBytesOfLookups(log, authorCount)).isZero();
    for (int tick = 0; tick < 10; tick++) {
      store.store.runMaintenance();
    }
    assertThat(countBytesOfLookups(log, authorCount)).isPositive();
  }

  private long countBytesOfLookups(ChannelLog log, int authorCount) {
    store.disk.readBytes = 0;
    for (int author = 1; author <= authorCount; author++) {
      assertThat(log.countBranches(new MemberId(author))).isOne();
    }
    assertThat(log.countBranches(new MemberId(authorCount + 1))).isZero();
    return store.disk.readBytes;
  }

  @Test
  void postponesCheckpointUntilCatchUpHasEnded() throws IOException {
    store.store.postponeDailyPass();
    Iterator<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 100).iterator();
    for (int count = 0; count < 100 && !isMemtableFull(); count++) {
      store.appendSingly(List.of(feed.next()));
    }
    assertThat(isMemtableFull()).isTrue();

    for (int tick = 0; tick < 3; tick++) {
      assertThat(TestStore.listFiles(store.directory, "checkpoint")).isEmpty();
      store.store.runMaintenance();
      store.runTasks();
    }

    assertThat(TestStore.listFiles(store.directory, "checkpoint")).hasSize(1);
    assertThat(isMemtableFull()).isFalse();
  }

  @Test
  void boundsMemtableDuringLongCatchUp() {
    store.store.postponeDailyPass();

    store.appendSingly(TestMessage.createTimedFeed(ALICE, 200));

    assertThat(getMemtableWeight()).isLessThan(2L * TestStore.SMALL_LIMITS.memtableBytes());
  }

  private boolean isMemtableFull() {
    return getMemtableWeight() >= TestStore.SMALL_LIMITS.memtableBytes();
  }

  private long getMemtableWeight() {
    return store.store.getLog(CHANNEL).getOpenLog().getIndex().getMemtableWeight();
  }

  @Test
  void rejectsPositionAboveHeadWithoutReading() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 2);
    store.appendSingly(feed.subList(0, 1));
    store.store.getLog(CHANNEL).getOpenLog().writeCheckpointNow();
    store.restartStore();
    ChannelLog log = store.getLog();
    store.disk.readBytes = 0;

    assertThat(log.contains(feed.get(1).getPosition())).isFalse();
    assertThat(store.disk.readBytes).isZero();
  }

  @Test
  void listsAndClosesLogThatOnlyReaderHasOpened() {
    store.getReader();
    assertThat(store.store.listOpenLogs()).containsExactly(CHANNEL);
    store.store.closeLog(CHANNEL);
    store.runTasks();
    assertThat(store.store.listOpenLogs()).isEmpty();
  }

  @Test
  void reopensClosedLogForItsReader() {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 2);
    ChannelReader reader = store.getReader();
    ChannelLog log = store.getLog();
    store.appendChain(feed.subList(0, 1));
    long logBytes = store.store.getLogBytes(CHANNEL);
    store.store.closeLog(CHANNEL);
    store.runTasks();
    assertThat(store.disk.openFileCount).isEqualTo(1);
    assertThat(store.store.getLogBytes(CHANNEL)).isEqualTo(logBytes).isPositive();
    assertThat(store.getLog()).isNotSameAs(log);
    store.appendSingly(feed.subList(1, 2));
    assertThat(reader.read(0, 9, 1000)).hasSize(2);
    assertThat(store.store.getDiskUsage().storeBytes()).isGreaterThan(logBytes);
  }

  @Test
  void rebuildsIndexAfterDamageToAnyPartOfIt() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 40);
    store.appendSingly(feed);
    store.close();
    Path backup = directory.resolve("backup");
    TestStore.copyTree(store.directory, backup);
    for (Path file : TestStore.listFiles(backup, "checkpoint|.*run")) {
      for (int position = -1; position < Files.size(file); position += 150) {
        TestStore.copyTree(backup, store.directory);
        Path target = store.directory.resolve(backup.relativize(file));
        if (position < 0) {
          Files.delete(target);
        } else {
          TestStore.flipByte(target, position);
        }
        store.openStore();
        try {
          assertReadable(feed);
        } catch (StoreException e) {
          store.runTasks();
          assertReadable(feed);
        }
        store.close();
      }
    }
  }

  @Test
  void keepsMessagesWhenCheckpointStopsAtAnyWrite() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 20);
    store.appendSingly(feed.subList(0, 11));
    store.close();
    Path backup = directory.resolve("backup");
    TestStore.copyTree(store.directory, backup);
    for (int freeBytes = 0; freeBytes < 2000; freeBytes += 23) {
      TestStore.copyTree(backup, store.directory);
      store.openStore();
      store.appendChain(feed.subList(11, 12));
      store.disk.freeBytes = freeBytes;
      assertThat(store.syncStore()).isNull();
      store.disk.freeBytes = Long.MAX_VALUE;
      if (freeBytes % 2 == 0) {
        store.restartStore();
      }
      store.appendSingly(feed.subList(12, 20));
      store.restartStore();
      assertReadable(feed);
      store.close();
    }
    assertThat(store.failures).isNotEmpty().allMatch(StoreException::isDiskFull);
  }

  @Test
  void servesFromFullDiskWithoutCheckpoint() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 40);
    store.appendSingly(feed);
    store.disk.freeBytes = 0;
    store.rebuildIndex();
    assertReadable(feed);
    assertThat(store.readRanges(feed.get(39), 1).status()).isEqualTo(ReadStatus.OK);
  }

  @Test
  void keepsOffsetsWhenAllSegmentsAndHeadersAreLost() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 21);
    store.appendSingly(feed);
    store.close();
    for (Path file : TestStore.listFiles(store.directory, ".*(segment|index)")) {
      Files.delete(file);
    }
    store.openStore();
    assertThat(store.getLog().getHeads()).isEmpty();
    assertThat(store.getReader().getMessageCount()).isEqualTo(21);
    store.appendChain(feed);
    store.restartStore();
    assertReadable(feed);
  }

  @Test
  void reportsTransientFailureAsRetry() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 10);
    store.appendSingly(feed.subList(0, 9));
    store.restartStore();
    assertThat(store.readRanges(feed.get(9), 1).status()).isEqualTo(ReadStatus.NOT_FOUND);
    store.disk.isOpenFailing = true;
    assertThat(store.readRanges(feed.get(8), 1).status()).isEqualTo(ReadStatus.RETRY);
    store.disk.isOpenFailing = false;
    assertThat(store.readRanges(feed.get(8), 1).status()).isEqualTo(ReadStatus.OK);
    assertThat(store.damageCount).isZero();
  }

  @Test
  void readsOnAnotherThreadDuringCheckpointsAndPruning() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 1500);
    ChannelReader reader = store.getReader();
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> reading =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                try {
                  for (StoredMessage message : reader.read(reader.getFloorOffset(), 100, 100_000)) {
                    assertThat(message.postId()).isEqualTo(message.offset());
                    assertThat(reader.findOffset(CAROL, message.sequence()))
                        .isIn(message.offset(), ChannelReader.BELOW_FLOOR);
                  }
                  assertThat(reader.readHistory(null, 200, 100_000).hasDamage()).isFalse();
                } catch (PrunedOffsetException expected) {
                  // The floor has risen since it was read.
                }
              }
            });
    try {
      for (int start = 0; start < feed.size(); start += 20) {
        store.appendSingly(feed.subList(start, start + 20));
        store.pruneBefore(store.getLog().getAppendPosition() - 20_000);
      }
    } finally {
      isFinished.set(true);
    }
    reading.join();
    assertThat(store.failures).isEmpty();
    assertThat(store.damageCount).isZero();
  }

  @Test
  void appendsAfterCheckpointedRecordIsCutAndIndexFileIsLost() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 3);
    store.appendSingly(feed);
    store.close();
    Path segment = store.listSegments().getSegmentPath(0);
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), (int) Files.size(segment) - 1));
    Files.delete(store.listSegments().getIndexPath(0));
    store.openStore();
    store.appendSingly(feed.subList(2, 3));
    store.restartStore();
    assertReadable(feed);
  }

  private void assertReadable(List<TestMessage> feed) {
    store.assertDelivered(feed);
    assertThat(store.getReader().readHistory(null, 100, 100_000).messages()).hasSameSizeAs(feed);
    for (TestMessage message : feed) {
      assertThat(store.getLog().findOwnPost(message.post().id())).isEqualTo(message.getPosition());
    }
  }
}
