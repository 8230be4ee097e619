package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The faults and the upkeep of one file leave the rest of the store usable. */
class FaultIsolationTest {
  private static final ChannelId OTHER_CHANNEL = new ChannelId(8);

  private final List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 30);
  private TestStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, TestStore.SMALL_LIMITS);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void failsOnlySyncsThatCoverFailingChannel() {
    store.disk.unsyncableDirectory = store.getLogDirectory();
    store.appendChain(feed.subList(0, 1));
    store.store.getChannelState(CHANNEL).writeValue("key", new byte[1]);

    for (TestMessage message : feed.subList(0, 5)) {
      store.store.getOutbox().addPost(OTHER_CHANNEL, message.post());
      store.store.openLog(OTHER_CHANNEL).appendRange(TestMessage.toRange(List.of(message)));
      Map<ChannelId, StoreException> failures = new HashMap<>();
      for (ChannelId channel : List.of(CHANNEL, OTHER_CHANNEL)) {
        store.store.syncWrites(channel, failure -> failures.put(channel, failure));
      }
      store.runTasks();

      assertThat(failures).containsEntry(OTHER_CHANNEL, null);
      assertThat(failures.get(CHANNEL)).isNotNull();
    }
    assertThat(store.store.getReader(OTHER_CHANNEL).getMessageCount()).isEqualTo(5);
  }

  @Test
  void rebuildsIndexAndStartsSegmentsOnlyOnDiskThreads() throws IOException {
    store.appendSingly(feed.subList(0, 25));
    store.restartStore();
    store.getLog();
    for (Path run : TestStore.listFiles(store.directory, ".*run")) {
      TestStore.flipByte(run, 10);
    }
    assertThatThrownBy(store::readMessages)
        .isInstanceOfSatisfying(
            StoreException.class, e -> assertThat(ChannelReader.isIndexDamage(e)).isTrue());
    store.runTasks();
    store.appendSingly(feed.subList(25, 30));

    store.assertDelivered(feed);
    assertThat(store.protocolSyncCount).isZero();
  }

  @Test
  void reportsIndexDamageIfTheRebuildEndsBeforeTheRead() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.getLog();
    for (Path run : TestStore.listFiles(store.directory, ".*run")) {
      TestStore.flipByte(run, 10);
    }
    store.protocolTaskListener =
        () -> {
          store.protocolTaskListener = () -> {};
          store.runTasks();
        };

    store.assertDelivered(feed);

    assertThat(store.failures).anyMatch(ChannelReader::isIndexDamage);
  }

  @Test
  void rebuildsIndexAtOpeningInBackground() throws IOException {
    store.appendSingly(feed);
    store.rebuildIndex();
    store.deliveryCount = 0;
    ChannelReader reader = store.store.getReader(CHANNEL);
    assertThat(store.store.isRebuilding(CHANNEL)).isTrue();
    assertThatThrownBy(reader::getMessageCount)
        .isInstanceOfSatisfying(
            StoreException.class, e -> assertThat(ChannelReader.isIndexDamage(e)).isTrue());
    List<String> calls = new ArrayList<>();
    store.store.prepareLog(CHANNEL, () -> calls.add("first " + store.getLog().getMessageCount()));
    store.store.prepareLog(CHANNEL, () -> calls.add("second"));
    store.store.prepareLog(OTHER_CHANNEL, () -> calls.add("other"));

    store.runTasks();

    assertThat(calls).containsExactly("other", "first " + feed.size(), "second");
    assertThat(store.store.isRebuilding(CHANNEL)).isFalse();
    assertThat(store.deliveryCount).isPositive();
    assertThat(store.protocolSyncCount).isZero();
    store.assertDelivered(feed);
  }

  @Test
  void repeatsFailedOpeningForTaskThatHasJoinedIt() throws IOException {
    Path intact = breakSegment();
    List<Boolean> outcomes = new ArrayList<>();
    store.store.prepareLog(CHANNEL, () -> outcomes.add(canOpenLog()));
    store.protocolTaskListener =
        () -> {
          // The opening has failed, and its tasks have yet to run.
          store.protocolTaskListener = () -> {};
          restoreSegment(intact);
          store.store.prepareLog(CHANNEL, () -> outcomes.add(canOpenLog()));
        };

    store.runTasks();

    assertThat(outcomes).containsExactly(false, true);
    assertThat(store.protocolSyncCount).isZero();
  }

  @Test
  void keepsFailureOfAnOpeningFromOtherThreads() throws IOException {
    Path intact = breakSegment();
    List<Boolean> outcomes = new ArrayList<>();
    store.store.prepareLog(
        CHANNEL,
        () -> {
          restoreSegment(intact);
          outcomes.add(canOpenLog());
          outcomes.add(CompletableFuture.supplyAsync(this::canOpenLog).join());
        });

    store.runTasks();

    assertThat(outcomes).containsExactly(false, true);
  }

  /** Restarts with a segment that cannot be opened, and returns the path of the intact file. */
  private Path breakSegment() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    store.close();
    Path segment = TestStore.listFiles(store.directory, ".*segment").get(0);
    Path intact = Files.move(segment, store.directory.resolve(segment.getFileName()));
    Files.createSymbolicLink(segment, segment);
    store.openStore();
    return intact;
  }

  private void restoreSegment(Path intact) {
    Path segment = store.getLogDirectory().resolve(intact.getFileName());
    assertThat(intact.toFile().renameTo(segment.toFile())).isTrue();
  }

  private boolean canOpenLog() {
    try {
      return store.getLog().getMessageCount() == 2;
    } catch (StoreException e) {
      return false;
    }
  }

  @Test
  void discardsUnsyncedSegmentWhosePredecessorIsTorn() throws IOException {
    store.appendSingly(feed.subList(0, 2));
    int syncCount = store.disk.syncCount;
    feed.subList(2, 30).forEach(message -> store.appendChain(List.of(message)));
    assertThat(store.disk.syncCount).isEqualTo(syncCount);
    store.close();
    List<Path> segments = TestStore.listFiles(store.directory, ".*segment");
    assertThat(segments).hasSize(2);
    TestStore.flipByte(segments.get(0), (int) Files.size(segments.get(0)) - 1);

    store.openStore();

    int keptCount = store.readMessages().size();
    assertThat(store.getReader().getMessageCount()).isEqualTo(keptCount).isGreaterThanOrEqualTo(2);
    store.appendSingly(feed.subList(keptCount, 30));
    store.rebuildIndex();
    store.assertDelivered(feed);
  }

  @Test
  void deliversLiveMessageWithoutReadingIt() {
    store.appendSingly(feed.subList(0, 2));
    store.disk.readBytes = 0;

    store.assertDelivered(feed.subList(0, 2));

    assertThat(store.disk.readBytes).isZero();
  }

  @Test
  void failsSyncOfSegmentThatHasLostItsLastWriteUnderSameFileKey() throws IOException {
    store.appendSingly(feed.subList(0, 1));
    Path segment = store.listSegments().getSegmentPath(0);
    byte[] earlierCopy = Files.readAllBytes(segment);
    store.appendChain(feed.subList(1, 2));

    Files.write(segment, earlierCopy);

    assertThat(store.syncStore()).isNotNull();
  }

  @Test
  void keepsUpdatesThatArriveDuringRewriteOfOutbox() throws IOException {
    store.store.getOutbox().addPost(CHANNEL, feed.get(0).post());
    store.store.getOutbox().markSaved(CHANNEL, 1, List.of(BOB));
    store.disk.deniedMoveCount = 2;

    store.getLog().pruneBefore(0);
    store.store.getOutbox().addPost(CHANNEL, feed.get(1).post());

    assertThat(store.disk.deniedMoveCount).isEqualTo(2);
    assertThat(store.syncStore()).isNull();
    assertThat(store.disk.deniedMoveCount).isZero();
    store.restartStore();
    assertThat(store.store.getOutbox().getPendingPosts(CHANNEL))
        .containsExactly(feed.get(1).post());
    assertThat(store.store.getOutbox().getHolders(CHANNEL, 1)).containsExactly(BOB);
  }

  @Test
  void evictsStatesOfClosedChannels() {
    StateStore first = store.store.getChannelState(CHANNEL);
    first.writeValue("key", new byte[] {1});
    for (int index = 100; index < 150; index++) {
      store.store.getChannelState(new ChannelId(index)).writeValue("key", new byte[1]);
      assertThat(store.syncStore()).isNull();
    }

    assertThat(store.store.getChannelStates().getLoadedCount()).isEqualTo(1);
    assertThat(first.readValue("key")).containsExactly(1);
  }
}
