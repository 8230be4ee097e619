package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.store.record.StoredMessage;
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
 * Opens a store that release 0.1.0 wrote, with forks, repeated posts and a repaired record.
 * stream.txt lists what that release read from it.
 */
class MigrationTest {
  private static final Path FIXTURE = Path.of("src/test/fixtures/format-2");

  private final List<Long> progress = new ArrayList<>();
  private TestStore store;

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    store = new TestStore(directory.resolve("store"), TestStore.SMALL_LIMITS);
    resetStore();
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void keepsOffsetsCursorsHoldersAndSegments() throws IOException {
    store.openStore();
    assertContents();
    assertThat(progress)
        .hasSizeGreaterThan(5)
        .isSorted()
        .endsWith(store.getLog().getAppendPosition());
    assertThat(TestStore.listFiles(store.directory, "format-.*"))
        .containsExactly(store.directory.resolve("format-5"));
    for (Path segment : TestStore.listFiles(store.directory, ".*segment")) {
      assertThat(segment)
          .hasSameBinaryContentAs(
              FIXTURE.resolve("store").resolve(store.directory.relativize(segment)));
    }
    store.appendSingly(TestMessage.createTimedFeed(TestMessage.CAROL, 2));
    List<StoredMessage> messages = store.readMessages();
    store.rebuildIndex();
    assertThat(store.readMessages()).isEqualTo(messages);
  }

  @Test
  void resumesAfterEachCheckpoint() throws IOException {
    long[] interruptedBytes = {0};
    store.migrationListener =
        (doneBytes, totalBytes) -> {
          if (doneBytes > 0 && doneBytes < totalBytes) {
            assertThat(doneBytes).isGreaterThan(interruptedBytes[0]);
            interruptedBytes[0] = doneBytes;
            throw new IllegalStateException("the process is killed");
          }
        };
    while (Files.exists(store.directory.resolve("format-2"))) {
      try {
        store.openStore();
      } catch (IllegalStateException e) {
        assertThat(store.disk.openFileCount).isZero();
      }
    }
    assertContents();
  }

  @Test
  void opensOnFullDiskAndFinishesAtNextStart() throws IOException {
    for (int freeBytes = 0; freeBytes < 50_000; freeBytes += 997) {
      resetStore();
      store.disk.freeBytes = freeBytes;
      store.openStore();
      assertContents();
      store.disk.freeBytes = Long.MAX_VALUE;
      store.restartStore();
      assertContents();
      assertThat(store.directory.resolve("format-2")).doesNotExist();
    }
  }

  @Test
  void migratesWithoutIndexFiles() throws IOException {
    for (Path file : TestStore.listFiles(store.directory, ".*index")) {
      Files.delete(file);
    }
    store.openStore();
    assertContents();
  }

  @Test
  void opensWithUnreadableLogAndFinishesAtNextStart() throws IOException {
    store.disk.isUnreadable = path -> path.startsWith(store.getLogDirectory());

    store.openStore();

    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");
    assertThat(store.directory.resolve("format-2")).exists();
    store.disk.isUnreadable = path -> false;
    assertContents();
    store.restartStore();
    assertContents();
    assertThat(store.directory.resolve("format-2")).doesNotExist();
  }

  private void resetStore() throws IOException {
    store.close();
    TestStore.copyTree(FIXTURE.resolve("store"), store.directory);
    store.migrationListener = (doneBytes, totalBytes) -> progress.add(doneBytes);
  }

  private void assertContents() throws IOException {
    assertThat(store.readMessages())
        .map(
            message ->
                message.offset()
                    + " "
                    + message.author().value()
                    + " "
                    + message.sequence()
                    + " "
                    + message.postId()
                    + " "
                    + message.payload().hashCode()
                    + " "
                    + message.prefixHash())
        .isEqualTo(Files.readAllLines(FIXTURE.resolve("stream.txt")));
    assertThat(store.getLog().getMessageCount()).isEqualTo(170);
    assertThat(store.getLog().getHeads()).hasSize(10);
    Outbox outbox = store.store.getOutbox();
    assertThat(outbox.getPendingPosts(TestStore.CHANNEL))
        .extracting(Post::id)
        .containsExactly(60L, 61L);
    for (int id = 0; id < 60; id++) {
      assertThat(outbox.getHolders(TestStore.CHANNEL, id)).containsExactly(new MemberId(id));
    }
    assertThat(store.store.readState("contacts")).containsExactly(1, 2);
  }
}
