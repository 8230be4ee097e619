package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sync fails if another program has removed what it would acknowledge. */
class StoreLossTest extends SmallStoreFixture {

  private final List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 3);

  @Test
  void failsEverySyncAfterStoreIsDeleted() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    TestStore.deleteTree(store.directory);
    assertThat(store.syncStore()).hasMessageContaining("deleted or replaced");
    store.appendChain(feed.subList(1, 2));
    assertThat(store.syncStore()).hasMessageContaining("deleted or replaced");
    assertThatThrownBy(() -> store.store.writeState("key", new byte[1]))
        .isInstanceOf(StoreException.class);
    assertThat(store.getReader().getMessageCount()).isEqualTo(1);
    assertThat(store.directory).doesNotExist();
    assertThat(store.failures).isNotEmpty();
  }

  @Test
  void leavesReplacementOfStoreUnchanged() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    TestStore.copyTree(store.directory, directory.resolve("backup"));
    store.appendSingly(feed.subList(1, 2));
    TestStore.copyTree(directory.resolve("backup"), store.directory);
    store.appendChain(feed.subList(2, 3));
    assertThat(store.syncStore()).isNotNull();
    assertThat(store.syncStore()).isNotNull();
    store.restartStore();
    store.assertDelivered(feed.subList(0, 1));
  }

  @Test
  void refetchesAfterChannelDirectoryIsDeleted() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    TestStore.deleteTree(store.getLogDirectory());
    store.appendChain(feed.subList(1, 2));
    assertThat(store.syncStore()).isNotNull();
    assertThat(store.damageCount).isEqualTo(1);
    assertThat(store.getLog().getHeads()).isEmpty();
    store.appendSingly(feed);
    store.restartStore();
    store.assertDelivered(feed);
  }

  @Test
  void appendsNothingBehindTruncatedSegment() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    Files.write(store.listSegments().getSegmentPath(0), new byte[0]);
    assertThatThrownBy(() -> store.appendChain(feed.subList(1, 2)))
        .hasMessageContaining("truncated");
    store.runTasks();
    assertThat(store.getLog().getHeads()).isEmpty();
    store.appendSingly(feed);
    store.assertDelivered(feed);
  }
}
