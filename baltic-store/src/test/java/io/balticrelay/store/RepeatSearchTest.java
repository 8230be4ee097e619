package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The search for repeats that the device stream makes for each batch. */
class RepeatSearchTest {
  private static final int AUTHOR_COUNT = 20;

  @Test
  void predecessorInAnEarlierBatchNeedsNoSearch(@TempDir Path directory) throws IOException {
    try (TestStore store = new TestStore(directory)) {
      for (int index = 0; index < 2; index++) {
        for (int author = 1; author <= AUTHOR_COUNT; author++) {
          List<TestMessage> feed = TestMessage.createChain(new MemberId(author), null, 1, 2, 10);
          store.appendSingly(feed.subList(index, index + 1));
        }
      }
      store.restartStore();
      ChannelReader reader = store.getReader();
      List<StoredMessage> first = reader.read(0, AUTHOR_COUNT, Integer.MAX_VALUE);
      List<StoredMessage> second = reader.read(AUTHOR_COUNT, AUTHOR_COUNT, Integer.MAX_VALUE);

      // Each searched message has an entry.
      assertThat(reader.findRepeats(first)).hasSize(AUTHOR_COUNT);
      assertThat(second).hasSize(AUTHOR_COUNT);
      assertThat(reader.findRepeats(second)).isEmpty();
    }
  }

  @Test
  void forkedFeedIsSearchedBeforeAndAfterARestart(@TempDir Path directory) throws IOException {
    try (TestStore store = new TestStore(directory)) {
      List<TestMessage> feed = TestMessage.createChain(TestMessage.BOB, null, 1, 3, 10);
      store.appendSingly(feed);
      store.appendSingly(TestMessage.createChain(TestMessage.BOB, feed.get(0), 100, 1, 10));
      store.syncStore();

      assertThat(store.getReader().findRepeats(store.readMessages())).hasSize(4);
      store.restartStore();
      assertThat(store.getReader().findRepeats(store.readMessages())).hasSize(4);
    }
  }
}
