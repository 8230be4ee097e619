package io.balticrelay.store.index;

import static io.balticrelay.store.TestMessage.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.store.TestMessage;
import io.balticrelay.store.TestStore;
import io.balticrelay.store.context.StoreLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log without its index opens on a full disk, although its memtables exceed the heap share. */
class MemoryRunTest {
  private static final int MESSAGE_COUNT = 400;

  /** The memtables of all messages weigh 259,200 bytes. */
  private static final StoreLimits LIMITS = new StoreLimits(20_000, 6000, 80_000);

  private final List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, MESSAGE_COUNT + 20);
  private TestStore store;

  @BeforeEach
  void rebuildIndexOnFullDisk(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, LIMITS);
    store.appendSingly(feed.subList(0, MESSAGE_COUNT));
    store.disk.freeBytes = 0;
    store.rebuildIndex();
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void servesAllMessages() {
    store.assertDelivered(feed.subList(0, MESSAGE_COUNT));
    assertThat(store.readRanges(feed.get(MESSAGE_COUNT - 1), 1).status()).isEqualTo(ReadStatus.OK);
    assertThat(store.getLog().findOwnPost(feed.get(0).post().id()))
        .isEqualTo(feed.get(0).getPosition());
  }

  @Test
  void writesRunsOfMemoryOnceDiskHasSpace() throws IOException {
    store.assertDelivered(feed.subList(0, MESSAGE_COUNT));
    store.disk.freeBytes = Long.MAX_VALUE;
    store.appendSingly(feed.subList(MESSAGE_COUNT, feed.size()));

    assertThat(store.store.getReader(TestStore.CHANNEL).getMessageCount()).isEqualTo(feed.size());
    List<Path> runs = TestStore.listFiles(store.directory, ".*\\.run");
    store.restartStore();
    store.assertDelivered(feed);
    assertThat(TestStore.listFiles(store.directory, ".*\\.run"))
        .as("a rebuild would replace the runs")
        .isNotEmpty()
        .isEqualTo(runs);
  }
}
