package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log still knows of its pruned messages. */
class TombstoneTest {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 300);
  private TestStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, TestStore.SMALL_LIMITS);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversNoRepeatOfHeldOrPrunedPost(boolean isPruned) throws IOException {
    store.appendSingly(feed.subList(0, 3));
    if (isPruned) {
      pruneAll();
      store.rebuildIndex();
    }
    TestMessage repeat = createRepeat(feed.get(2), feed.get(0).post());
    TestMessage reusedId = createRepeat(repeat, new Post(2, ByteBuffer.allocate(20)));

    store.appendSingly(List.of(repeat, reusedId));

    ChannelReader reader = store.getReader();
    assertThat(reader.read(3, 9, 999)).extracting(StoredMessage::sequence).containsExactly(5L);
    assertThat(reader.readHistory(null, 9, 999).messages()).hasSize(isPruned ? 1 : 4);
    assertThat(Collections.max(reader.findOffsets(CAROL, 4, repeat.post().getTag())))
        .isEqualTo(isPruned ? ChannelReader.REPEAT_OF_PRUNED : 3);
  }

  @Test
  void passesDependenciesOfRepeatToItsSuccessorWithoutAnyFloor() {
    Dependency dependency = new Dependency(new ChannelId(12_345), 1, 99);
    TestMessage repeat = createRepeat(feed.get(2), feed.get(0).post(), dependency);
    store.appendSingly(feed.subList(0, 3));
    store.appendSingly(List.of(repeat, TestMessage.createAt(CAROL, repeat, 900, 2_000)));

    ChannelReader reader = store.getReader();

    for (int afterOffset : List.of(0, 3)) {
      assertThat(reader.findRepeats(reader.read(afterOffset, 9, 999)))
          .containsEntry(
              4L,
              List.of(
                  new ChannelReader.Repeat(4, repeat.post().getTag(), repeat.post().header(), 1)));
    }
  }

  @Test
  void deliversNoRepeatOfPrunedPostWithoutHeader() {
    TestMessage original = TestMessage.create(CAROL, null, 7, 20);
    store.appendSingly(List.of(original));
    pruneAll();

    store.appendSingly(List.of(TestMessage.create(CAROL, original, original.post())));

    assertThat(store.getReader().getMessageCount()).isEqualTo(1);
  }

  @Test
  void deliversNoOriginalThatArrivesAfterItsRepeat() {
    store.getLog().addFloor(feed.get(1).toFloor(), false);
    store.appendSingly(List.of(createRepeat(feed.get(1), feed.get(0).post())));

    store.appendSingly(feed.subList(0, 2));

    assertThat(store.readMessages()).extracting(StoredMessage::postId).containsExactly(1L, 2L);
    assertThat(store.getReader().readHistory(null, 9, 999).messages()).hasSize(2);
  }

  @Test
  void recognizesOwnPostAfterItsPruning() {
    List<TestMessage> ownFeed = TestMessage.createTimedFeed(ALICE, 2);
    store.appendSingly(ownFeed.subList(0, 1));
    pruneAll();

    assertThat(store.getLog().findRepeatMarks(ownFeed.get(0).post(), null))
        .isEqualTo(HeaderExtension.encodeRepeatMarks(true, true, List.of()));
    assertThat(store.getLog().findRepeatMarks(ownFeed.get(1).post(), null)).isEmpty();
  }

  @Test
  void marksOwnPostAsPossibleRepeatIfBackupLacksItsTombstone() throws IOException {
    List<TestMessage> ownFeed = TestMessage.createTimedFeed(ALICE, 2);
    ByteString expected =
        HeaderExtension.encodeRepeatMarks(true, false, List.of())
            .concat(HeaderExtension.encodeUncheckedLength(1));
    store.appendSingly(ownFeed.subList(0, 1));
    pruneAll();
    for (Path run : TestStore.listFiles(store.directory, ".*tombstones")) {
      Files.delete(run);
    }
    store.restartStore();
    assertThat(store.getLog().findRepeatMarks(ownFeed.get(0).post(), null)).isEqualTo(expected);

    store.appendSingly(ownFeed.subList(1, 2));
    pruneAll();

    assertThat(store.getLog().findRepeatMarks(ownFeed.get(0).post(), null)).isEqualTo(expected);
  }

  @Test
  void withholdsOwnDraftBelowTheFloorIfBackupLacksItsTombstone() throws IOException {
    List<TestMessage> ownFeed = pruneTwoOwnPostsWithoutTombstones();
    TestMessage repeat = signOwnDraft(ownFeed.get(1), ownFeed.get(0).post());

    store.appendSingly(List.of(repeat, signOwnDraft(repeat, ownFeed.get(2).post())));

    ChannelReader reader = store.getReader();
    assertThat(reader.isGap(3)).isTrue();
    assertThat(reader.read(3, 9, 999))
        .extracting(StoredMessage::arrival)
        .containsExactly(Arrival.BACKFILL, Arrival.IN_ORDER);
  }

  @Test
  @ExpectedFailure(
      bug = "a retry has a new timestamp, so only its lost tombstone could identify it",
      failurePattern = "Expecting empty but was: .StoredMessage")
  void deliversNoOwnRetryIfBackupLacksItsTombstone() throws IOException {
    List<TestMessage> ownFeed = pruneTwoOwnPostsWithoutTombstones();
    Post retry = ownFeed.get(0).post().withHeader(ownFeed.get(2).post().header());

    store.appendSingly(List.of(signOwnDraft(ownFeed.get(1), retry)));

    assertThat(store.getReader().read(2, 9, 999)).isEmpty();
  }

  /** Returns those two posts, and a later one that the log lacks. */
  private List<TestMessage> pruneTwoOwnPostsWithoutTombstones() throws IOException {
    List<TestMessage> ownFeed = TestMessage.createTimedFeed(ALICE, 3);
    store.appendSingly(ownFeed.subList(0, 2));
    pruneAll();
    for (Path run : TestStore.listFiles(store.directory, ".*tombstones")) {
      Files.delete(run);
    }
    store.restartStore();
    return ownFeed;
  }

  /** Keeps the timestamp of {@code draft}, as a reloaded draft does. */
  private TestMessage signOwnDraft(TestMessage parent, Post draft) {
    MessageHeader header =
        new MessageHeader(
            draft.header().timestampMillis(),
            parent.post().header().clock() + 1,
            List.of(),
            0,
            store.getLog().findRepeatMarks(draft, null));
    return TestMessage.create(ALICE, parent, draft.withHeader(header));
  }

  @Test
  void checksEveryPrunedCursorAfterMergesAndRebuild() throws IOException {
    int[] prefixHashes = new int[feed.size() + 1];
    int start = 0;
    for (int end : new int[] {1, 3, 10, 290, 300}) {
      store.appendChain(feed.subList(start, end));
      assertThat(store.syncStore()).isNull();
      for (; start < end; start++) {
        prefixHashes[start + 1] = store.getReader().getPrefixHash(start + 1);
      }
      pruneAll();
    }
    store.rebuildIndex();

    ChannelReader reader = store.getReader();
    assertThat(reader.getFloorOffset()).isEqualTo(300);
    for (int offset = 1; offset <= 300; offset++) {
      assertThat(reader.hasPrefix(offset, prefixHashes[offset])).isTrue();
      assertThat(reader.hasPrefix(offset, prefixHashes[offset - 1])).isFalse();
      assertThat(reader.hasMessage(offset, CAROL, offset)).isTrue();
      assertThat(reader.hasMessage(offset, CAROL, offset + 1)).isFalse();
    }
  }

  @Test
  void prunesAndAppendsDespiteDamagedRun() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    pruneAll();
    TestStore.flipByte(TestStore.listFiles(store.directory, ".*" + Tombstones.SUFFIX).get(0), 12);
    store.restartStore();
    store.appendSingly(feed.subList(3, 20));
    pruneAll();

    store.appendSingly(List.of(createRepeat(feed.get(19), feed.get(5).post())));

    assertThat(store.getReader().getFloorOffset()).isEqualTo(20);
    assertThat(store.getReader().getMessageCount()).isEqualTo(20);
  }

  @Test
  void prunesOnFullDisk() {
    store.appendSingly(feed);
    long position = store.getLog().getAppendPosition();
    store.appendSingly(List.of(TestMessage.createAt(CAROL, feed.get(299), 301, 301)));
    store.disk.unwritableSuffix = Tombstones.SUFFIX + Disk.TEMPORARY_SUFFIX;
    store.pruneBefore(position);
    assertThat(store.getReader().getFloorOffset()).as("without tombstones").isZero();
    assertThat(store.getLogDirectory().resolve("0000000000000000.index")).doesNotExist();

    store.disk.unwritableSuffix = null;
    store.pruneBefore(position);

    assertThat(store.getReader().getFloorOffset()).isGreaterThan(290);
  }

  private void pruneAll() {
    store.pruneBefore(store.getLog().getAppendPosition());
  }

  private static TestMessage createRepeat(
      TestMessage parent, Post post, Dependency... dependencies) {
    ByteString extension = HeaderExtension.encodeRepeatMarks(true, false, List.of());
    long timeMillis = 1_000 + parent.sequence();
    return TestMessage.create(
        CAROL,
        parent,
        post.withHeader(
            new MessageHeader(timeMillis, timeMillis, List.of(dependencies), 0, extension)));
  }
}
