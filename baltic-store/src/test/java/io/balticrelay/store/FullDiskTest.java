package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.SpaceReserve;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The reserve keeps state and pruning working on a full disk. */
class FullDiskTest {
  private final List<TestMessage> feed = TestMessage.createChain(CAROL, null, 1, 11, 5000);
  private TestStore store;

  @BeforeEach
  void fillDisk(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, new StoreLimits(100_000, 30_000));
    store.appendSingly(feed.subList(0, 10));
    store.disk.fillVolume(store.directory);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void prunesOnFullDisk() {
    store.pruneBefore(store.getLog().getAppendPosition());

    assertThat(store.disk.measureVolume()).isLessThan(5000);
    store.appendSingly(feed.subList(10, 11));
  }

  @Test
  void leavesTheLastSpaceToOwnPosts() throws IOException {
    store.restartStore();
    store.disk.capacityBytes += 10_000;

    assertThatThrownBy(() -> store.appendChain(feed.subList(10, 11)))
        .hasMessageContaining("the disk is full");
    store.store.getOutbox().addPost(CHANNEL, feed.get(10).post());
    assertThat(store.syncStore()).isNull();
  }

  @Test
  void storesStateOnFullDiskAndKeepsItsSpaceFromMessages() throws IOException {
    store.store.getChannelState(CHANNEL).writeValue("evidence", new byte[] {1});
    assertThat(store.syncStore()).isNull();
    store.restartStore();

    assertThatThrownBy(() -> store.appendChain(feed.subList(10, 11)))
        .hasMessageContaining("the disk is full");
    assertThatThrownBy(() -> store.store.getOutbox().addPost(CHANNEL, feed.get(10).post()))
        .hasMessageContaining("the disk is full");
    assertThat(store.store.getChannelState(CHANNEL).readValue("evidence")).containsExactly(1);

    store.disk.capacityBytes += 20_000;
    store.appendSingly(feed.subList(10, 11));
    assertThat(store.directory.resolve(SpaceReserve.FILE_NAME)).isNotEmptyFile();
  }
}
