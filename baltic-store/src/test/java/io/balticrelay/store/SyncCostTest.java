package io.balticrelay.store;

import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts the reads of a stream, and the syncs of a round without the write-ahead log, since each
 * can take 100 ms on a memory card.
 */
class SyncCostTest {
  private static final int CHANNEL_COUNT = 20;

  private final List<TestMessage> feed = TestMessage.createTimedFeed(TestMessage.BOB, 2);
  private final List<Path> syncedPaths = new ArrayList<>();

  private TestStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, StoreLimits.DEFAULT.withWal(WriteAheadLog.Limits.DISABLED));
    store.disk.syncListener = syncedPaths::add;
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  private void writeEachChannel(int messageIndex) {
    for (int index = 1; index <= CHANNEL_COUNT; index++) {
      ChannelId channel = new ChannelId(index);
      store
          .store
          .openLog(channel)
          .appendRange(TestMessage.toRange(List.of(feed.get(messageIndex))));
      store.store.getChannelState(channel).writeValue("key", new byte[] {(byte) messageIndex});
    }
  }

  @Test
  void newChannelsSyncEachDirectoryOnce() {
    writeEachChannel(0);

    assertThat(store.syncStore()).isNull();

    assertThat(syncedPaths).doesNotHaveDuplicates().hasSize(3 * CHANNEL_COUNT + 1);
  }

  @Test
  void restartSyncsNoUnchangedFileOrDirectory() throws IOException {
    writeEachChannel(0);
    store.store.writeState("key", new byte[1]);
    store.syncStore();
    store.restartStore();
    syncedPaths.clear();

    writeEachChannel(1);
    assertThat(store.syncStore()).isNull();

    assertThat(syncedPaths).hasSize(2 * CHANNEL_COUNT).noneMatch(Files::isDirectory);
  }

  @Test
  void restartSyncsTheEntriesThatACrashHasLeftUnsynced() throws IOException {
    store.store.getChannelState(CHANNEL).writeValue("key", new byte[1]);
    store.restartStore();

    store.store.getChannelState(CHANNEL).readValue("key");
    store.syncStore();

    assertThat(syncedPaths)
        .containsExactly(
            store.getLogDirectory().resolve("state"), store.getLogDirectory(), store.directory);
  }

  @Test
  void streamReadsConsecutiveRecordsTogether() throws IOException {
    List<TestMessage> messages = TestMessage.createChain(TestMessage.BOB, null, 1, 100, 1000);
    store.appendSingly(messages);
    store.restartStore();
    store.getLog();
    List<Path> readPaths = new ArrayList<>();
    store.disk.isUnreadable = path -> !readPaths.add(path);

    assertThat(store.readMessages()).hasSameSizeAs(messages);

    assertThat(readPaths).hasSizeLessThan(5);
    store.assertDelivered(messages);
  }

  @Test
  void dailyPassReadsConsecutiveRecordsTogether() throws IOException {
    store.appendSingly(TestMessage.createChain(TestMessage.BOB, null, 1, 100, 1000));
    store.restartStore();
    store.getLog();
    List<Path> readPaths = new ArrayList<>();
    store.disk.isUnreadable = path -> !readPaths.add(path);
    store.disk.readBytes = 0;

    store.advanceTime(12);

    assertThat(store.disk.readBytes).isBetween(100_000L, 130_000L);
    assertThat(readPaths).hasSizeLessThan(5);
  }

  @Test
  void failedReadAheadIsNotRepeated() throws IOException {
    List<TestMessage> messages = TestMessage.createChain(TestMessage.BOB, null, 1, 20, 1000);
    store.appendSingly(messages);
    store.restartStore();
    store.getLog();
    List<Path> readPaths = new ArrayList<>();
    store.disk.isUnreadable = path -> readPaths.add(path) && readPaths.size() == 1;

    assertThat(store.readMessages()).hasSameSizeAs(messages);

    // One failed read, and then each record alone.
    assertThat(readPaths).hasSize(1 + messages.size());
  }

  @Test
  void sequenceOfAnOwnPostNeedsNoRead() {
    List<TestMessage> messages = TestMessage.createChain(TestMessage.ALICE, null, 1, 100, 100);
    store.getLog().appendRange(TestMessage.toRange(messages));
    store.disk.isUnreadable = path -> true;

    for (TestMessage message : messages) {
      assertThat(store.store.findOwnPostSequence(CHANNEL, message.post().id()))
          .isEqualTo(message.getPosition().sequence());
    }
    assertThat(store.store.findOwnPostSequence(CHANNEL, -1)).isZero();
  }

  @Test
  void positionIsReadAtMostOnceInSeveralSeconds() {
    List<TestMessage> messages = TestMessage.createChain(TestMessage.BOB, null, 1, 3, 1000);
    FeedPosition position = messages.get(1).getPosition();
    store.appendSingly(messages);
    List<Path> readPaths = new ArrayList<>();
    store.disk.isUnreadable = path -> !readPaths.add(path);

    assertThat(store.getLog().contains(position)).isTrue();
    assertThat(readPaths).isEmpty();

    store.advanceTime(6);
    readPaths.clear();
    for (int index = 0; index < 10; index++) {
      assertThat(store.getLog().contains(position)).isTrue();
    }

    assertThat(readPaths).hasSize(1);
  }

  @Test
  void slowSyncDelaysNoOtherSyncOfItsRound() {
    writeEachChannel(0);
    store.syncStore();
    writeEachChannel(1);
    syncedPaths.clear();
    List<Integer> concurrentCounts = new ArrayList<>();
    // The other threads run inside the first sync, which therefore has not returned.
    store.disk.syncListener =
        path -> {
          store.disk.syncListener = syncedPaths::add;
          store.runTasks();
          concurrentCounts.add(syncedPaths.size());
        };

    assertThat(store.syncStore()).isNull();

    assertThat(concurrentCounts).containsExactly(2 * CHANNEL_COUNT - 1);
  }
}
