package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskStoreTest {
  private final List<TestMessage> chain = TestMessage.createChain(ALICE, null, 1, 12, 100);
  @TempDir Path directory;
  private TestStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = new TestStore(directory.resolve("store"), 1000);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void deliversOnlyWhatSyncCovers() {
    store.appendChain(chain.subList(0, 1));
    store.store.syncWrites(failure -> {});
    store.appendChain(chain.subList(1, 2));
    store.assertDelivered(List.of());
    store.runTasks();
    store.assertDelivered(chain.subList(0, 1));
    assertThat(store.deliveryCount).isEqualTo(1);
  }

  @Test
  void sharesOneSyncBetweenOverlappingCalls() throws IOException {
    try (TestStore other = new TestStore(directory.resolve("other"))) {
      other.appendChain(chain.subList(0, 1));
      other.syncStore();
      other.disk.syncCount = 0;
      List<Long> sequences = new ArrayList<>();
      for (TestMessage message : chain.subList(1, 5)) {
        other.appendChain(List.of(message));
        other.store.syncWrites(failure -> sequences.add(message.sequence()));
      }
      other.runTasks();
      assertThat(sequences).containsExactly(2L, 3L, 4L, 5L);
      assertThat(other.disk.syncCount).isEqualTo(2);
    }
  }

  @Test
  void failsEveryRequestWhoseWritesFailedSyncDiscards() {
    List<StoreException> failures = new ArrayList<>();
    store.disk.isSyncFailing = true;
    for (TestMessage message : chain.subList(0, 2)) {
      store.appendChain(List.of(message));
      store.store.syncWrites(failures::add);
    }
    store.tasks.remove().run();
    store.disk.isSyncFailing = false;
    store.runTasks();

    assertThat(failures).hasSize(2).doesNotContainNull();
    assertThat(store.damageCount).isEqualTo(1);
    assertThat(store.getLog().getHeads()).isEmpty();
    store.appendChain(chain);
    assertThat(store.syncStore()).isNull();
    store.assertDelivered(chain);
  }

  @Test
  void recoversWhenSyncOfFullSegmentFails() {
    store.appendChain(chain.subList(0, 11));
    store.disk.isSyncFailing = true;
    store.appendChain(chain);
    assertThat(store.syncStore()).isNotNull();
    assertThat(store.getLog().getHeads()).isEmpty();
    store.disk.isSyncFailing = false;
    store.appendChain(chain);
    assertThat(store.syncStore()).isNull();
    store.assertDelivered(chain);
  }

  @Test
  void endsRangeAtLastSignatureWithinLimits() {
    for (int start = 0; start < chain.size(); start += 3) {
      store.appendChain(chain.subList(start, start + 3));
    }
    FeedPosition head = chain.get(11).getPosition();
    ChannelLog log = store.getLog();
    assertThat(log.readRange(head, 2, 8, 10_000).getLastSequence()).isEqualTo(6);
    assertThat(log.readRange(head, 2, 12, 800).getLastSequence()).isEqualTo(9);
    assertThat(log.readRange(head, 4, 4, 0).getLastSequence()).isEqualTo(6);
    assertThat(log.readRange(head, 13, 13, 800)).isNull();
  }

  @Test
  void servesPrefixOfForkThatExceedsRangeLimits() {
    List<TestMessage> trunk = TestMessage.createChain(BOB, null, 1, 2, Post.MAX_PAYLOAD_BYTES);
    List<TestMessage> fork =
        TestMessage.createChain(BOB, trunk.get(0), 9, 2, Post.MAX_PAYLOAD_BYTES);
    store.appendChain(trunk);
    store.appendChain(fork);
    FeedPosition head = fork.get(1).getPosition();
    assertThat(TestMessage.verifyRange(store.getLog().readRange(head, 1, 3, 0)).getEnd())
        .isEqualTo(trunk.get(1).getPosition());
    assertThat(TestMessage.verifyRange(store.getLog().readRange(head, 2, 3, 0)).getEnd())
        .isEqualTo(head);
  }

  @Test
  void findsNewestOwnPostWithReusedId() {
    TestMessage reused = TestMessage.create(ALICE, chain.get(0), 1, 7);
    store.appendChain(List.of(chain.get(0), reused));
    store.syncStore();
    assertThat(store.getLog().findOwnPost(1)).isEqualTo(reused.getPosition());
    store.assertDelivered(List.of(chain.get(0), reused));
  }

  @Test
  void hashesPrefixBySetOfMessages() throws IOException {
    List<TestMessage> alice = chain.subList(0, 1);
    List<TestMessage> bob = TestMessage.createChain(BOB, null, 1, 1, 100);
    try (TestStore other = new TestStore(directory.resolve("other"))) {
      List.of(alice, bob).forEach(store::appendChain);
      List.of(bob, alice).forEach(other::appendChain);
      store.restartStore();
      other.syncStore();
      assertThat(store.getReader().getPrefixHash(0)).isZero();
      assertThat(store.getReader().getPrefixHash(1))
          .isNotEqualTo(other.getReader().getPrefixHash(1));
      assertThat(store.getReader().getPrefixHash(2)).isEqualTo(other.getReader().getPrefixHash(2));
      assertThatThrownBy(() -> store.getReader().getPrefixHash(3))
          .hasMessageContaining("from 0 to 2");
    }
  }

  @Test
  void syncsIndexOnceMuchWouldBeRescanned() throws IOException {
    List<TestMessage> messages = TestMessage.createChain(BOB, null, 1, 40, 60_000);
    try (TestStore large = new TestStore(directory.resolve("large"))) {
      Path largeIndex = large.listSegments().getIndexPath(0);
      messages.subList(0, 20).forEach(message -> large.appendChain(List.of(message)));
      large.syncStore();
      assertThat(large.disk.syncedSizes).doesNotContainKey(largeIndex);

      messages.subList(20, 40).forEach(message -> large.appendChain(List.of(message)));
      large.syncStore();

      assertThat(large.disk.syncedSizes).containsEntry(largeIndex, Files.size(largeIndex));
    }
  }

  @Test
  void storesLargestRange() throws IOException {
    List<TestMessage> largest = TestMessage.createChain(BOB, null, 1, 1024, 128);
    store.appendChain(largest);
    store.restartStore();
    store.assertDelivered(largest);
  }

  @Test
  void refusesSuccessorOfMessageWithSameShortHashOnly() {
    store.appendChain(chain.subList(0, 1));
    TestMessage first = chain.get(0);
    TestMessage collision =
        new TestMessage(ALICE, null, 1, first.post(), new Hash(first.hash().word0(), 0, 0, 0));
    assertThat(store.appendChain(List.of(TestMessage.create(ALICE, collision, 2, 0))))
        .isEqualTo(ChannelLog.AppendResult.MISSING_PREDECESSOR);
  }

  @Test
  void readsByOffsetWithinLimits() {
    store.appendChain(chain);
    store.syncStore();
    ChannelReader reader = store.getReader();
    assertThat(reader.read(3, 2, 10_000)).extracting(StoredMessage::offset).containsExactly(4L, 5L);
    assertThat(reader.read(3, 9, 0)).extracting(StoredMessage::offset).containsExactly(4L);
    assertThat(reader.read(Long.MAX_VALUE, 9, 0)).isEmpty();
    assertThat(reader.hasMessage(4, ALICE, 4)).isTrue();
    assertThat(reader.hasMessage(4, BOB, 4)).isFalse();
    assertThat(reader.hasMessage(4, ALICE, 5)).isFalse();
    assertThat(reader.hasMessage(13, ALICE, 13)).isFalse();
  }

  @Test
  void keepsOffsetsWhenSealedSegmentIsDeleted() throws IOException {
    store.appendSingly(chain);
    store.close();
    SegmentDirectory segments = store.listSegments();
    Files.delete(segments.getSegmentPath(segments.findEndPosition(0)));
    store.openStore();
    assertThat(store.readMessages()).hasSizeLessThan(chain.size());
    store.appendChain(chain);
    store.assertDelivered(chain);
  }

  @Test
  void neverModifiesSharedLog() throws IOException {
    Path shared = directory.resolve("shared");
    long prefixEnd;
    try (SharedLog log = new SharedLog(shared, TestStore.CHANNEL)) {
      prefixEnd = log.appendRange(TestMessage.toRange(chain.subList(0, 5)));
      log.appendRange(TestMessage.toRange(chain.subList(5, 12)));
    }
    Path segment =
        new SegmentDirectory(SegmentDirectory.getChannelPath(shared, TestStore.CHANNEL), 0)
            .getSegmentPath(0);
    byte[] original = Files.readAllBytes(segment);
    store.close();
    SharedLog.linkPrefix(shared, prefixEnd, store.directory, TestStore.CHANNEL);
    store.openStore();
    store.assertDelivered(chain.subList(0, 5));

    store.appendChain(chain.subList(5, 7));
    store.restartStore();
    store.assertDelivered(chain.subList(0, 7));
    assertThat(Files.isSameFile(segment, store.listSegments().getSegmentPath(0))).isTrue();
    assertThat(segment).hasBinaryContent(original);
  }

  @Test
  void refusesSecondUserOfDirectory() {
    assertThatThrownBy(() -> new TestStore(store.directory)).hasMessageContaining("is in use");
  }

  @Test
  void refusesOtherFormatVersion() throws IOException {
    store.close();
    Files.move(store.directory.resolve("format-5"), store.directory.resolve("format-9"));
    assertThatThrownBy(store::openStore).hasMessageContaining("has format-9");
  }
}
