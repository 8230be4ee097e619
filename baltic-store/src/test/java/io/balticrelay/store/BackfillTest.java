package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor.Reason;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@link Arrival} of messages below a floor. Message 2 is the floor. */
class BackfillTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksHistoryOfRefutedFloorAndReportsOneGap(boolean hasGap) throws IOException {
    addFloor(Reason.PRUNED, hasGap);
    store.appendSingly(feed.subList(2, 3));
    addFloor(Reason.EXCLUDED, false);
    store.restartStore();

    store.appendSingly(feed.subList(0, 1));
    store.appendChain(feed.subList(1, 4));

    assertOffsets(
        hasGap ? "gap, 3, 1 BACKFILL, 2 BACKFILL, 4" : "3, gap, 1 BACKFILL, 2 BACKFILL, 4");
    assertThat(store.getReader().readHistory(null, 99, 99_999).messages())
        .extracting(StoredMessage::postId)
        .containsExactly(4L, 3L, 2L, 1L);
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(3).getPosition());
  }

  @Test
  void marksHistoryOfSinceAsRequestedAlthoughPeerHadReportedItPruned() throws IOException {
    addFloor(Reason.EXCLUDED, false);
    store.appendSingly(feed.subList(2, 3));
    addFloor(Reason.PRUNED, false);
    addFloor(Reason.EXCLUDED, false);

    store.appendSingly(feed.subList(0, 2));

    assertOffsets("3, 1 REQUESTED, 2 REQUESTED");
  }

  @Test
  void deliversBackdatedForkBelowFloorWithoutSuccessor() throws IOException {
    addFloor(Reason.PRUNED, false);

    store.appendSingly(List.of(TestMessage.createAt(CAROL, null, 100, 1)));

    assertOffsets("100 RECOVERED");
  }

  @Test
  void marksBackdatedForkOnlyWhileItMayPrecedeFloor() throws IOException {
    addFloor(Reason.PRUNED, true);
    store.appendSingly(feed.subList(2, 3));
    TestMessage first = TestMessage.createAt(CAROL, null, 100, 1);

    store.appendSingly(List.of(first, TestMessage.createAt(CAROL, first, 101, 2)));

    assertOffsets("gap, 3, 100 BACKFILL, 101 RECOVERED");
  }

  /** Nothing links either message to the floor's hash, and their times are equal. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesAncestorAndBackdatedForkTheSameAnswer(boolean isFork) throws IOException {
    addFloor(Reason.PRUNED, false);
    store.appendSingly(feed.subList(2, 3));
    TestMessage late = isFork ? TestMessage.createAt(CAROL, null, 100, 1) : feed.get(0);

    store.appendSingly(List.of(late));

    assertOffsets("3, gap, " + late.post().id() + " BACKFILL");
    assertThat(store.getReader().readHistory(null, 99, 99_999).messages())
        .extracting(StoredMessage::postId)
        .containsExactly(3L, late.post().id());
  }

  @Test
  void reportsGapBetweenPartOfHistoryAndSuccessorOfFloor() throws IOException {
    addFloor(Reason.PRUNED, false);

    store.appendSingly(List.of(feed.get(0), feed.get(2)));

    assertOffsets("1 RECOVERED, gap, 3");
    assertThat(store.getReader().isLeadingGap(2)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksSideBranchBelowClosedFloorOnlyAfterItsMerge(boolean isMerged) throws IOException {
    TestMessage side = TestMessage.createAt(CAROL, null, 100, 1);
    List<Dependency> dependencies =
        isMerged ? List.of(new Dependency(CHANNEL, 1, side.post().getTag())) : List.of();
    MessageHeader header = new MessageHeader(3, 3, dependencies);
    addFloor(Reason.PRUNED, true);
    store.appendSingly(
        List.of(TestMessage.create(CAROL, feed.get(1), feed.get(2).post().withHeader(header))));

    store.appendSingly(List.of(feed.get(0), feed.get(1), side));

    assertOffsets("gap, 3, 1 BACKFILL, 2 BACKFILL, 100 " + (isMerged ? "BACKFILL" : "RECOVERED"));
  }

  private void addFloor(Reason reason, boolean isGap) {
    store.getLog().addFloor(feed.get(1).toFloor().withReason(reason), isGap);
  }

  /** Compares the post id and the arrival at each offset, also after a rebuild of the index. */
  private void assertOffsets(String expected) throws IOException {
    for (int round = 0; round < 2; round++) {
      store.restartStore();
      ChannelReader reader = store.getReader();
      List<String> items = new ArrayList<>();
      for (long offset = 1; offset <= reader.getMessageCount(); offset++) {
        items.add(
            reader.isGap(offset) ? "gap" : formatMessage(reader.read(offset - 1, 1, 0).get(0)));
      }
      assertThat(String.join(", ", items)).isEqualTo(expected);
      store.rebuildIndex();
    }
  }

  private static String formatMessage(StoredMessage message) {
    return message.postId()
        + (message.arrival() == Arrival.IN_ORDER ? "" : " " + message.arrival());
  }
}
