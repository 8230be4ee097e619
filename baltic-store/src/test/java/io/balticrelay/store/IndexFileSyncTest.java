package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.log.DiskChannelLog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss changes no offset that a checkpoint covers, or of a segment with known damage. */
class IndexFileSyncTest {
  private static final int MESSAGE_COUNT = 20;
  private static final int SMALL_SEGMENT_BYTES = 2000;
  private static final int LARGE_SEGMENT_BYTES = 1 << 20;

  private final List<TestMessage> feed =
      TestMessage.createTimedFeed(TestMessage.BOB, MESSAGE_COUNT);

  @TempDir Path directory;
  private TestStore store;
  private Path segment;
  private long expectedPrefixHash;

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  /** A recovery resumes after the checkpoint, and so would never notice a hole before it. */
  @Test
  void checkpointSyncsTheIndexFilesThatItCovers() throws IOException {
    store = new TestStore(directory, SMALL_SEGMENT_BYTES);
    store.appendSingly(feed);

    store.store.getLog(TestStore.CHANNEL).getOpenLog().requestCheckpoint();
    store.runTasks();

    List<Path> indexFiles = TestStore.listFiles(store.directory, ".*\\.index");
    assertThat(indexFiles).hasSizeGreaterThan(1);
    for (Path file : indexFiles) {
      assertThat(store.disk.syncedSizes).containsEntry(file, Files.size(file));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void keepsOffsetsAfterStartWithTruncatedSegment(int segmentBytes) throws IOException {
    createLog(segmentBytes);
    truncateFile(segment, Files.size(segment) / 2);
    store.openStore();
    assertOffsetsUnchanged();

    simulatePowerLoss();

    assertOffsetsUnchanged();
    store.appendChain(feed);
    assertThat(store.syncStore()).isNull();
    store.assertDelivered(feed);
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void keepsOffsetsAfterCheckFindsOverwrittenSegment(int segmentBytes) throws IOException {
    createLog(segmentBytes);
    Files.write(segment, new byte[(int) Files.size(segment)]);
    store.openStore();
    assertOffsetsUnchanged();
    store.advanceTime(60);
    assertThat(store.damageCount).isPositive();

    simulatePowerLoss();

    assertOffsetsUnchanged();
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void keepsOffsetsAfterCheckFindsUnreadableSegment(int segmentBytes) throws IOException {
    createLog(segmentBytes);
    store.openStore();
    assertOffsetsUnchanged();
    store.disk.unreadableFile = segment;
    store.disk.unreadablePosition = Files.size(segment) / 2;
    store.advanceTime(60);
    assertThat(store.damageCount).isPositive();

    simulatePowerLoss();

    assertOffsetsUnchanged();
  }

  @Test
  void keepsOffsetsAfterStartWithUnreadableSegment() throws IOException {
    createLog(LARGE_SEGMENT_BYTES);
    store.disk.unreadableFile = segment;
    store.openStore();
    assertOffsetsUnchanged();

    simulatePowerLoss();

    assertOffsetsUnchanged();
  }

  @Test
  void opensTruncatedLogWhileSyncOfIndexFileFails() throws IOException {
    createLog(LARGE_SEGMENT_BYTES);
    truncateFile(segment, Files.size(segment) / 2);
    store.disk.unsyncableDirectory = store.getLogDirectory();
    store.openStore();

    assertOffsetsUnchanged();
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void keepsOffsetsAfterPowerLossBelowCheckpoint(int segmentBytes) throws IOException {
    createLog(segmentBytes);
    store.openStore();
    writeCheckpoint();

    zeroUnsyncedIndexBytes();

    assertOffsetsSurviveSegmentLoss();
  }

  @Test
  void keepsOffsetsAfterPowerLossInIndexFileCompletedBelowCheckpoint() throws IOException {
    createLog(LARGE_SEGMENT_BYTES);
    store.openStore();
    writeCheckpoint();
    Path index = store.listSegments().getIndexPath(0);
    truncateFile(index, 0);
    store.disk.syncedSizes.remove(index);
    store.openStore();
    assertOffsetsUnchanged();
    store.close();

    zeroUnsyncedIndexBytes();

    assertOffsetsSurviveSegmentLoss();
  }

  /** Leaves a closed store whose checkpoint covers all messages. */
  private void writeCheckpoint() throws IOException {
    ((DiskChannelLog) store.getLog()).getOpenLog().requestCheckpoint();
    store.runTasks();
    store.close();
    assertThat(store.getLogDirectory().resolve(Checkpoint.FILE_NAME)).exists();
  }

  /** Simulates a power loss that keeps the sizes of the index files, but no unsynced byte. */
  private void zeroUnsyncedIndexBytes() throws IOException {
    for (Path index : TestStore.listFiles(store.directory, ".*\\.index")) {
      byte[] bytes = Files.readAllBytes(index);
      int syncedBytes = store.disk.syncedSizes.getOrDefault(index, 0L).intValue();
      Arrays.fill(bytes, syncedBytes, bytes.length, (byte) 0);
      Files.write(index, bytes);
    }
  }

  /** Starts from the checkpoint, and then rebuilds without it and the first segment's headers. */
  private void assertOffsetsSurviveSegmentLoss() throws IOException {
    store.openStore();
    assertOffsetsUnchanged();
    Files.write(segment, new byte[(int) Files.size(segment)]);
    store.rebuildIndex();
    assertOffsetsUnchanged();
  }

  /** Leaves a closed store without a checkpoint, as a process crash does. */
  private void createLog(int segmentBytes) throws IOException {
    store = new TestStore(directory.resolve("store"), segmentBytes);
    store.appendSingly(feed);
    expectedPrefixHash = store.getReader().getPrefixHash(MESSAGE_COUNT);
    segment = store.listSegments().getSegmentPath(0);
    store.close();
    store.deleteFiles(Checkpoint.FILE_NAME);
  }

  /** Restarts without the unsynced bytes of the index files. */
  private void simulatePowerLoss() throws IOException {
    store.close();
    store.deleteFiles(Checkpoint.FILE_NAME);
    for (Path index : TestStore.listFiles(store.directory, ".*\\.index")) {
      truncateFile(index, store.disk.syncedSizes.getOrDefault(index, 0L));
    }
    store.openStore();
  }

  private void assertOffsetsUnchanged() {
    assertThat(store.getReader().getMessageCount()).isEqualTo(MESSAGE_COUNT);
    assertThat(store.getReader().getPrefixHash(MESSAGE_COUNT)).isEqualTo(expectedPrefixHash);
  }

  private static void truncateFile(Path path, long fileBytes) throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      file.truncate(fileBytes);
    }
  }
}
