package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Neither a close nor a restart postpones a pruning for ever. */
class PruningProgressTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 100);

  @Test
  void finishesPruningOfReleasedLogAndThenClosesIt() {
    store.appendSingly(feed);

    store.getLog().pruneBefore(store.getLog().getAppendPosition() - 1);
    store.store.closeLog(CHANNEL);
    store.runTasks();
    store.advanceTime(1);

    assertThat(store.store.listOpenLogs()).isEmpty();
    assertThat(store.getLog().getMessageCount()).isLessThan(10);
  }

  @Test
  void keepsFirstStepOfInterruptedPruning() throws IOException {
    store.appendSingly(feed);
    Path firstSegment = store.listSegments().getSegmentPath(0);
    store.getLog().pruneBefore(store.getLog().getAppendPosition());
    while (Files.exists(firstSegment)) {
      store.tasks.remove().run();
    }
    assertThat(store.getLog().isPruning()).isTrue();

    store.restartStore();

    assertThat(store.getReader().getFloorOffset()).isBetween(1L, 50L);
  }

  @Test
  void keepsSegmentSealedAcrossRestart() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    long position = store.getLog().getAppendPosition();
    store.appendSingly(feed.subList(1, 2));
    long sealedPosition = store.getLog().getAppendPosition();
    store.pruneBefore(position);

    store.restartStore();
    store.appendSingly(feed.subList(2, 3));
    store.pruneBefore(sealedPosition);

    assertThat(store.getReader().getFloorOffset()).isEqualTo(2);
  }
}
