package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frequent rounds sync one file, and lose no more than rounds that sync each file. */
class WriteAheadLogTest {
  private static final int GENERATION_ROUND_COUNT = 8;

  private final List<TestMessage> feed = TestMessage.createTimedFeed(BOB, 40);
  private final List<Path> syncedPaths = new ArrayList<>();
  private TestStore store;
  private Path wal;
  private Path segment;
  private int roundCount;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store =
        new TestStore(
            directory,
            StoreLimits.DEFAULT.withWal(
                new WriteAheadLog.Limits(1, GENERATION_ROUND_COUNT * 4096)));
    wal = store.directory.resolve(WriteAheadLog.FILE_NAME);
    runRounds(1);
    segment = store.listSegments().getSegmentPath(0);
    store.disk.syncListener = syncedPaths::add;
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  /** Appends to one file of each kind. */
  private void writeRound() {
    byte[] value = {(byte) ++roundCount};
    store.appendChain(List.of(feed.get(roundCount - 1)));
    store.store.writeState("key", value);
    store.store.getChannelState(CHANNEL).writeValue("key", value);
    store.store.getOutbox().addPost(CHANNEL, new Post(roundCount, ByteBuffer.wrap(value)));
  }

  private void runRounds(int count) {
    for (int index = 0; index < count; index++) {
      writeRound();
      assertThat(store.syncStore()).isNull();
    }
  }

  /** Drops each byte that no sync of its own file has covered. */
  private void losePower(boolean keepsSizes) throws IOException {
    store.close();
    for (Path file : TestStore.listFiles(store.directory, ".*\\.segment|state|outbox|wal")) {
      dropUnsyncedBytes(file, keepsSizes);
    }
    store.openStore();
  }

