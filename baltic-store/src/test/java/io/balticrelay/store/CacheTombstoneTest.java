package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.budget.LogEvictor;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New posts must reach a log's readers whatever it has removed, and repeats must not. */
class CacheTombstoneTest {
  private static final ByteString UNSURE_MARKS =
      HeaderExtension.encodeRepeatMarks(true, false, List.of());
  private static final int TINY_MAX_BYTES = 4_096;

  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 30);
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
  @ValueSource(longs = {LogEvictor.EVICT_ALL_BYTES, 1 << 19})
  void lowLimitDoesNotSaturateFilter(long firstMaxBytes) {
    List<TestMessage> others = TestMessage.createTimedFeed(BOB, 8_002);
    evictMessages(firstMaxBytes, others.subList(0, 8_000));
    evictMessages(firstMaxBytes, others.subList(8_000, 8_001));
    evictMessages(TINY_MAX_BYTES, others.subList(8_001, 8_002));
    assertThat(store.getReader().hasDroppedTombstones()).isTrue();

    TestMessage head = null;
    for (TestMessage message : feed) {
      head = appendPost(head, message.post(), UNSURE_MARKS);
    }

    // At 16 KiB, 1.5% of the posts match.
    assertThat(store.getReader().readHistory(null, 99, 9_999).messages())
        .filteredOn(message -> message.arrival() == Arrival.IN_ORDER)
        .hasSizeGreaterThan(feed.size() - 4);
  }

  @ParameterizedTest
  @CsvSource({"5, IN_ORDER", "6, BACKFILL"})
  void fullFilterWithholdsPostOnlyIfCacheHasHadTheUncheckedPart(
      long uncheckedLength, Arrival expected) throws IOException {
    store.getLog().addFloor(feed.get(4).toFloor(), false);
    evictMessages(TINY_MAX_BYTES, feed.subList(5, 28));
    evictMessages(TINY_MAX_BYTES, feed.subList(28, 29));
    evictMessages(TINY_MAX_BYTES, feed.subList(29, 30));
    // A damaged filter matches every post.
    TestStore.flipByte(TestStore.listFiles(store.directory, ".*\\.filter").get(0), 12);
    store.restartStore();

    appendPost(
        feed.get(29),
        new Post(-1, ByteBuffer.allocate(20)),
        UNSURE_MARKS.concat(HeaderExtension.encodeUncheckedLength(uncheckedLength)));

    assertThat(store.getReader().readHistory(null, 9, 999).messages())
        .extracting(StoredMessage::arrival)
        .containsExactly(expected);
  }

  @Test
  void authorSignsTheFloorBelowWhichItLacksItsFeed() throws IOException {
    store.close();
    TestStore.deleteTree(store.directory);
    store.self = CAROL;
    store.openStore();
    store.getLog().addFloor(feed.get(4).toFloor(), false);
    store.appendSingly(feed.subList(5, 7));

    assertThat(store.getLog().findRepeatMarks(feed.get(7).post(), null))
        .isEqualTo(UNSURE_MARKS.concat(HeaderExtension.encodeUncheckedLength(5)));
  }

  @Test
  void ownTombstonesLeaveSpaceForMessages() throws IOException {
    int maxBytes = 65_536;
    List<TestMessage> ownFeed = TestMessage.createTimedFeed(ALICE, 10_001);
    evictMessages(maxBytes, ownFeed.subList(0, 10_000));
    evictMessages(maxBytes, ownFeed.subList(10_000, 10_001));
    evictMessages(maxBytes, feed.subList(0, 1));
    store.restartStore();
    long floorOffset = store.getReader().getFloorOffset();
    store.appendSingly(feed.subList(1, 5));

    store.advanceTime(2);
    store.getLog().evictMessages(maxBytes);
    store.runTasks();

    assertThat(store.getReader().getFloorOffset()).isEqualTo(floorOffset);
    assertThat(ownFeed).allMatch(message -> store.getReader().hasPrunedPost(ALICE, message.post()));
  }

  @Test
  void deliversNoRepeatOfPostThatWasPrunedWhileDamaged() throws IOException {
    store.appendSingly(feed.subList(0, 3));
    store.close();
    Path segment = store.listSegments().getSegmentPath(0);
    String payload =
        StandardCharsets.ISO_8859_1.decode(feed.get(1).post().payload().duplicate()).toString();
    TestStore.flipByte(
        segment, Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(payload));
    store.openStore();
    store.readMessages();
    store.runTasks();
    store.pruneBefore(store.getLog().getAppendPosition());
    assertThat(store.getReader().getFloorOffset()).isEqualTo(3);

    TestMessage repeat = appendPost(feed.get(2), feed.get(1).post(), UNSURE_MARKS);
    appendPost(repeat, new Post(feed.get(1).post().id(), ByteBuffer.allocate(20)), UNSURE_MARKS);

    assertThat(store.getReader().read(3, 9, 999))
        .extracting(StoredMessage::sequence)
        .containsExactly(5L);
  }

  @Test
  void addsSecondGapIfAncestorsOfFloorFollowTheFirst() {
    store.appendSingly(feed.subList(0, 2));
    store.getLog().addFloor(feed.get(9).toFloor().withReason(FeedFloor.Reason.PRUNED), true);

    store.appendSingly(feed.subList(2, 4));
    store.appendSingly(feed.subList(10, 11));

    assertThat(store.getReader().isGap(3)).isTrue();
    assertThat(store.getReader().isGap(6)).isTrue();
    assertThat(store.getReader().isLeadingGap(6)).isFalse();
  }

  private void evictMessages(long maxBytes, List<TestMessage> messages) {
    store.getLog().evictMessages(maxBytes);
    for (int start = 0; start < messages.size(); start += 100) {
      store.appendChain(messages.subList(start, Math.min(start + 100, messages.size())));
    }
    assertThat(store.syncStore()).isNull();
    store.pruneBefore(store.getLog().getAppendPosition());
  }

  private TestMessage appendPost(TestMessage parent, Post post, ByteString marks) {
    long timeMillis = 1_000_000 + (parent == null ? 0 : parent.sequence());
    TestMessage message =
        TestMessage.create(
            CAROL,
            parent,
            post.withHeader(new MessageHeader(timeMillis, timeMillis, List.of(), 0, marks)));
    store.appendSingly(List.of(message));
    return message;
  }
}
