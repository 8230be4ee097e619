package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.store.state.DiskOutbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Linux keeps serving the pages of a failed sync, and writes them only if they are modified again.
 */
class FailedSyncRestartTest extends SmallStoreFixture {
  @Test
  void writesPagesOfFailedSyncAgainAfterRestart() throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 2);
    store.store.getOutbox().addPost(CHANNEL, feed.get(0).post());
    store.appendSingly(feed.subList(0, 1));
    store.store.getOutbox().addPost(CHANNEL, feed.get(1).post());
    store.appendChain(feed.subList(1, 2));
    store.disk.isSyncFailing = true;
    store.store.syncWrites(failure -> {});
    store.tasks.remove().run(); // The process ends before it learns of the failure.
    store.disk.isSyncFailing = false;
    Map<Path, Long> fileSizes = new HashMap<>();
    for (Path file :
        List.of(
            store.directory.resolve(DiskOutbox.FILE_NAME),
            store.listSegments().getSegmentPath(0))) {
      fileSizes.put(file, Files.size(file));
    }

    store.restartStore();

    store.assertDelivered(feed);
    assertThat(store.disk.droppedPositions).isEqualTo(fileSizes);
  }
}
