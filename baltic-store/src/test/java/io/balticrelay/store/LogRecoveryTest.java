package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRecoveryTest {
  private final List<TestMessage> alice = TestMessage.createChain(ALICE, null, 100, 4, 5);
  private final List<TestMessage> bob = TestMessage.createChain(BOB, null, 200, 2, 5);
  private final List<List<TestMessage>> records =
      List.of(alice.subList(0, 2), bob.subList(0, 1), alice.subList(2, 4), bob.subList(1, 2));
  private final List<Integer> recordEnds = new ArrayList<>();
  private TestStore store;
  private Path segment;
  private Path index;
  private byte[] segmentBytes;
  private byte[] indexBytes;

  @BeforeEach
  void writeLog(@TempDir Path directory) throws IOException {
    store = new TestStore(directory);
    segment = store.listSegments().getSegmentPath(0);
    index = store.listSegments().getIndexPath(0);
    for (List<TestMessage> record : records) {
      store.appendChain(record);
      recordEnds.add((int) Files.size(segment));
      if (recordEnds.size() == 1) {
        store.syncStore();
      }
    }
    store.syncStore();
    segmentBytes = Files.readAllBytes(segment);
    indexBytes = Files.readAllBytes(index);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void keepsWholeRecordsAfterCrashAtEveryByte() throws IOException {
    for (int size = 0; size <= segmentBytes.length; size++) {
      int tornSize = size;
      byte[] torn = Arrays.copyOf(segmentBytes, size);
      int recordCount = (int) recordEnds.stream().filter(end -> end <= tornSize).count();
      replaceFiles(torn, new byte[0]);
      store.assertDelivered(getMessages(recordCount));
      assertRepairRestoresOffsets();
    }
  }

  @Test
  void ignoresZerosAfterLastRecord() throws IOException {
    replaceFiles(Arrays.copyOf(segmentBytes, 8192), Arrays.copyOf(indexBytes, 4096));
    assertRepairRestoresOffsets();
  }

  @Test
  void rebuildsIndexThatIsCutOrDamagedAtEveryByte() throws IOException {
    for (int position = 0; position < indexBytes.length; position++) {
      for (byte[] broken :
          List.of(Arrays.copyOf(indexBytes, position), flipByte(indexBytes, position))) {
        replaceFiles(segmentBytes, broken);
        store.assertDelivered(getMessages(records.size()));
        assertThat(index).hasBinaryContent(indexBytes);
      }
    }
  }

  @Test
  void keepsOffsetsAfterDamageAtEveryByte() throws IOException {
    for (int position = 0; position < segmentBytes.length; position++) {
      replaceFiles(flipByte(segmentBytes, position), indexBytes);
      store.assertDelivered(getMessages(records.size()).subList(0, store.readMessages().size()));
      store.runTasks();
      assertThat(store.getReader().getMessageCount()).isEqualTo(6);
      assertRepairRestoresOffsets();
    }
  }

  @Test
  void keepsOffsetsWhenSyncedSegmentIsCutAtEveryByte() throws IOException {
    for (int size = 0; size < segmentBytes.length; size++) {
      replaceFiles(Arrays.copyOf(segmentBytes, size), indexBytes);
      assertThat(store.getLog().getMessageCount()).isLessThan(6);
      assertRepairRestoresOffsets();
    }
  }

  @Test
  void dropsOnlyDamagedFeedFromVector() throws IOException {
    replaceFiles(flipByte(segmentBytes, recordEnds.get(0) - 1), indexBytes);
    assertThat(store.getLog().readRange(alice.get(3).getPosition(), 1, 4, 1000)).isNull();
    assertThat(store.damageCount).isZero();
    store.runTasks();

    assertThat(store.damageCount).isEqualTo(1);
    assertThat(store.getLog().getHeads()).containsExactly(bob.get(1).getPosition());
    assertThat(store.getLog().findOwnPost(100)).isNull();

    assertThat(store.readMessages()).isEmpty();

    store.appendChain(records.get(0));
    assertThat(store.getLog().getHeads(ALICE)).containsExactly(alice.get(3).getPosition());
    store.assertDelivered(getMessages(records.size()));
  }

  @Test
  void keepsRecordsBehindDamagedBodyWithoutIndex() throws IOException {
    replaceFiles(flipByte(segmentBytes, recordEnds.get(0) - 1), new byte[0]);
    store.getLog();
    store.restartStore();
    assertThat(store.getLog().getHeads()).containsExactly(bob.get(1).getPosition());
    assertRepairRestoresOffsets();
  }

  @Test
  void cutsUnsyncedRecordsBehindTornOne() throws IOException {
    replaceFiles(flipByte(segmentBytes, recordEnds.get(1) - 1), new byte[0]);
    assertThat(store.getReader().getMessageCount()).isEqualTo(2);
    assertRepairRestoresOffsets();
  }

  @Test
  void remembersDamageAfterAppendAndRestart() throws IOException {
    int position = recordEnds.get(3) - 1;
    for (byte[] broken :
        List.of(Arrays.copyOf(segmentBytes, position), flipByte(segmentBytes, position))) {
      replaceFiles(broken, indexBytes);
      store.readMessages();
      store.runTasks();
      store.appendChain(TestMessage.createChain(ALICE, alice.get(3), 104, 1, 5));
      store.restartStore();
      assertThat(store.getLog().getHeads(BOB)).containsExactly(bob.get(0).getPosition());
    }
  }

  @Test
  void findsOwnPostOnIntactBranch() throws IOException {
    replaceFiles(flipByte(segmentBytes, recordEnds.get(2) - 1), indexBytes);
    store.readMessages();
    store.runTasks();
    TestMessage resigned = TestMessage.create(ALICE, alice.get(1), 103, 5);
    store.appendChain(List.of(resigned));
    assertThat(store.getLog().findOwnPost(103)).isEqualTo(resigned.getPosition());
  }

  @Test
  void rebuildsUnreadableIndex() throws IOException {
    store.disk.unreadableFile = index;
    store.restartStore();
    store.assertDelivered(getMessages(records.size()));
  }

  @Test
  void syncsUnindexedRecordsBeforeTheyAreVisible() throws IOException {
    replaceFiles(segmentBytes, new byte[0]);
    store.disk.syncedSizes.clear();
    assertThat(store.getReader().getMessageCount()).isEqualTo(6);
    assertThat(store.disk.syncedSizes)
        .containsEntry(segment, (long) segmentBytes.length)
        .containsKeys(segment.getParent(), store.directory);
  }

  @Test
  void doesNotTreatDescriptorLimitAsDamage() throws IOException {
    store.restartStore(); // Recent records need no descriptor.
    store.getLog();
    store.disk.isOpenFailing = true;
    assertThat(store.getLog().readRange(alice.get(3).getPosition(), 1, 4, 1000)).isNull();
    assertThatThrownBy(store::readMessages).hasMessageContaining("Too many open files");
    store.runTasks();
    assertThat(store.getLog().getMessageCount()).isEqualTo(6);
  }

  /** Supplies the records in another order of authors, which must not change earlier offsets. */
  private void assertRepairRestoresOffsets() throws IOException {
    List<TestMessage> expected =
        new ArrayList<>(
            getMessages(records.size()).subList(0, (int) store.getReader().getMessageCount()));
    for (List<TestMessage> chain : List.of(bob, alice)) {
      store.appendChain(chain);
      chain.stream().filter(message -> !expected.contains(message)).forEach(expected::add);
    }
    assertThat(store.syncStore()).isNull();
    store.assertDelivered(expected);
    store.restartStore();
    store.assertDelivered(expected);
  }

  private List<TestMessage> getMessages(int recordCount) {
    return records.stream().limit(recordCount).flatMap(List::stream).toList();
  }

  private void replaceFiles(byte[] newSegment, byte[] newIndex) throws IOException {
    store.close();
    TestStore.deleteTree(segment.getParent());
    Files.createDirectory(segment.getParent());
    Files.write(segment, newSegment);
    Files.write(index, newIndex);
    store.openStore();
  }

  private static byte[] flipByte(byte[] bytes, int position) {
    byte[] damaged = bytes.clone();
    damaged[position] ^= 0x55;
    return damaged;
  }

  @Test
  void givesNoSecondOffsetToADamagedPostThatIsSignedAgain() throws IOException {
    replaceFiles(flipByte(segmentBytes, recordEnds.get(3) - 1), indexBytes);
    store.readMessages();
    store.runTasks();
    long messageCount = store.getReader().getMessageCount();
    TestMessage fork = TestMessage.create(BOB, bob.get(0), 300, 5);

    store.appendChain(List.of(fork, TestMessage.create(BOB, fork, bob.get(1).post())));
    store.syncStore();

    assertThat(store.getReader().getMessageCount()).isEqualTo(messageCount + 1);
  }
}
