package io.balticrelay.store;

import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync that does not return delays only its channel. */
class HungSyncTest extends SmallStoreFixture {
  private static final ChannelId OTHER = new ChannelId(8);

  private final List<TestMessage> feed = TestMessage.createTimedFeed(TestMessage.BOB, 3);
  private final List<StoreException> hungResults = new ArrayList<>();
  private boolean hasHung;

  private void appendMessage(ChannelId channel, int index) {
    store.store.openLog(channel).appendRange(TestMessage.toRange(List.of(feed.get(index))));
  }

  private long countDelivered(ChannelId channel) {
    return store.store.getReader(channel).getMessageCount();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherChannelContinues(boolean isSyncFailing) {
    appendMessage(CHANNEL, 0);
    appendMessage(OTHER, 0);
    // The rest of the store runs inside the sync, which therefore has not returned.
    store.disk.syncListener =
        path -> {
          if (!hasHung && path.startsWith(store.getLogDirectory())) {
            hasHung = true;
            runDuringHungSync();
            store.disk.unsyncableDirectory = isSyncFailing ? store.getLogDirectory() : null;
          }
        };
    store.store.syncWrites(hungResults::add);
    store.runTasks();

    assertThat(hasHung).isTrue();
    assertThat(hungResults).hasSize(2).allMatch(failure -> (failure != null) == isSyncFailing);
    assertThat(countDelivered(CHANNEL)).isEqualTo(isSyncFailing ? 0 : 2);
  }

  @ParameterizedTest
  @CsvSource({"outbox,false", "outbox,true", "state,false", "state,true"})
  void deliversButAnswersNoRequestWhileSyncOfDeviceFileHangs(
      String fileName, boolean isSyncFailing) {
    runDuringHungDeviceSync(
        fileName,
        () -> {
          appendMessage(CHANNEL, 1);
          store.store.syncWrites(CHANNEL, hungResults::add);
          store.store.syncDeviceWrites(hungResults::add);
          store.runTasks();
          assertThat(countDelivered(CHANNEL)).isEqualTo(2);
          assertThat(hungResults).isEmpty();
          assertThat(store.store.isSyncHung(OTHER)).isTrue();
          store.disk.unsyncableDirectory = isSyncFailing ? store.directory : null;
        });

    assertThat(hungResults).hasSize(3).allMatch(failure -> (failure != null) == isSyncFailing);
    assertThat(store.store.isSyncHung(OTHER)).isFalse();
  }

  @Test
  void answersRequestOfChannelWhileSyncOfOutboxHangs() {
    List<StoreException> results = new ArrayList<>();
    runDuringHungDeviceSync(
        "outbox",
        () -> {
          appendMessage(CHANNEL, 1);
          store.store.syncChannelWrites(CHANNEL, results::add);
          store.runTasks();
          assertThat(results).containsExactly((StoreException) null);
          assertThat(countDelivered(CHANNEL)).isEqualTo(2);
        });
  }

  private void runDuringHungDeviceSync(String fileName, Runnable task) {
    store.store.getOutbox().addPost(OTHER, new Post(1, ByteBuffer.allocate(1)));
    store.store.writeState("key", new byte[1]);
    appendMessage(CHANNEL, 0);
    store.disk.syncListener =
        path -> {
          if (!hasHung && path.equals(store.directory.resolve(fileName))) {
            hasHung = true;
            store.advanceTime(10);
            task.run();
          }
        };
    store.store.syncWrites(hungResults::add);
    store.runTasks();
    assertThat(hasHung).isTrue();
  }

  private void runDuringHungSync() {
    List<StoreException> otherResults = new ArrayList<>();
    List<StoreException> boundedResults = new ArrayList<>();
    store.store.syncWritesUnlessHung(CHANNEL, boundedResults::add);
    store.store.syncWrites(OTHER, otherResults::add);
    store.advanceTime(10);
    assertThat(otherResults).containsExactly((StoreException) null);

    appendMessage(CHANNEL, 1);
    store.store.syncWrites(CHANNEL, hungResults::add);
    appendMessage(OTHER, 1);
    store.runTasks();

    assertThat(countDelivered(OTHER)).isEqualTo(2);
    assertThat(countDelivered(CHANNEL)).isZero();
    assertThat(hungResults).isEmpty();

    assertThat(boundedResults).containsExactly((StoreException) null);
    assertThat(store.store.isSyncHung(CHANNEL)).isTrue();
    store.failures.clear();
    store.advanceTime(30);
    assertThat(store.failures).isNotEmpty();
  }
}
