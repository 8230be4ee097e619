package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning, and feeds that start at a floor. */
class FloorTest extends SmallStoreFixture {

  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 30);

  @Test
  void prunesWholeSegmentsAndKeepsLaterOffsetsAndCursors() throws IOException {
    store.appendSingly(feed.subList(0, 16));
    long position = store.getLog().getAppendPosition();
    store.appendSingly(feed.subList(16, 30));
    List<StoredMessage> messages = store.readMessages();
    store.pruneBefore(position);
    int floor = (int) store.getReader().getFloorOffset();
    assertThat(floor).isBetween(10, 16);
    assertThat(store.listSegments().getSegmentPath(0)).doesNotExist();
    for (int round = 0; round < 2; round++) {
      ChannelReader reader = store.getReader();
      assertThat(reader.read(floor, 99, 99_999)).isEqualTo(messages.subList(floor, 30));
      assertThat(reader.getPrefixHash(floor)).isEqualTo(messages.get(floor - 1).prefixHash());
      assertThatThrownBy(() -> reader.read(floor - 1, 1, 0))
          .isInstanceOf(PrunedOffsetException.class);
      assertThat(store.readRanges(feed.get(29), floor).status()).isEqualTo(ReadStatus.PRUNED);
      assertThat(store.readRanges(feed.get(29), floor + 1).ranges().get(0).credential())
          .isNotNull();
      assertThat(store.appendChain(feed.subList(0, floor))).isEqualTo(AppendResult.DUPLICATE);
      assertThat(store.appendChain(feed)).isEqualTo(AppendResult.DUPLICATE);
      assertThat(store.getLog().getMessageCount()).isEqualTo(30 - floor);
      store.rebuildIndex();
    }
  }

  @Test
  void continuesFullyPrunedFeedAndAcceptsItsLaterFork() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    long position = store.getLog().getAppendPosition();
    store.pruneBefore(position);
    store.restartStore();
    assertThat(store.getLog().getHeads()).isEmpty();
    assertThat(store.getLog().getAppendPosition()).isEqualTo(position);
    assertThat(store.getLog().getNewestHeader().clock()).isEqualTo(3);
    assertThat(store.getLog().getFloors(CAROL))
        .extracting(FeedFloor::getPosition)
        .containsExactly(feed.get(2).getPosition());
    store.appendSingly(List.of(feed.get(3), TestMessage.createAt(CAROL, null, 100, 100)));
    assertThat(store.getReader().read(3, 9, 999))
        .extracting(StoredMessage::postId)
        .containsExactly(4L, 100L);
  }

  @Test
  void keepsTimestampOfFloorApartFromItsClockAndFromLaterMessages() throws IOException {
    store
        .getLog()
        .addFloor(new FeedFloor(TestMessage.CREDENTIAL, 2, feed.get(1).hash(), 9_000, 2), false);
    store.appendSingly(feed.subList(2, 4));
    store.rebuildIndex();
    assertThat(store.getLog().getFloors(CAROL))
        .extracting(FeedFloor::timestampMillis)
        .containsExactly(2L);

    store.pruneBefore(store.getLog().getAppendPosition());
    store.appendSingly(feed.subList(4, 6));
    store.restartStore();

    assertThat(store.getLog().getFloors(CAROL))
        .extracting(FeedFloor::timestampMillis)
        .containsExactly(4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksGapBeforeMergeOfPrunedBranchUnlessItWasHeld(boolean wasHeld) {
    TestMessage sibling = TestMessage.createAt(CAROL, null, 100, 100);
    store.appendSingly(feed.subList(0, 3));
    store.appendSingly(wasHeld ? List.of(sibling) : List.of());
    store.pruneBefore(store.getLog().getAppendPosition());
    long lastOffset = store.getReader().getMessageCount();
    MessageHeader header =
        new MessageHeader(200, 200, List.of(new Dependency(CHANNEL, 1, sibling.post().getTag())));

    store.appendSingly(
        List.of(TestMessage.create(CAROL, feed.get(2), feed.get(3).post().withHeader(header))));

    assertThat(store.getReader().isGap(lastOffset + 1)).isEqualTo(!wasHeld);
    assertThat(store.getReader().mayHaveGapAfter(lastOffset, 100)).isEqualTo(!wasHeld);
    assertThat(store.getReader().mayHaveGapAfter(lastOffset + 1, 100)).isFalse();
  }

  @Test
  void reportsSequenceBelowFloorOnlyOnceItsGapIsDurable() {
    store.getLog().addFloor(feed.get(9).toFloor().withReason(FeedFloor.Reason.PRUNED), true);
    ChannelReader reader = store.getReader();
    assertThat(reader.getMessageCount()).isZero();
    assertThat(reader.findOffset(CAROL, 10)).isEqualTo(ChannelReader.ABSENT);
    assertThat(Collections.max(reader.findOffsets(CAROL, 10, 0))).isEqualTo(ChannelReader.ABSENT);

    assertThat(store.syncStore()).isNull();

    assertThat(reader.isGap(1)).isTrue();
    assertThat(reader.findOffset(CAROL, 10)).isEqualTo(ChannelReader.BELOW_FLOOR);
    assertThat(Collections.max(reader.findOffsets(CAROL, 10, 0)))
        .isEqualTo(ChannelReader.BELOW_FLOOR);
  }

  @Test
  void keepsHeadOfBranchThatIsNewerThanFloorAboveIt() {
    TestMessage restored = TestMessage.createAt(CAROL, null, 100, 100);
    store.appendSingly(List.of(restored));

    store.getLog().addFloor(feed.get(9).toFloor().withReason(FeedFloor.Reason.PRUNED), false);

    assertThat(store.getLog().getHeads()).containsExactly(restored.getPosition());
  }

  @Test
  void containsMessageOfBranchThatFloorHasRemovedFromVector() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(feed.get(9).toFloor().withReason(FeedFloor.Reason.PRUNED), false);
    for (int round = 0; round < 2; round++) {
      assertThat(store.getLog().getHeads()).isEmpty();
      assertThat(store.getLog().contains(feed.get(2).getPosition())).isTrue();
      store.restartStore();
    }
  }

  @Test
  void extendsFeedDownwardsUntilItMeetsItsFloor() throws IOException {
    assertThat(store.getLog().addFloor(feed.get(9).toFloor(), false)).isTrue();
    store.restartStore();
    assertThat(store.getLog().getHeads()).isEmpty();
    store.appendChain(feed.subList(10, 20));
    store.appendChain(feed.subList(0, 5));
    assertThat(store.getLog().getHeads())
        .containsExactly(feed.get(19).getPosition(), feed.get(4).getPosition());
    assertThat(store.readRanges(feed.get(19), 1).status()).isEqualTo(ReadStatus.PRUNED);
    store.appendChain(feed.subList(3, 25));
    store.rebuildIndex();
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(24).getPosition());
    assertThat(store.getLog().getFloors(CAROL)).isEmpty();
    assertThat(store.getReader().followsFloor(CAROL, 11)).isTrue();
    assertThat(store.readMessages()).hasSize(25);
    assertThat(TestMessage.verifyRange(store.readRanges(feed.get(24), 1).ranges().get(0)).hashes())
        .hasSize(25);
  }

  @Test
  void findsLastMessageBeforeTime() {
    store.appendSingly(feed);
    for (int sinceMillis = 0; sinceMillis < 33; sinceMillis++) {
      List<FeedPosition> results = new ArrayList<>();
      store
          .getLog()
          .findFloor(
              feed.get(27).getPosition(),
              sinceMillis,
              Long.MAX_VALUE,
              floor -> results.add(floor == null ? null : floor.getPosition()));
      store.runTasks();
      assertThat(results)
          .containsExactly(
              sinceMillis < 2 ? null : feed.get(Math.min(27, sinceMillis - 2)).getPosition());
    }
  }

  @Test
  void excludesNoMessageThatWasAppendedLaterOrLacksTimestamp() {
    store.appendSingly(feed.subList(0, 5));
    long endPosition = store.getLog().getAppendPosition();
    store.appendSingly(feed.subList(5, 10));
    TestMessage untimed = TestMessage.create(BOB, null, 1, 20);
    TestMessage timed = TestMessage.createAt(BOB, untimed, 2, 2);
    store.appendSingly(List.of(untimed, timed));

    List<FeedFloor> floors = new ArrayList<>();
    store.getLog().findFloor(feed.get(9).getPosition(), 99, endPosition, floors::add);
    store.getLog().findFloor(timed.getPosition(), 99, Long.MAX_VALUE, floors::add);
    store.runTasks();

    assertThat(floors).map(floor -> floor == null ? 0 : floor.sequence()).containsExactly(5L, 0L);
  }

  @Test
  void keepsTimestampBoundOfFloorWhoseAuthorHadFastClock() throws IOException {
    FeedFloor floor = new FeedFloor(TestMessage.CREDENTIAL, 10, feed.get(9).hash(), 10, 5_000);
    Dependency draft = new Dependency(CHANNEL, 1, 0, 4_000);
    store.getLog().addFloor(floor, false);
    store.restartStore();
    assertThat(store.getLog().getFloors(CAROL)).singleElement().matches(draft::isBelow);

    store.appendSingly(feed.subList(10, 12));
    store.pruneBefore(store.getLog().getAppendPosition());
    store.rebuildIndex();

    assertThat(store.getLog().getFloors(CAROL))
        .singleElement()
        .matches(pruned -> pruned.sequence() == 12 && draft.isBelow(pruned));
  }

  @Test
  void findsFloorThatBoundsTimestampsOfClockThatWentBack() {
    TestMessage first = TestMessage.createAt(CAROL, null, 1, 90);
    TestMessage second = TestMessage.createAt(CAROL, first, 2, 20);
    store.appendSingly(List.of(first, second));

    List<FeedFloor> floors = new ArrayList<>();
    store.getLog().findFloor(second.getPosition(), 99, Long.MAX_VALUE, floors::add);
    store.runTasks();

    assertThat(floors).singleElement().matches(floor -> floor.timestampMillis() == 90);
  }

  @Test
  void leavesOutOneOffsetBeforeFirstMessageAfterGap() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.getLog().addFloor(feed.get(9).toFloor(), true);
    store.appendSingly(List.of(TestMessage.createAt(BOB, null, 99, 99)));
    store.restartStore();
    store.appendSingly(feed.subList(10, 20));
    int gapHash = store.getReader().getPrefixHash(5);

    for (int round = 0; round < 2; round++) {
      ChannelReader reader = store.getReader();
      assertThat(reader.read(0, 99, 99_999)).hasSize(4);
      assertThat(reader.read(4, 99, 99_999)).isEmpty();
      assertThat(LongStream.rangeClosed(1, 15).filter(reader::isGap)).containsExactly(5L);
      assertThat(reader.getPrefixHash(5)).isEqualTo(gapHash).isNotEqualTo(reader.getPrefixHash(4));
      assertThat(reader.read(5, 99, 99_999)).hasSize(10).first().matches(m -> m.sequence() == 11);
      store.rebuildIndex();
    }
  }

  @Test
  void deliversReusedSequenceNumberAlthoughAnotherAuthorHadAdvancedPrunedClock() {
    MessageHeader advanced = new MessageHeader(10, 1_000_000, List.of());
    store.appendSingly(
        List.of(TestMessage.create(CAROL, null, feed.get(0).post().withHeader(advanced))));
    store.pruneBefore(store.getLog().getAppendPosition());

    store.appendSingly(List.of(TestMessage.createAt(CAROL, null, 100, 100)));

    assertThat(store.getReader().read(1, 9, 999)).singleElement().matches(m -> m.postId() == 100);
  }

  @Test
  void erasesSavedPayloadFromEveryFileAndKeepsUnsavedPost() throws IOException {
    List<TestMessage> posts = TestMessage.createChain(ALICE, null, 1, 2, 3000);
    posts.forEach(message -> store.store.getOutbox().addPost(CHANNEL, message.post()));
    store.appendSingly(posts);
    store.store.getOutbox().markSaved(CHANNEL, 1, List.of(BOB));
    store.restartStore();

    store.pruneBefore(store.getLog().getAppendPosition());

    String payload =
        StandardCharsets.ISO_8859_1.decode(posts.get(0).post().payload().duplicate()).toString();
    for (Path file : TestStore.listFiles(store.directory, "(?!lock).*")) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(payload))
          .as("%s", file)
          .isFalse();
    }
    store.restartStore();
    assertThat(store.getLog().findOwnPost(2)).isEqualTo(posts.get(1).getPosition());
    assertThat(store.store.getOutbox().getPendingPosts(CHANNEL)).hasSize(1);
  }

  @Test
  void losesOnlyPrunedMessagesWhenPruningStopsAtAnyWrite() throws IOException {
    store.appendSingly(feed);
    List<StoredMessage> messages = store.readMessages();
    store.close();
    TestStore.copyTree(store.directory, directory.resolve("backup"));
    for (int freeBytes = 0; freeBytes < 2000; freeBytes += 21) {
      TestStore.copyTree(directory.resolve("backup"), store.directory);
      store.openStore();
      store.disk.freeBytes = freeBytes;
      store.pruneBefore(5000);
      store.disk.freeBytes = Long.MAX_VALUE;
      store.restartStore();
      assertThat(store.getReader().read(16, 99, 99_999)).isEqualTo(messages.subList(16, 30));
      store.rebuildIndex();
      assertThat(store.getReader().read(16, 99, 99_999)).isEqualTo(messages.subList(16, 30));
      store.close();
    }
  }

  @Test
  void freesDiskOnceFailedPruningCanFinish() throws IOException {
    store.appendSingly(feed);
    store.disk.freeBytes = 0;
    store.pruneBefore(5000);
    store.disk.freeBytes = Long.MAX_VALUE;
    store.pruneBefore(5000);
    assertThat(store.listSegments().getSegmentPath(0)).doesNotExist();
  }

  @Test
  void keepsDiskUseFlatThroughYearOfOwnPosts() throws IOException {
    List<TestMessage> year = TestMessage.createTimedFeed(CAROL, 365 * 5);
    List<Long> positions = new ArrayList<>();
    List<Long> sizes = new ArrayList<>();
    for (int day = 0; day < 365; day++) {
      for (TestMessage message : year.subList(5 * day, 5 * day + 5)) {
        store.store.getOutbox().addPost(CHANNEL, message.post());
        store.appendSingly(List.of(message));
        store
            .store
            .getOutbox()
            .markSaved(
                CHANNEL,
                message.post().id(),
                List.of(ALICE, BOB, new MemberId(message.hash().word0())));
      }
      positions.add(store.getLog().getAppendPosition());
      store.pruneBefore(day < 7 ? 0 : positions.get(day - 7));
      sizes.add(DiskUsage.measureUsage(store.directory, 0).storeBytes() - measureTombstones());
    }
    assertThat(Collections.max(sizes.subList(300, 365)))
        .isLessThan(Collections.max(sizes.subList(0, 65)) * 11 / 10);
    assertThat(measureTombstones()).isLessThan(24 * store.getReader().getFloorOffset());
  }

  private long measureTombstones() throws IOException {
    return TestStore.listFiles(store.directory, ".*" + Tombstones.SUFFIX).stream()
        .mapToLong(path -> path.toFile().length())
        .sum();
  }
}
