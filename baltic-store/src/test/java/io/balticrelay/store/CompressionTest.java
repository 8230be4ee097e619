package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compression of old segments. */
class CompressionTest {
  private final List<TestMessage> feed = new ArrayList<>();
  private TestStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    store = new TestStore(directory, new StoreLimits(50_000, 3000));
    for (int id = 0; id < 200; id++) {
      byte[] text = ("reading " + id + " is normal; ").repeat(150).getBytes(StandardCharsets.UTF_8);
      feed.add(
          TestMessage.create(
              TestMessage.CAROL,
              id == 0 ? null : feed.get(id - 1),
              new Post(id, ByteBuffer.wrap(text))));
    }
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void readsRebuildsAndPrunesCompressedSegments() throws IOException {
    store.appendSingly(feed);
    assertThat(listSegmentFiles(false))
        .hasSizeLessThanOrEqualTo(SegmentDirectory.PLAIN_SEGMENT_COUNT + 1);
    assertThat(listDeflatedFiles())
        .hasSizeGreaterThan(3)
        .allMatch(path -> path.toFile().length() < 10_000);
    store.assertDelivered(feed);
    for (Path file : TestStore.listFiles(store.directory, ".*index")) {
      Files.delete(file);
    }
    store.rebuildIndex();
    assertThat(store.store.getLogBytes(TestStore.CHANNEL))
        .isEqualTo(store.getLog().getAppendPosition());
    store.assertDelivered(feed);
    store.pruneBefore(Long.MAX_VALUE);
    assertThat(listDeflatedFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFailedCompressionAndWorksOffItsBacklog(boolean isRestarted) throws IOException {
    store.disk.unwritableSuffix = "segment.tmp";
    store.appendSingly(feed.subList(0, 199));
    assertThat(store.failures).anyMatch(failure -> failure.getMessage().contains("compress"));
    store.disk.unwritableSuffix = null;

    if (isRestarted) {
      store.restartStore();
      store.getLog();
      store.runTasks();
    } else {
      store.appendSingly(feed.subList(199, 200));
    }

    assertThat(listSegmentFiles(false)).hasSize(SegmentDirectory.PLAIN_SEGMENT_COUNT);
  }

  @Test
  void leavesIncompressibleSegmentsUnchanged() throws IOException {
    store.appendSingly(TestMessage.createChain(TestMessage.ALICE, null, 0, 200, 3000));
    assertThat(listDeflatedFiles()).isEmpty();
  }

  @Test
  void prefersOriginalSegmentAfterCrashBeforeItsDeletion() throws IOException {
    store.appendSingly(feed.subList(0, 50));
    Path segment = store.listSegments().getSegmentPath(0);
    byte[] original = Files.readAllBytes(segment);
    store.appendSingly(feed.subList(50, 170));
    Files.write(segment, original);
    Files.write(segment.resolveSibling(segment.getFileName() + "-deflated"), new byte[9]);
    Files.delete(store.getLogDirectory().resolve("archived")); // Written after the deletion.
    store.restartStore();
    store.appendSingly(feed.subList(170, 200));
    assertThat(listDeflatedFiles()).contains(segment);
    store.assertDelivered(feed);
  }

  @Test
  void keepsEverySegmentNameOfAnEarlierListing() throws IOException {
    store.appendSingly(feed.subList(0, 50));
    List<Path> listing = TestStore.listFiles(store.directory, ".*segment.*");

    store.appendSingly(feed.subList(50, 200));

    assertThat(listDeflatedFiles()).isNotEmpty();
    assertThat(listing).allMatch(Files::exists);
  }

  @Test
  void readsDeflatedSegmentsOfFormat3() throws IOException {
    store.appendSingly(feed);
    store.close();
    SegmentDirectory segments = store.listSegments();
    for (Path file : listDeflatedFiles()) {
      long start = Long.parseLong(file.getFileName().toString().substring(0, 16), 16);
      int tableBytes =
          Integer.BYTES * (int) ((segments.findEndPosition(start) - start + 4095) / 4096 + 1);
      byte[] bytes = Files.readAllBytes(file);
      ByteBuffer old = ByteBuffer.wrap(Arrays.copyOfRange(bytes, 16, bytes.length - 16));
      for (int index = old.limit() - tableBytes; index < old.limit(); index += Integer.BYTES) {
        old.putInt(index, old.getInt(index) - 16);
      }
      Files.write(file.resolveSibling(file.getFileName() + "-deflated"), old.array());
      Files.delete(file);
    }

    store.deleteFiles(".*index");
    store.rebuildIndex();

    store.assertDelivered(feed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Integer.MAX_VALUE})
  void keepsDeflatedSegmentWhoseSuccessorsAreLost(int lostCount) throws IOException {
    store.appendSingly(feed);
    store.close();
    SegmentDirectory segments = store.listSegments();
    for (long start : segments.getStartPositions().stream().skip(1).limit(lostCount).toList()) {
      Files.delete(segments.getSegmentPath(start));
      Files.delete(segments.getIndexPath(start));
    }

    store.rebuildIndex();

    assertThat(store.getReader().getMessageCount()).isPositive();
    store.assertDelivered(feed.subList(0, (int) store.getReader().getMessageCount()));
    store.appendSingly(feed.subList((int) store.getReader().getMessageCount(), 200));
    store.restartStore();
    store.assertDelivered(feed);
  }

  @Test
  void repairsDamageUnderSameOffsets(@TempDir Path backup) throws IOException {
    store.appendSingly(feed);
    store.close();
    TestStore.copyTree(store.directory, backup);
    Path file = listDeflatedFiles().get(1);
    byte[] bytes = Files.readAllBytes(file);
    for (int distance = 1; distance < bytes.length; distance += 1 + distance / 2) {
      TestStore.copyTree(backup, store.directory);
      if (distance % 4 == 0) {
        Files.write(file, Arrays.copyOf(bytes, bytes.length - distance));
      } else {
        TestStore.flipByte(file, bytes.length - distance);
      }
      store.openStore();
      store.assertDelivered(feed.subList(0, store.readMessages().size()));
      store.runTasks();
      feed.forEach(message -> store.appendChain(List.of(message)));
      store.assertDelivered(feed);
      store.close();
    }
  }

  private List<Path> listDeflatedFiles() throws IOException {
    return listSegmentFiles(true);
  }

  private List<Path> listSegmentFiles(boolean isDeflated) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path file : TestStore.listFiles(store.directory, "0.*segment")) {
      int lengthWord =
          ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(file), Integer.BYTES)).getInt();
      if (isDeflated == (Blocks.decodeBlockBytes(lengthWord) == Blocks.FRAME_BYTES + Long.BYTES)) {
        files.add(file);
      }
    }
    return files;
  }
}