  private void dropUnsyncedBytes(Path file, boolean keepsSize) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      long size = output.length();
      output.setLength(Math.min(size, store.disk.syncedSizes.getOrDefault(file, 0L)));
      output.setLength(keepsSize ? size : output.length());
    }
  }

  private void assertAllRoundsStored() {
    store.assertDelivered(feed.subList(0, roundCount));
    assertThat(store.store.readState("key")).containsExactly(roundCount);
    assertThat(store.store.getChannelState(CHANNEL).readValue("key")).containsExactly(roundCount);
    assertThat(store.store.getOutbox().getPendingPosts(CHANNEL)).hasSize(roundCount);
  }

  @Test
  void roundSyncsOneFileForAllChannels() {
    runRounds(1);
    for (int messageIndex = 0; messageIndex < 2; messageIndex++) {
      syncedPaths.clear();
      for (int index = 100; index < 110; index++) {
        store
            .store
            .openLog(new ChannelId(index))
            .appendRange(TestMessage.toRange(List.of(feed.get(messageIndex))));
      }
      runRounds(1);
    }

    assertThat(syncedPaths).containsExactly(wal);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        1,
        GENERATION_ROUND_COUNT,
        GENERATION_ROUND_COUNT + 1,
        3 * GENERATION_ROUND_COUNT + 3
      })
  void powerLossKeepsEverySyncedWrite(int count) throws IOException {
    for (boolean keepsSizes : new boolean[] {true, false}) {
      runRounds(keepsSizes ? count : 3);

      losePower(keepsSizes);
      assertAllRoundsStored();
      losePower(keepsSizes);
      store.advanceTime(1);
      losePower(keepsSizes);

      assertAllRoundsStored();
    }
    assertThat(store.failures).isEmpty();
  }

  @Test
  void generationsReuseTheFile() throws IOException {
    runRounds(3 * GENERATION_ROUND_COUNT + 1);

    assertThat(Files.size(wal)).isEqualTo(GENERATION_ROUND_COUNT * 4096);
    assertThat(syncedPaths).filteredOn(segment::equals).hasSize(3);
  }

  @Test
  void idleStoreSyncsItsFilesAndDeletesTheLog() throws IOException {
    runRounds(3);

    store.advanceTime(3);

    assertThat(wal).doesNotExist();
    losePower(false);
    assertAllRoundsStored();
  }

  @Test
  void longAppendIsWrittenOnce() {
    store.appendChain(
        TestMessage.createChain(BOB, feed.get(0), 100, 2, WriteAheadLog.MAX_ENTRY_BYTES / 2));

    store.syncStore();

    assertThat(syncedPaths).containsExactly(segment);
  }

  @Test
  void failedSyncOfTheLogLeavesTheRoundToTheFiles() throws IOException {
    runRounds(2);
    store.disk.unsyncableDirectory = wal;

    runRounds(3);

    assertThat(store.failures).hasSize(1);
    assertThat(wal).doesNotExist();
    losePower(false);
    assertAllRoundsStored();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedFlushKeepsTheEntriesUntilTheirFileIsSynced(boolean losesPower) throws IOException {
    runRounds(3);
    store.disk.unsyncableDirectory = segment;
    store.advanceTime(20);
    assertThat(store.failures).isNotEmpty();
    store.appendChain(List.of(feed.get(roundCount)));
    dropUnsyncedBytes(segment, true); // The operating system may drop the pages of a failed sync.

    assertThat(store.syncStore()).isNotNull();

    assertAllRoundsStored();
    if (losesPower) {
      losePower(false);
    }
    store.disk.unsyncableDirectory = null;
    store.advanceTime(5);
    assertThat(wal).doesNotExist();
    losePower(false);
    assertAllRoundsStored();
  }

  @Test
  void hungSyncOfTheLogStillDeliversAndAnswersLater() {
    runRounds(1);
    List<StoreException> results = new ArrayList<>();
    // The rest of the store runs inside the sync, which therefore has not returned.
    store.disk.syncListener =
        path -> {
          store.disk.syncListener = syncedPaths::add;
          store.advanceTime(10);
          assertThat(store.getReader().getMessageCount()).isEqualTo(roundCount);
          assertThat(store.store.isSyncHung(CHANNEL)).isTrue();
        };
    writeRound();

    store.store.syncWrites(results::add);
    store.runTasks();

    assertThat(results).containsExactly((StoreException) null);
    runRounds(1);
  }

  @Test
  void entriesOfARewrittenFileAreNotReplayed() throws IOException {
    StateStore values = store.store.getOutbox().getStateCopies();
    values.writeValue("first", new byte[1]);
    rewriteOutbox();
    values.writeValue("second", new byte[] {1});
    store.syncStore();
    values.writeValue("second", new byte[] {2});
    rewriteOutbox();

    store.restartStore();

    assertThat(store.store.getOutbox().getStateCopies().readValue("second")).containsExactly(2);
    assertThat(store.store.getOutbox().getHolders(CHANNEL, 100)).containsExactly(BOB);
  }

  private void rewriteOutbox() {
    store.store.getOutbox().addPost(CHANNEL, new Post(100, ByteBuffer.allocate(1)));
    store.store.getOutbox().markSaved(CHANNEL, 100, List.of(BOB));
    store.pruneBefore(0);
  }

  @Test
  void replayCreatesNoFileAndContinuesNoOlderCopy() throws IOException {
    store.close();
    byte[] olderSegment = Files.readAllBytes(segment);
    store.openStore();
    runRounds(GENERATION_ROUND_COUNT + 3);
    store.close();
    store.deleteFiles("state|.*\\.index");
    Files.write(segment, olderSegment);

    store.openStore();
    store.advanceTime(1);

    assertThat(segment).hasBinaryContent(olderSegment);
    assertThat(store.store.readState("key")).isNull();
    assertThat(wal).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesBeyondAnOlderCopyOverwriteNoLaterRecord(boolean losesPower) throws IOException {
    store.close();
    byte[] olderSegment = Files.readAllBytes(segment);
    store.openStore();
    runRounds(GENERATION_ROUND_COUNT + 3);
    store.close();
    store.deleteFiles(".*\\.index");
    Files.write(segment, olderSegment);
    store.openStore();
    List<TestMessage> later = TestMessage.createChain(BOB, feed.get(0), 100, 30, 200);

    store.appendSingly(later);
    assertThat(store.syncStore()).isNull();
    if (losesPower) {
      losePower(false);
    }
    store.advanceTime(5);
    store.restartStore();

    List<TestMessage> expected = new ArrayList<>(feed.subList(0, 1));
    expected.addAll(later);
    store.assertDelivered(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesOverwriteNoBackupOfAnotherHistory(boolean isReadOnly, @TempDir Path backups)
      throws IOException {
    store.advanceTime(5);
    store.close();
    TestStore.copyTree(store.directory, backups.resolve("older"));
    store.openStore();
    List<TestMessage> expected = new ArrayList<>(feed.subList(0, 1));
    expected.addAll(TestMessage.createChain(BOB, feed.get(0), 100, 30, 200));
    store.appendSingly(expected.subList(1, expected.size()));
    store.advanceTime(5);
    store.close();
    TestStore.copyTree(store.directory, backups.resolve("newer"));
    TestStore.copyTree(backups.resolve("older"), store.directory);
    store.openStore();
    runRounds(5);
    store.close();
    Files.copy(wal, backups.resolve("newer").resolve(wal.getFileName()));
    TestStore.copyTree(backups.resolve("newer"), store.directory);
    store.disk.isReadOnly = isReadOnly;

    store.openStore();
    store.assertDelivered(expected);
    store.advanceTime(5);
    store.restartStore();

    store.assertDelivered(expected);
  }

  @Test
  void entriesReplaceDamagedBytes() throws IOException {
    runRounds(3);
    store.close();
    TestStore.flipByte(segment, (int) Files.size(segment) - 1);

    store.openStore();

    assertAllRoundsStored();
  }

  @Test
  void diskThatAnotherProgramFillsRefusesMessagesWithinASecond() {
    runRounds(1);
    store.disk.fillVolume(store.directory);
    store.disk.capacityBytes += StoreLimits.DEFAULT.getHeadroomBytes() - (1 << 20);

    store.advanceTime(1);

    assertThatThrownBy(() -> store.appendChain(List.of(feed.get(roundCount))))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void unreadableLogMakesTheStoreReadOnly() throws IOException {
    runRounds(3);
    store.disk.unreadableFile = wal;

    store.restartStore();
    store.advanceTime(10);

    assertThat(store.store.getReadOnlyReason()).contains("'wal' is unreadable");
    store.disk.unreadableFile = null;
    losePower(false);
    assertAllRoundsStored();
  }

  private void makeUnwritable(String fault) {
    store.disk.isReadOnly = fault.equals("read-only");
    store.disk.freeBytes = fault.equals("read-only") ? Long.MAX_VALUE : 0;
    store.disk.writeError = fault.equals("full") ? "No space left on device" : "Input/output error";
  }

  @ParameterizedTest
  @CsvSource({
    "full, false",
    "full, true",
    "read-only, false",
    "read-only, true",
    "write error, false"
  })
  void unwritableFilesAreReadWithTheirEntries(String fault, boolean keepsSizes) throws IOException {
    runRounds(3);
    store.close();
    store.deleteFiles(keepsSizes ? ".*\\.index" : "");
    makeUnwritable(fault);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      losePower(keepsSizes);
      assertAllRoundsStored();
      store.advanceTime(30);
      assertAllRoundsStored();
      assertThat(store.readRanges(feed.get(roundCount - 1), 1).ranges()).isNotEmpty();
      assertThat(wal).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void appendsContinueTheEntriesOnceThereIsSpace(int idleSecondCount) throws IOException {
    runRounds(3);
    makeUnwritable("full");
    losePower(false);
    assertAllRoundsStored();
    assertThat(store.syncStore()).isNull();
    assertThatThrownBy(() -> store.store.writeState("key", new byte[1]))
        .isInstanceOf(StoreException.class);

    store.disk.freeBytes = Long.MAX_VALUE;
    store.advanceTime(idleSecondCount);
    runRounds(2);

    assertAllRoundsStored();
    losePower(false);
    assertAllRoundsStored();
    store.advanceTime(10);
    assertThat(wal).doesNotExist();
    losePower(false);
    assertAllRoundsStored();
  }

  @Test
  void fileThatReplacesAnUnwritableOneIsReadWithoutItsEntries() throws IOException {
    runRounds(3);
    store.disk.unwritableSuffix = "outbox";
    losePower(false);
    Path outbox = store.directory.resolve("outbox");
    byte[] replacement = new byte[16];

    Files.write(outbox, replacement);

    FileCache files = store.store.getContext().files();
    assertThat(files.readFileBytes(outbox)).isEqualTo(replacement.length);
    assertThat(files.readBytes(outbox, 0, 4096)).isEqualTo(ByteBuffer.wrap(replacement));
  }

  /** The first batch has either one page, which then is all that is lost, or several. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3 * 4096})
  void damagedFirstPageCostsNoLaterPage(int valueBytes) throws IOException {
    store.advanceTime(5);
    store.store.writeState("first", new byte[1]);
    store.syncStore();
    store.store.writeState("second", new byte[valueBytes]);
    store.syncStore();
    for (int index = 0; index < 2; index++) {
      store.appendSingly(List.of(feed.get(roundCount++)));
    }
    store.close();
    try (RandomAccessFile output = new RandomAccessFile(wal.toFile(), "rw")) {
      output.write(new byte[4096]);
    }

    losePower(false);

    store.assertDelivered(feed.subList(0, roundCount));
    assertThat(store.store.readState("second") != null).isEqualTo(valueBytes > 1);
  }

  @Test
  void newReserveIsSynced() {
    store.advanceTime(1);

    assertThat(store.disk.syncedSizes)
        .containsEntry(
            store.directory.resolve("reserve"), (long) StoreLimits.DEFAULT.getReserveBytes());
  }
}
