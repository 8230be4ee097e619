package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.state.UnreadableStates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A channel's unusable file hides neither its log nor the rest of the store. */
class ChannelIsolationTest extends SmallStoreFixture {
  private final List<TestMessage> feed = TestMessage.createTimedFeed(ALICE, 2);

  @Test
  void continuesWithoutUnreadableStateAndRestoresItLater() throws IOException {
    store.appendSingly(feed);
    getState().writeValue("kept", new byte[] {1});
    getState().writeValue("replaced", new byte[] {1});
    store.syncStore();
    store.restartStore();
    store.getLog();
    store.disk.isUnreadable = path -> path.getFileName().toString().startsWith("state");
    assertThatThrownBy(() -> getState().readValue("kept"))
        .hasMessageContaining("Input/output error");
    store.advanceTime(UnreadableStates.DELAY_TICK_COUNT - 1);
    assertThatThrownBy(() -> getState().readValue("kept"))
        .hasMessageContaining("Input/output error");

    store.advanceTime(1);
    assertThat(getState().readValue("kept")).isNull();
    getState().writeValue("replaced", new byte[] {2});
    assertThat(store.syncStore()).isNull();

    store.disk.isUnreadable = path -> false;
    for (int count = 0; count < 2; count++) {
      store.restartStore();
      assertThat(getState().readValue("kept")).containsExactly(1);
      assertThat(getState().readValue("replaced")).containsExactly(2);
      store.runTasks();
    }
    assertThat(TestStore.listFiles(store.directory, "state-.*")).isEmpty();
  }

  @Test
  void returnsReaderOfLogThatCannotBeOpenedYet() throws IOException {
    store.appendSingly(feed);
    store.restartStore();
    store.disk.isUnreadable = path -> path.startsWith(store.getLogDirectory());

    ChannelReader reader = store.store.getReader(CHANNEL);

    assertThatThrownBy(reader::getMessageCount).hasMessageContaining("Input/output error");
    store.disk.isUnreadable = path -> false;
    assertThat(reader.getMessageCount()).isEqualTo(2);
  }

  @Test
  void reportsNoChannelFailureToSyncOfDeviceFiles() {
    store.disk.unsyncableDirectory = store.getLogDirectory();
    store.appendChain(feed);
    store.store.getOutbox().addPost(CHANNEL, feed.get(0).post());
    List<StoreException> results = new ArrayList<>();

    store.store.syncDeviceWrites(results::add);
    store.runTasks();

    assertThat(results).singleElement().isNull();
    assertThat(store.failures).isNotEmpty();
  }

  private StateStore getState() {
    return store.store.getChannelState(CHANNEL);
  }
}
