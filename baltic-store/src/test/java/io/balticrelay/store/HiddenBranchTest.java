package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Excluded history that a log holds for peers. Message 4 is the floor. */
class HiddenBranchTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 8);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesHiddenMessagesAndDeliversThemOnceOnRequest(boolean isRebuilt) throws IOException {
    appendAboveHiddenFloor();
    store.appendChain(feed.subList(0, 2));
    reopenStore(isRebuilt);
    store.appendChain(feed.subList(2, 6));
    reopenStore(isRebuilt);

    assertDelivered(5L, 6L);
    FeedPosition head = feed.get(5).getPosition();
    assertThat(store.getLog().getFloors(head.author())).isEmpty();
    assertThat(store.getLog().readRange(head, 1, 6, 99_999).posts()).hasSize(6);
    assertThat(store.getLog().hasHiddenMessages(feed.get(3).toFloor().timestampMillis() + 1))
        .isFalse();

    while (store.getLog().deliverHiddenMessages(0)) {
      reopenStore(isRebuilt);
    }
    store.appendSingly(feed.subList(6, 7));

    assertDelivered(5L, 6L, 1L, 2L, 3L, 4L, 7L);
    assertThat(store.getLog().hasHiddenMessages(0)).isFalse();
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(6).getPosition());
    assertThat(store.getLog().getMessageCount()).isEqualTo(7);
  }

  @Test
  void hidesOnlyMessagesBetweenDeliveredOnesAndFloor() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    addHiddenFloor();
    store.appendChain(feed.subList(1, 6));
    reopenStore(true);
    assertDelivered(1L, 5L, 6L);

    deliverHiddenMessages();
    reopenStore(true);

    assertDelivered(1L, 5L, 6L, 2L, 3L, 4L);
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(5).getPosition());
  }

  @Test
  void hidesMessagesAbovePrunedFloor() throws IOException {
    appendAboveHiddenFloor();
    store.getLog().addFloor(feed.get(1).toFloor().withReason(FeedFloor.Reason.PRUNED), false);
    store.appendSingly(feed.subList(2, 4));
    assertDelivered(5L);

    deliverHiddenMessages();
    reopenStore(true);

    assertDelivered(5L, 3L, 4L);
  }

  @Test
  void deliversRepeatOfHiddenPostInsteadOfOriginal() {
    appendAboveHiddenFloor();
    store.appendSingly(feed.subList(0, 4));
    store.appendSingly(feed.subList(5, 6));
    store.appendSingly(List.of(TestMessage.create(CAROL, feed.get(4), feed.get(1).post())));
    assertDelivered(5L, 6L, 2L);

    deliverHiddenMessages();

    assertDelivered(5L, 6L, 2L, 1L, 3L, 4L);
  }

  @Test
  void hidesSideBranchBelowClosedFloor() throws IOException {
    appendAboveHiddenFloor();
    store.appendSingly(feed.subList(0, 4));
    store.appendSingly(List.of(TestMessage.createAt(CAROL, feed.get(0), 100, 2)));
    reopenStore(true);
    assertDelivered(5L);

    deliverHiddenMessages();

    assertDelivered(5L, 1L, 2L, 100L, 3L, 4L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversSideBranchWithoutTimestampsBelowFloor(boolean isFloorClosed) throws IOException {
    appendAboveHiddenFloor();
    store.appendSingly(feed.subList(0, isFloorClosed ? 4 : 2));

    store.appendSingly(TestMessage.createChain(CAROL, null, 100, 2, 10));
    reopenStore(true);

    assertDelivered(5L, 100L, 101L);
  }

  @Test
  void deliversLongerSideBranchBeforeLaterPostsOfShorterOne() {
    TestMessage main = TestMessage.createAt(CAROL, feed.get(0), 100, 10);
    TestMessage merge = TestMessage.createAt(CAROL, main, 101, 11);
    addHiddenFloor();
    store.getLog().addFloor(merge.toFloor().withReason(FeedFloor.Reason.EXCLUDED), false);
    store.appendSingly(feed.subList(0, 4));
    store.appendSingly(List.of(main, merge));
    assertDelivered();

    deliverHiddenMessages();

    assertDelivered(1L, 2L, 3L, 4L, 100L, 101L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesHiddenSideBranchWhoseParentHasNewerMessages(boolean isRebuilt) throws IOException {
    store.appendChain(List.of(feed.get(0), TestMessage.createAt(CAROL, feed.get(0), 100, 10)));
    addHiddenFloor();
    store.appendSingly(feed.subList(1, 4));
    reopenStore(isRebuilt);

    assertThat(store.getLog().hasHiddenMessages(5)).isFalse();
    assertThat(store.getLog().deliverHiddenMessages(5)).isFalse();
    assertDelivered(1L, 100L);
    assertThat(store.getLog().hasHiddenMessages(4)).isTrue();

    deliverHiddenMessages();

    assertDelivered(1L, 100L, 2L, 3L, 4L);
  }

  @Test
  void keepsCopiesWhoseSourceIsPruned() throws IOException {
    appendAboveHiddenFloor();
    store.appendSingly(feed.subList(0, 4));
    store.appendSingly(TestMessage.createTimedFeed(BOB, 100));
    long position = store.getLog().getAppendPosition();
    deliverHiddenMessages();
    assertThat(store.syncStore()).isNull();

    store.pruneBefore(position);
    reopenStore(true);
    store.appendSingly(feed.subList(5, 6));

    assertThat(store.getReader().getFloorOffset()).isGreaterThan(1);
    assertThat(store.getReader().read(101, 99, 99_999))
        .extracting(StoredMessage::postId)
        .containsExactly(1L, 2L, 3L, 4L, 6L);
    assertThat(store.getLog().hasHiddenMessages(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsDamagedSourceOrCopy(boolean isCopyDamaged) throws IOException {
    appendAboveHiddenFloor();
    store.appendChain(feed.subList(0, 4));
    deliverHiddenMessages();
    assertThat(store.syncStore()).isNull();
    store.close();
    Path segment = store.listSegments().getSegmentPath(0);
    String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
    String payload =
        StandardCharsets.ISO_8859_1.decode(feed.get(1).post().payload().duplicate()).toString();
    assertThat(content.lastIndexOf(payload)).isGreaterThan(content.indexOf(payload));
    TestStore.flipByte(
        segment, isCopyDamaged ? content.lastIndexOf(payload) : content.indexOf(payload));
    store.openStore();
    store.readMessages();
    store.getLog().readRange(feed.get(4).getPosition(), 1, 5, 99_999);
    store.runTasks();
    assertThat(store.getLog().contains(feed.get(4).getPosition())).isEqualTo(isCopyDamaged);

    store.appendChain(feed.subList(0, 5));
    deliverHiddenMessages();

    assertDelivered(5L, 1L, 2L, 3L, 4L);
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(4).getPosition());
  }

  @Test
  void holdsCopyOfMergeUntilItsSideBranchArrives() {
    TestMessage side = TestMessage.createAt(CAROL, null, 100, 1);
    MessageHeader header =
        new MessageHeader(
            3, 3, List.of(new Dependency(TestStore.CHANNEL, 1, side.post().getTag())));
    TestMessage merge =
        TestMessage.create(CAROL, feed.get(1), feed.get(2).post().withHeader(header));
    store.getLog().addFloor(merge.toFloor().withReason(FeedFloor.Reason.EXCLUDED), false);
    store.getLog().setHiddenFloorTest(floor -> true);
    store.getLog().setAwaitedBranchTest((author, dependency) -> true);
    store.appendSingly(List.of(feed.get(0), feed.get(1), merge));

    for (int index = 0; index < 3; index++) {
      assertThat(store.getLog().deliverHiddenMessages(0)).isEqualTo(index < 2);
    }
    assertThat(store.getLog().hasHiddenMessages(0)).isTrue();
    store.appendSingly(List.of(side));
    deliverHiddenMessages();

    assertDelivered(1L, 2L, 100L, 3L);
  }

  private void addHiddenFloor() {
    store.getLog().addFloor(feed.get(3).toFloor().withReason(FeedFloor.Reason.EXCLUDED), false);
    store.getLog().setHiddenFloorTest(floor -> true);
  }

  private void appendAboveHiddenFloor() {
    addHiddenFloor();
    store.appendSingly(feed.subList(4, 5));
  }

  private void deliverHiddenMessages() {
    while (store.getLog().hasHiddenMessages(0)) {
      assertThat(store.getLog().deliverHiddenMessages(0)).isTrue();
    }
  }

  private void reopenStore(boolean isRebuilt) throws IOException {
    assertThat(store.syncStore()).isNull();
    if (isRebuilt) {
      store.rebuildIndex();
    } else {
      store.restartStore();
    }
  }

  private void assertDelivered(Long... postIds) {
    assertThat(store.syncStore()).isNull();
    assertThat(store.getReader().read(0, 99, 99_999))
        .extracting(StoredMessage::postId)
        .containsExactly(postIds);
    assertThat(store.getReader().readHistory(null, 99, 99_999).messages())
        .extracting(StoredMessage::postId)
        .containsExactlyInAnyOrder(postIds);
  }
}
