package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The position in the history of messages with an extreme clock, or of format 1 without one. */
class HistoryOrderTest {
  /** The messages of {@link #appendConversation}, indexed in the order of sequence numbers. */
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/fixtures/sequence-ordered-index");

  private static final List<Long> POST_IDS = LongStream.rangeClosed(1, 15).boxed().toList();

  @TempDir Path directory;

  static void appendConversation(TestStore store) {
    List<TestMessage> reports = TestMessage.createChain(BOB, null, 1, 12, 10);
    store.appendChain(reports.subList(0, 5));
    store.appendSingly(reports.subList(5, 12));
    store.appendSingly(TestMessage.createChain(ALICE, null, 13, 2, 10));
    store.appendSingly(List.of(TestMessage.createAt(BOB, reports.get(11), 15, 1)));
  }

  @Test
  void keepsTheOrderOfDelivery() throws IOException {
    try (TestStore store = new TestStore(directory.resolve("store"), TestStore.SMALL_LIMITS)) {
      appendConversation(store);

      assertThat(readPostIds(store)).isEqualTo(POST_IDS);
    }
  }

  @Test
  void rebuildsIndexThatOrdersBySequenceNumber() throws IOException {
    TestStore.copyTree(FIXTURE_DIRECTORY, directory.resolve("store"));
    try (TestStore store = new TestStore(directory.resolve("store"), TestStore.SMALL_LIMITS)) {
      assertThat(readPostIds(store)).isEqualTo(POST_IDS);
    }
  }

  @Test
  void sortsCheckpointByWholeClocksOfAnyMagnitude() throws IOException {
    Random random = new Random(1);
    List<TestMessage> messages = new ArrayList<>();
    for (int postId = 1; postId <= 600; postId++) {
      long clock = (random.nextBoolean() ? 1 : MessageHeader.MAX_CLOCK - 50) + random.nextInt(50);
      TestMessage parent = postId == 1 ? null : messages.get(postId - 2);
      messages.add(TestMessage.createAt(BOB, parent, postId, clock));
    }
    try (TestStore store = new TestStore(directory.resolve("store"), TestStore.SMALL_LIMITS)) {
      for (int start = 0; start < messages.size(); start += 20) {
        store.appendChain(messages.subList(start, start + 20));
      }
      assertThat(store.syncStore()).isNull();
      assertThat(TestStore.listFiles(store.directory, ".*run")).isNotEmpty();

      messages.sort(Comparator.comparingLong(message -> message.post().header().clock()));
      assertThat(readPostIds(store))
          .isEqualTo(messages.stream().map(message -> message.post().id()).toList());
    }
  }

  /** Reads pages of two messages, and returns their ids, oldest first. */
  private static List<Long> readPostIds(TestStore store) {
    List<Long> postIds = new ArrayList<>();
    ConversationPosition before = null;
    HistoryPage page;
    do {
      page = store.getReader().readHistory(before, 2, 1_000);
      for (StoredMessage message : page.messages()) {
        postIds.add(message.postId());
        before = message.getConversationPosition();
      }
    } while (page.hasMore());
    Collections.reverse(postIds);
    return postIds;
  }
}
