package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Posts that are signed again after a cache has dropped their tombstones. */
class DroppedTombstoneTest {
  private static final ByteString UNSURE_MARKS =
      HeaderExtension.encodeRepeatMarks(true, false, List.of());
  private static final Post NEW_POST = new Post(-1, ByteBuffer.allocate(20));

  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 6_000);
  private TestStore store;
  private int evictedCount;

  @BeforeEach
  void evictPosts(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, TestStore.SMALL_LIMITS);
    evictMessages(4_096, 40, 10, 4, 1);
    assertThat(store.getReader().hasPrunedPost(CAROL, feed.get(9).post())).isFalse();
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void deliversNothingOfSignedRepeat() {
    appendPost(
        getHead(), feed.get(9).post(), HeaderExtension.encodeRepeatMarks(false, true, List.of()));

    assertThat(store.getReader().getMessageCount()).isEqualTo(evictedCount);
  }

  @Test
  void withholdsOnlyThePossibleRepeatOfAnAuthorWithoutItsHistory() throws IOException {
    TestMessage repeat = appendPost(getHead(), feed.get(9).post(), UNSURE_MARKS);
    appendPost(repeat, NEW_POST, UNSURE_MARKS);
    store.rebuildIndex();

    assertThat(readAfterGap())
        .extracting(StoredMessage::arrival)
        .containsExactly(Arrival.BACKFILL, Arrival.IN_ORDER);
  }

  @Test
  void withholdsUnmarkedRepeatOnAnotherBranch() {
    store.getLog().addFloor(feed.get(4).toFloor(), false);

    appendPost(feed.get(4), feed.get(9).post(), ByteString.EMPTY);

    assertThat(readAfterGap()).extracting(StoredMessage::arrival).containsExactly(Arrival.BACKFILL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedFilterWithholdsOnlyPostsOfAnAuthorThatLacksTheOtherBranch(boolean isBranchKnown)
      throws IOException {
    TestStore.flipByte(TestStore.listFiles(store.directory, ".*\\.filter").get(0), 12);
    store.restartStore();
    store.getLog().addFloor(feed.get(4).toFloor(), false);
    int branchEnd = (int) (getHead().getPosition().hashHigh() >>> Integer.SIZE);

    appendPost(
        feed.get(4),
        NEW_POST,
        HeaderExtension.encodeRepeatMarks(
            false, false, isBranchKnown ? List.of(branchEnd) : List.of()));

    assertThat(store.getReader().isGap(evictedCount + 1)).isEqualTo(!isBranchKnown);
  }

  @Test
  void filterKeepsEveryPostAcrossRestartsAndLimits() throws IOException {
    evictMessages(65_536, 400, 100, 20, 1);
    store.restartStore();
    evictMessages(16_384, 100, 20, 4, 1);
    assertThat(TestStore.listFiles(store.directory, ".*\\.filter")).hasSize(1);

    TestMessage head = getHead();
    for (TestMessage original : feed.subList(0, evictedCount)) {
      head = appendPost(head, original.post(), UNSURE_MARKS);
    }

    ChannelReader reader = store.getReader();
    assertThat(reader.readHistory(null, 1_000, Integer.MAX_VALUE).messages())
        .hasSizeGreaterThan(500)
        .allMatch(message -> message.arrival() == Arrival.BACKFILL);
  }

  @Test
  void checksRecentCursorsAndReportsOlderOnesAsDropped() {
    ChannelReader reader = store.getReader();
    assertThat(reader.isPrefixDropped(1)).isFalse();
    assertThat(reader.hasPrefix(1, 12_345)).isFalse();

    evictMessages(4_096, 5_000, 10, 1);

    assertThat(reader.isPrefixDropped(1)).isTrue();
    assertThat(reader.isPrefixDropped(evictedCount - 4_096)).isFalse();
  }

  @Test
  void authorMarksItsOtherBranches() {
    List<TestMessage> ownFeed = TestMessage.createTimedFeed(ALICE, 3);
    TestMessage sibling = TestMessage.createAt(ALICE, ownFeed.get(0), 900, 2_000);
    store.appendSingly(ownFeed);
    assertThat(store.getLog().findRepeatMarks(NEW_POST, ownFeed.get(2).getPosition())).isEmpty();

    store.appendSingly(List.of(sibling));

    assertThat(store.getLog().findRepeatMarks(NEW_POST, ownFeed.get(2).getPosition()))
        .isEqualTo(
            HeaderExtension.encodeRepeatMarks(
                false, false, List.of((int) (sibling.getPosition().hashHigh() >>> Integer.SIZE))));
  }

  /** Appends and evicts each of {@code messageCounts} in turn. */
  private void evictMessages(long maxBytes, int... messageCounts) {
    store.getLog().evictMessages(maxBytes);
    for (int messageCount : messageCounts) {
      for (int end = evictedCount + messageCount; evictedCount < end; ) {
        int next = Math.min(end, evictedCount + 100);
        store.appendChain(feed.subList(evictedCount, next));
        evictedCount = next;
      }
      assertThat(store.syncStore()).isNull();
      store.pruneBefore(store.getLog().getAppendPosition());
    }
  }

  private TestMessage getHead() {
    return feed.get(evictedCount - 1);
  }

  private TestMessage appendPost(TestMessage parent, Post post, ByteString marks) {
    long timeMillis = 1_000_000 + parent.sequence();
    TestMessage message =
        TestMessage.create(
            CAROL,
            parent,
            post.withHeader(new MessageHeader(timeMillis, timeMillis, List.of(), 0, marks)));
    store.appendSingly(List.of(message));
    return message;
  }

  private List<StoredMessage> readAfterGap() {
    assertThat(store.getReader().isGap(evictedCount + 1)).isTrue();
    return store.getReader().read(evictedCount + 1, 9, 999);
  }
}
