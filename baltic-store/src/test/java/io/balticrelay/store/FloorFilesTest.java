package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.index.Feed;
import io.balticrelay.store.index.FloorFiles;
import io.balticrelay.store.index.RunList;
import io.balticrelay.store.index.SortedRun;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pruned log stays whole without its other files, and in a copy of a running store. */
class FloorFilesTest extends SmallStoreFixture {
  private static final byte[] PROOF = {1, 2, 3};

  private final List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 30);
  private long prunedPosition;

  @BeforeEach
  void writeLog() {
    store.appendSingly(feed.subList(0, 20));
    prunedPosition = store.getLog().getAppendPosition();
    store.appendSingly(feed.subList(20, 30));
    store.getLog().storeRetentionProof(PROOF);
    store.runTasks();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {".*run", "checkpoint|floor", "checkpoint|floor.segment", ".*(?<!segment)"})
  void keepsRetainedMessagesAndProofWithout(String pattern) throws IOException {
    long floorOffset = pruneLog();
    store.close();

    store.deleteFiles(pattern);
    store.openStore();

    assertRetained(floorOffset);
    assertThat(store.getLog().getRetentionProof()).isEqualTo(PROOF);
    store.runTasks();
    assertThat(TestStore.listFiles(store.directory, "floor.*")).hasSize(2);
  }

  @Test
  void keepsProofOfUnprunedLog() throws IOException {
    store.rebuildIndex();

    assertThat(store.getLog().getRetentionProof()).isEqualTo(PROOF);
    store.assertDelivered(feed);
  }

  @Test
  void keepsFloorThatIsUnreadableAtAnOpening() throws IOException {
    long floorOffset = pruneLog();
    store.restartStore();
    store.disk.isUnreadable = path -> path.getFileName().toString().matches("checkpoint|floor.*");

    assertThatThrownBy(store::getLog).hasMessageContaining("Input/output error");

    store.disk.isUnreadable = path -> false;
    store.rebuildIndex();
    assertRetained(floorOffset);
  }

  @Test
  void usesOtherCopyAfterDamageAtEveryByte() throws IOException {
    long floorOffset = pruneLog();
    Path copy = store.getLogDirectory().resolve("floor.segment");
    byte[] bytes = Files.readAllBytes(copy);
    for (int index = 0; index < bytes.length; index++) {
      Files.write(copy, bytes);
      TestStore.flipByte(copy, index);

      store.rebuildIndex();

      assertRetained(floorOffset);
    }
  }

  /** The store prunes after the copy of the files that match {@code earlyPattern}. */
  @ParameterizedTest
  @ValueSource(strings = {".*run", ".*(run|index)|checkpoint", ".*(?<!segment)"})
  void restoresCopyThatSpansAPruning(String earlyPattern) throws IOException {
    Path early = directory.resolve("early");
    TestStore.copyTree(store.directory, early);
    long floorOffset = pruneLog();
    store.close();
    store.deleteFiles(earlyPattern);
    for (Path file : TestStore.listFiles(early, earlyPattern)) {
      Files.copy(file, store.directory.resolve(early.relativize(file)));
    }

    store.openStore();

    assertRetained(floorOffset);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "checkpoint"})
  void migratesFloorOfFormat3AlsoAfterFullDisk(String lostPattern) throws IOException {
    long floorOffset = pruneLog();
    writeFloorOfFormat3();
    store.close();
    store.deleteFiles(lostPattern);
    for (int freeBytes = 0; freeBytes < 3000; freeBytes += 97) {
      store.disk.freeBytes = freeBytes;
      store.restartStore();
      assertRetained(floorOffset);
      store.runTasks();
    }

    store.close();
    store.deleteFiles(".*run");
    store.disk.freeBytes = Long.MAX_VALUE;
    store.openStore();

    assertRetained(floorOffset);
  }

  @Test
  void migratesFloorOfFormat3OnceDiskHasSpaceAgain() throws IOException {
    long floorOffset = pruneLog();
    writeFloorOfFormat3();
    store.disk.freeBytes = 0;
    store.restartStore();
    store.getLog();
    store.advanceTime(20);

    store.disk.freeBytes = Long.MAX_VALUE;
    store.advanceTime(10);

    store.close();
    store.deleteFiles(".*run");
    store.openStore();
    assertRetained(floorOffset);
  }

  private void writeFloorOfFormat3() throws IOException {
    StoreContext context = store.store.getContext();
    Path logDirectory = store.getLogDirectory();
    FloorFiles.Contents contents = new FloorFiles(context, logDirectory).readContents();
    SortedRun run =
        SortedRun.writeRun(
            context,
            RunList.getRunPath(logDirectory, 1),
            RowCursor.iterateRows(contents.feeds().stream().map(Feed::toRow).toList()));
    store.deleteFiles("floor.*");
    new Checkpoint(
            contents.floor(), contents.floor(), new RunList(List.of(run)), RunList.EMPTY, List.of())
        .writeFile(context, logDirectory.resolve("floor"));
  }

  private long pruneLog() {
    store.pruneBefore(prunedPosition);
    long floorOffset = store.getReader().getFloorOffset();
    assertThat(floorOffset).isBetween(1L, 20L);
    return floorOffset;
  }

  private void assertRetained(long floorOffset) {
    assertThat(store.getLog().getHeads()).containsExactly(feed.get(29).getPosition());
    assertThat(store.getReader().getFloorOffset()).isEqualTo(floorOffset);
    assertThat(store.getReader().read(floorOffset, 100, 100_000))
        .hasSize(30 - (int) floorOffset)
        .allMatch(message -> message.postId() == message.offset());
  }
}
