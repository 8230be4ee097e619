package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.internal.stream.HistoryReader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
  @TempDir Path directory;

  @Test
  void pagesThroughTheConversationAlthoughTheLogIsGroupedByAuthor() throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      NodeBuilder builder = deployment.createBuilder("device").addChannel("chat").setOffline(true);
      for (long index = 1; index <= 2; index++) {
        LogFixture author = new LogFixture(deployment.getDataDirectory("device"));
        author.signMessages("chat", index, index + 2, index + 4);
        author.storeMessages("chat");
      }
      BalticNode node = deployment.startNode(builder);
      HistoryQuery query = HistoryQuery.NEWEST.withLimit(4);

      History first = awaitResult(node.readHistory("chat", query));
      History second = awaitResult(node.readHistory("chat", query.withBefore(first.next())));

      assertThat(decodePayloads(first.messages())).containsExactly("6", "5", "4", "3");
      assertThat(decodePayloads(second.messages())).containsExactly("2", "1");
      assertThat(second.next()).isNull();
      assertThat(first.isComplete()).isFalse();
      assertRefused(node.readHistory("other", query), Reason.NOT_FOLLOWED);
    }
  }

  @Test
  void previewsOnlyTheMessagesThatThePageLacks() {
    LogFixture author = new LogFixture(directory);
    author.signMessages("chat", 1, 2, 3, 4, 5);
    VerifiedRange range = author.getRanges("chat").get(0);
    HistoryPage page = new HistoryPage(List.of(createStoredMessage(range, 2)), true, false);
    HistoryQuery query =
        HistoryQuery.NEWEST.withBefore(
            createStoredMessage(range, 5).getConversationPosition().toString());

    HistoryPage merged =
        HistoryReader.mergePreview(
            page, HistoryReader.listMessages(List.of(range, range)), Set.of(), query);

    assertThat(merged.messages()).extracting(StoredMessage::sequence).containsExactly(4L, 3L, 2L);
    assertThat(merged.messages()).extracting(StoredMessage::offset).containsExactly(0L, 0L, 2L);
    assertThat(
            HistoryReader.mergePreview(
                    page, HistoryReader.listMessages(List.of(range)), Set.of(), query.withLimit(1))
                .messages())
        .hasSize(1);
  }

  @Test
  void previewsNoSecondCopyOfAPostThatWasSignedTwice() {
    LogFixture author = new LogFixture(directory);
    author.signMessages("chat", 1, 2, 3);
    VerifiedRange original = author.getRanges("chat").get(0);
    MessageRange range = original.range();
    VerifiedRange repeat =
        new VerifiedRange(
            new MessageRange(
                range.author(), 11, original.getLastHash(), null, range.posts(), range.signature()),
            original.hashes());
    HistoryPage page = new HistoryPage(List.of(createStoredMessage(original, 2)), false, false);
    Set<MessageId> storedIds = Set.of(new MessageId(range.author(), range.posts().get(0).id()));

    HistoryPage merged =
        HistoryReader.mergePreview(
            page,
            HistoryReader.listMessages(List.of(repeat, original)),
            storedIds,
            HistoryQuery.NEWEST);

    assertThat(merged.messages()).extracting(StoredMessage::sequence).containsExactly(3L, 2L);
  }

  private static StoredMessage createStoredMessage(VerifiedRange range, int sequence) {
    Post post = range.range().posts().get(sequence - 1);
    return new StoredMessage(
        sequence,
        range.range().author(),
        sequence,
        post.id(),
        post.header(),
        post.payload(),
        range.hashes().get(sequence - 1).getShortHash(),
        0,
        Arrival.IN_ORDER);
  }
}
