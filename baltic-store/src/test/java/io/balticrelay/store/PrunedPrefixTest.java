package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forks, damage and gaps at and below floors with a reason. */
class PrunedPrefixTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attachesForkWhosePrunedPrefixTakesSeveralRanges(boolean wasHeld) throws IOException {
    if (wasHeld) {
      store.appendSingly(feed.subList(0, 10));
      store.pruneBefore(store.getLog().getAppendPosition());
    } else {
      store.getLog().addFloor(createPrunedFloor(10), false);
    }

    store.appendChain(feed.subList(0, 4));
    store.appendChain(feed.subList(4, 8));
    store.appendSingly(List.of(TestMessage.createAt(CAROL, feed.get(7), 100, 100)));
    store.rebuildIndex();

    assertThat(readPostIds(store.getReader().getFloorOffset()))
        .isEqualTo(wasHeld ? List.of(100L) : List.of(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 100L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversBackdatedPostOnlyIfTombstonesShowThatItIsNew(boolean hasTombstones)
      throws IOException {
    store.appendSingly(feed.subList(0, 10));
    store.pruneBefore(store.getLog().getAppendPosition());
    store.close();
    for (Path file : TestStore.listFiles(store.directory, hasTombstones ? "" : ".*tombstones")) {
      Files.delete(file);
    }
    store.openStore();

    store.appendSingly(List.of(feed.get(0), TestMessage.createAt(CAROL, feed.get(0), 100, 2)));

    assertThat(readPostIds(10)).isEqualTo(hasTombstones ? List.of(100L) : List.of(1L, 100L));
    assertThat(store.getReader().read(10, 99, 99_999))
        .allMatch(message -> (message.arrival() == Arrival.BACKFILL) != hasTombstones);
    assertThat(store.getReader().readHistory(null, 99, 99_999).messages())
        .extracting(StoredMessage::postId)
        .contains(100L);
  }

  @Test
  void showsGapOfMergedBranchToReaderFromStart() {
    List<TestMessage> main = TestMessage.createTimedFeed(CAROL, 3);
    TestMessage side = TestMessage.createAt(CAROL, main.get(0), 100, 2);
    Dependency dependency = new Dependency(TestStore.CHANNEL, 2, side.post().getTag());
    Post merge =
        TestMessage.create(CAROL, main.get(2), 4, 20)
            .post()
            .withHeader(new MessageHeader(4, 4, List.of(dependency)));
    store.appendSingly(main);
    store.getLog().addFloor(side.toFloor().withReason(FeedFloor.Reason.PRUNED), false, true);

    store.appendSingly(List.of(TestMessage.create(CAROL, main.get(2), merge)));

    assertThat(store.syncStore()).isNull();
    assertThat(listGaps()).containsExactly(4L);
    assertThat(store.getReader().isLeadingGap(4)).isFalse();
  }

  @Test
  void deliversNoMessageThatItHasStoredWithoutOffsetAndPruned() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(createPrunedFloor(5), true);
    store.appendSingly(feed.subList(5, 7));
    store.appendChain(feed.subList(3, 6));
    assertThat(store.syncStore()).isNull();
    store.pruneBefore(store.getLog().getAppendPosition());

    assertThat(
            store
                .getLog()
                .findTombstone(feed.get(4).getPosition(), feed.get(4).post().hashContent()))
        .isEqualTo(ChannelLog.TombstoneResult.PRUNED);
    store.appendSingly(feed.subList(0, 4));
    assertThat(readPostIds(store.getReader().getFloorOffset())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSaltedHashesOfGapsAcrossPruningAndRebuild(boolean endsAtGap) throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.getLog().addFloor(createPrunedFloor(4), true, true);
    store.appendSingly(feed.subList(4, 6));
    store.getLog().addFloor(createPrunedFloor(8), true, false);
    store.appendSingly(feed.subList(8, endsAtGap ? 8 : 10));
    assertThat(store.syncStore()).isNull();
    assertThat(listGaps()).containsExactly(3L, 4L, 7L);
    List<Integer> hashes = new ArrayList<>();
    for (long offset = 0; offset <= store.getReader().getMessageCount(); offset++) {
      hashes.add(store.getReader().getPrefixHash(offset));
    }
    assertThat(hashes).doesNotHaveDuplicates();

    store.rebuildIndex();
    assertPrefixHashes(hashes);
    store.pruneBefore(store.getLog().getAppendPosition());
    assertThat(store.getReader().getFloorOffset()).isEqualTo(hashes.size() - 1);
    assertPrefixHashes(hashes);
    store.rebuildIndex();
    assertPrefixHashes(hashes);
  }

  private void assertPrefixHashes(List<Integer> hashes) {
    for (int offset = 1; offset < hashes.size(); offset++) {
      assertThat(store.getReader().hasPrefix(offset, hashes.get(offset))).isTrue();
      assertThat(store.getReader().hasPrefix(offset, hashes.get(offset - 1))).isFalse();
    }
  }

  @Test
  void keepsHashOfMessagesBeforePositionAcrossAppendsAndPruning() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    assertThat(store.syncStore()).isNull();
    Map<Long, Integer> hashes = new HashMap<>();
    long floorPosition = store.getLog().getAppendPosition();
    hashes.put(floorPosition, store.getLog().hashMessagesBefore(floorPosition));
    store.pruneBefore(floorPosition);
    store.getLog().addFloor(createPrunedFloor(5), true);
    for (TestMessage message : feed.subList(5, 10)) {
      store.appendSingly(List.of(message));
      long position = store.getLog().getAppendPosition();
      hashes.put(position, store.getLog().hashMessagesBefore(position));
    }

    assertThat(hashes.values()).hasSize(6).doesNotHaveDuplicates();
    hashes.forEach(
        (position, hash) ->
            assertThat(store.getLog().hashMessagesBefore(position)).isEqualTo(hash));
  }

  @Test
  void keepsHeadInVectorUnlessFloorAboveItIsPruned() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    for (boolean isPruned : List.of(false, true, false)) {
      store.getLog().addFloor(isPruned ? createPrunedFloor(10) : createExcludedFloor(10), false);
      store.rebuildIndex();

      assertThat(store.getLog().getHeads()).hasSize(isPruned ? 0 : 1);
      assertThat(store.getLog().getFloors(CAROL))
          .containsExactly(isPruned ? createPrunedFloor(10) : createExcludedFloor(10));
    }
  }

