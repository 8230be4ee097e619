package io.balticrelay.store;

import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store that cannot read its outbox or state, or cannot write, serves and changes nothing. */
class ReadOnlyStoreTest extends SmallStoreFixture {
  private Map<Path, ByteBuffer> readFiles() throws IOException {
    Map<Path, ByteBuffer> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(store.directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return contents;
  }

  private void addPost(long postId) {
    store.store.getOutbox().addPost(CHANNEL, new Post(postId, ByteBuffer.allocate(1)));
  }

  @ParameterizedTest
  @CsvSource({"state, 2, false", "outbox, 20, false", "state, 21, true"})
  void openingRetriesAReadError(String name, int failureCount, boolean isReadOnly)
      throws IOException {
    addPost(1);
    store.store.writeState("key", new byte[] {1});
    store.syncStore();
    store.close();
    store.disk.unreadableFile = store.directory.resolve(name);
    AtomicInteger pauseCount = new AtomicInteger();

    ReadOnlyStores.openWithRetries(
        () -> {
          store.openStore();
          return store.store;
        },
        () -> {
          if (pauseCount.incrementAndGet() == failureCount) {
            store.disk.unreadableFile = null;
          }
        });

    assertThat(ReadOnlyStores.isReadOnlyReason(store.store.getReadOnlyReason()))
        .isEqualTo(isReadOnly);
    assertThat(ReadOnlyStores.hasFaultEnded(store.disk, store.directory)).isEqualTo(!isReadOnly);
    assertThat(store.store.readState("key") == null).isEqualTo(isReadOnly);
  }

  @ParameterizedTest
  @CsvSource({"outbox, true", "state, true", "mount, true", "outbox, false", "mount, false"})
  void servesLogsAndRefusesEveryWrite(String fault, boolean hasIndex) throws IOException {
    List<TestMessage> feed = TestMessage.createTimedFeed(TestMessage.BOB, 201);
    List<TestMessage> stored = feed.subList(0, 200);
    store.appendSingly(stored);
    addPost(1);
    store.store.writeState("key", new byte[] {1});
    assertThat(store.syncStore()).isNull();
    store.close();
    for (Path path : readFiles().keySet()) {
      if (!hasIndex && path.getFileName().toString().matches(".*\\.index|checkpoint")) {
        Files.delete(path);
      }
    }
    Map<Path, ByteBuffer> expectedFiles = readFiles();
    store.disk.isReadOnly = fault.equals("mount");
    store.disk.unreadableFile = store.directory.resolve(fault);

    store.openStore();

    assertThatThrownBy(() -> addPost(2)).hasMessageContaining("read-only");
    assertThatThrownBy(() -> store.store.writeState("key", new byte[] {2}))
        .hasMessageContaining("read-only");
    assertThatThrownBy(() -> store.appendSingly(feed.subList(200, 201)))
        .hasMessageContaining("read-only");
    assertThat(store.syncStore()).hasMessageContaining("read-only");
    store.getLog().pruneBefore(store.getLog().getAppendPosition());
    store.advanceTime(60);
    store.assertDelivered(stored);
    store.close();
    assertThat(readFiles()).isEqualTo(expectedFiles);

    store.disk.isReadOnly = false;
    store.disk.unreadableFile = null;
    store.openStore();
    addPost(2);
    assertThat(store.store.getOutbox().getPendingPosts(CHANNEL))
        .map(Post::id)
        .containsExactly(1L, 2L);
    assertThat(store.store.readState("key")).containsExactly(1);
  }
}
