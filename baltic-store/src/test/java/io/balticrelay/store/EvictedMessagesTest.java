package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.budget.LogEvictor;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache's newest messages have arrived first, and their segment is evicted. */
class EvictedMessagesTest {
  private static final int MAX_BYTES = 32_768;

  private final List<TestMessage> olderFeed = TestMessage.createTimedFeed(CAROL, 600);
  private TestStore store;

  @BeforeEach
  void evictNewestMessages(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, TestStore.SMALL_LIMITS);
    TestMessage first = TestMessage.createAt(BOB, null, 1_001, 1_001);
    store.appendSingly(List.of(first, TestMessage.createAt(BOB, first, 1_002, 1_002)));
    store.appendSingly(olderFeed.subList(0, 300));
    evictMessages(MAX_BYTES);
    assertThat(store.getReader().getFloorOffset()).isBetween(2L, 290L);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void pagesKeepNewestMessagesAcrossEvictionsAndRestarts() throws IOException {
    assertThat(readNewestPostIds(1, 3)).containsExactly(1_002L, 1_001L, 300L);

    store.restartStore();
    store.appendSingly(olderFeed.subList(300, 600));
    evictMessages(MAX_BYTES);

    assertThat(readNewestPostIds(3, 1)).containsExactly(1_002L, 1_001L, 600L);
  }

  @Test
  void evictionOfAllMessagesDeletesCopies() {
    evictMessages(LogEvictor.EVICT_ALL_BYTES);

    assertThat(readNewestPostIds(3, 1)).isEmpty();
  }

  @Test
  void retentionDeletesCopies() {
    long position = store.getLog().getAppendPosition();
    store.appendSingly(olderFeed.subList(300, 400));

    store.pruneBefore(position);

    assertThat(readNewestPostIds(3, 1)).containsExactly(400L, 399L, 398L);
  }

  @Test
  void pagesOmitDamagedCopies() throws IOException {
    TestStore.flipByte(TestStore.listFiles(store.directory, "evicted-newest").get(0), 12);
    store.restartStore();

    assertThat(readNewestPostIds(1, 1)).containsExactly(300L);
  }

  private void evictMessages(long maxBytes) {
    store.advanceTime(2);
    store.getLog().evictMessages(maxBytes);
    store.runTasks();
    assertThat(store.syncStore()).isNull();
  }

  private List<Long> readNewestPostIds(int pageSize, int pageCount) {
    List<Long> postIds = new ArrayList<>();
    ConversationPosition before = null;
    for (int index = 0; index < pageCount; index++) {
      HistoryPage page = store.getReader().readHistory(before, pageSize, 9_999);
      for (StoredMessage message : page.messages()) {
        postIds.add(message.postId());
        before = message.getConversationPosition();
      }
    }
    return postIds;
  }
}