  @Test
  void assignsOffsetToGapAtOnceAndKeepsItThroughPruning() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(createPrunedFloor(10), true);
    assertThat(store.syncStore()).isNull();
    assertThat(listGaps()).containsExactly(4L);
    store.pruneBefore(store.getLog().getAppendPosition());

    store.appendSingly(List.of(TestMessage.createAt(BOB, null, 99, 99), feed.get(10)));

    for (int round = 0; round < 2; round++) {
      assertThat(store.getReader().getFloorOffset()).isEqualTo(4);
      assertThat(readPostIds(4)).containsExactly(99L, 11L);
      store.rebuildIndex();
    }
  }

  @Test
  void replacesLostMessageBelowFloorWithGapAndAppendsItsSuccessorsOnce() throws IOException {
    store.appendSingly(feed.subList(0, 5));
    store.close();
    Path segment = store.listSegments().getSegmentPath(0);
    String payload =
        StandardCharsets.ISO_8859_1.decode(feed.get(1).post().payload().duplicate()).toString();
    TestStore.flipByte(
        segment, Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(payload));
    store.openStore();
    store.readMessages();
    store.runTasks();
    assertThat(store.getLog().contains(feed.get(4).getPosition())).isFalse();

    store.getLog().addFloor(createPrunedFloor(3), true);
    store.appendSingly(feed.subList(3, 6));

    for (int round = 0; round < 2; round++) {
      assertThat(store.appendChain(feed.subList(3, 6))).isEqualTo(AppendResult.DUPLICATE);
      assertThat(listGaps()).containsExactly(2L);
      assertThat(store.getReader().isLeadingGap(2)).isFalse();
      assertThat(readPostIds(2)).containsExactly(3L, 4L, 5L, 6L);
      assertThat(store.getReader().readHistory(null, 99, 99_999).messages())
          .extracting(StoredMessage::offset)
          .containsExactly(6L, 5L, 4L, 3L, 1L);
      store.rebuildIndex();
    }
  }

  @Test
  void deliversNoRepeatOfUntimedPostUnderRetentionPolicy() {
    List<TestMessage> untimed = TestMessage.createChain(CAROL, null, 1, 2, 20);
    store.appendSingly(untimed);
    store.getLog().storeRetentionProof(new byte[] {1});

    store.appendSingly(List.of(TestMessage.create(CAROL, untimed.get(1), untimed.get(1).post())));

    assertThat(readPostIds(0)).containsExactly(1L, 2L);
  }

  @Test
  void showsGapAtEndOfFeedToReaderFromStartOnlyBeforeSuccessor() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(createPrunedFloor(10), true, true);
    store.appendSingly(List.of(TestMessage.createAt(BOB, null, 99, 99)));
    store.restartStore();
    store.appendSingly(List.of(feed.get(10)));
    store.rebuildIndex();

    assertThat(listGaps()).containsExactly(4L, 6L);
    assertThat(listGaps()).filteredOn(store.getReader()::isLeadingGap).containsExactly(4L);
  }

  @Test
  void showsGapAfterInterruptedHistoryToReaderFromStart() throws IOException {
    store.getLog().addFloor(createPrunedFloor(10), false);
    store.getLog().addFloor(createExcludedFloor(10), false);
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(createPrunedFloor(10), true, true);
    store.appendSingly(List.of(feed.get(10)));

    assertThat(listGaps()).containsExactly(4L, 5L);
    assertThat(listGaps()).filteredOn(store.getReader()::isLeadingGap).containsExactly(4L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void showsGapOfRaisedFloorToReaderFromStartOnlyAfterMessage(int messageCount) throws IOException {
    store.getLog().addFloor(createPrunedFloor(1), false);
    store.appendSingly(feed.subList(1, 1 + messageCount));
    store.getLog().addFloor(createPrunedFloor(4), true);
    store.appendSingly(List.of(feed.get(4)));
    store.rebuildIndex();

    assertThat(listGaps()).containsExactly(messageCount + 1L);
    assertThat(store.getReader().isLeadingGap(messageCount + 1L)).isEqualTo(messageCount == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 10})
  void showsNoDeferredGapAfterPrunedMessagesHaveReachedFloor(int splitIndex) throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(createPrunedFloor(10), false, true);
    store.appendChain(feed.subList(3, splitIndex));
    store.appendChain(feed.subList(splitIndex, 11));
    store.appendSingly(feed.subList(11, 12));
    store.rebuildIndex();

    assertThat(listGaps()).isEmpty();
    assertThat(readPostIds(0)).isEqualTo(LongStream.rangeClosed(1, 12).boxed().toList());
  }

  private FeedFloor createPrunedFloor(int sequence) {
    return feed.get(sequence - 1).toFloor().withReason(FeedFloor.Reason.PRUNED);
  }

  private FeedFloor createExcludedFloor(int sequence) {
    return feed.get(sequence - 1).toFloor().withReason(FeedFloor.Reason.EXCLUDED);
  }

  private List<Long> readPostIds(long afterOffset) {
    return store.getReader().read(afterOffset, 99, 99_999).stream()
        .map(StoredMessage::postId)
        .toList();
  }

  private List<Long> listGaps() {
    return LongStream.rangeClosed(1, 30).filter(store.getReader()::isGap).boxed().toList();
  }
}
