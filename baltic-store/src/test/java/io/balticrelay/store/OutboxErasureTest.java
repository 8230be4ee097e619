package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.CAROL;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.state.DiskOutbox;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outbox keeps no payload of a saved post once a log has been pruned. */
class OutboxErasureTest extends SmallStoreFixture {
  private static final String PAYLOAD = "a saved payload";

  @BeforeEach
  void savePost() {
    Post post = new Post(1, null, ByteBuffer.wrap(PAYLOAD.getBytes(StandardCharsets.UTF_8)));
    store.store.getOutbox().addPost(CHANNEL, post);
    store.store.getOutbox().markSaved(CHANNEL, post.id(), List.of(CAROL));
    store.appendSingly(TestMessage.createChain(ALICE, null, 1, 10, 500));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsFailedErasure(boolean isRestarted) throws IOException {
    store.disk.unwritableSuffix = DiskOutbox.FILE_NAME + Disk.TEMPORARY_SUFFIX;
    store.pruneBefore(store.getLog().getAppendPosition());
    assertThat(store.getReader().getFloorOffset()).isEqualTo(10);
    if (isRestarted) {
      store.restartStore();
      store.getLog();
    }
    assertThat(readOutbox()).contains(PAYLOAD);

    store.disk.unwritableSuffix = null;
    store.advanceTime(10);

    assertThat(readOutbox()).doesNotContain(PAYLOAD);
  }

  @Test
  void rewritesNothingAfterRestartWithoutPruning() throws IOException {
    store.restartStore();
    store.getLog();

    store.advanceTime(10);

    assertThat(readOutbox()).contains(PAYLOAD);
  }

  private String readOutbox() throws IOException {
    return Files.readString(
        store.directory.resolve(DiskOutbox.FILE_NAME), StandardCharsets.ISO_8859_1);
  }
}
