package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.WriteAheadLog;
import io.balticrelay.store.index.IndexDamagedException;
import io.balticrelay.store.index.SortedRun;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.state.DiskOutbox;
import io.balticrelay.store.state.StateMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the parsers of the store's files. With JAZZER_FUZZ=1, a test searches for new inputs. */
class StoreFuzzTest {
  private static final List<TestMessage> CHAIN =
      TestMessage.createChain(TestMessage.ALICE, null, 1, 4, 3);

  static Stream<byte[]> createSegments() throws IOException {
    return createSeeds("channel-" + TestStore.CHANNEL + "/0000000000000000.segment");
  }

  static Stream<byte[]> createIndexes() throws IOException {
    return createSeeds("channel-" + TestStore.CHANNEL + "/0000000000000000.index");
  }

  static Stream<byte[]> createOutboxes() throws IOException {
    return Stream.concat(createSeeds(DiskOutbox.FILE_NAME), createSeeds(StateMap.FILE_NAME));
  }

  static Stream<byte[]> createWriteAheadLogs() throws IOException {
    byte[] segment = createSegments().findFirst().orElseThrow();
    String name = "channel-" + TestStore.CHANNEL + "/0000000000000000.segment";
    return mutateBytes(
        Blocks.encodeBlock(
            writer -> {
              writer.writeLong(1);
              writer.writeBuffer(ByteBuffer.wrap(name.getBytes(StandardCharsets.UTF_8)));
              writer.writeLong(ByteBuffer.wrap(segment).getLong());
              writer.writeVarint(segment.length);
              writer.writeBuffer(ByteBuffer.wrap(segment, 0, 16));
            }));
  }

  static Stream<byte[]> createRuns() throws IOException {
    Path directory = Files.createTempDirectory("baltic-fuzz");
    try (TestStore store = createCheckpointedStore(directory)) {
      Path run = store.directory.resolve("seed.run");
      SortedRun.writeRun(
          store.store.getContext(),
          run,
          RowCursor.iterateRows(
              IntStream.range(0, 300)
                  .mapToObj(index -> new long[] {index / 7, index, 1})
                  .toList()));
      return mutateBytes(Files.readAllBytes(run));
    } finally {
      TestStore.deleteTree(directory);
    }
  }

  static Stream<byte[]> createEdits() {
    return mutateBytes(new byte[] {0, 0, 9, 1});
  }

  /** A run with valid checksums and any content ends its reads, or reports damage. */
  @MethodSource("createRuns")
  @FuzzTest(maxDuration = "1m")
  void readsAnyRun(byte[] input) throws IOException {
    Path directory = Files.createTempDirectory("baltic-fuzz");
    try (TestStore store = new TestStore(directory)) {
      Path path = Files.write(store.directory.resolve("input.run"), repairChecksums(input));
      RowCursor rows = new SortedRun(store.store.getContext(), path, input.length).seekRow(3, 22);
      int rowCount = 0;
      while (rowCount < input.length && rows.readRow() != null) {
        rowCount++;
      }
    } catch (IndexDamagedException expected) {
      // Any other exception fails the test.
    } finally {
      TestStore.deleteTree(directory);
    }
  }

  /**
   * The input selects the checkpoint, the floor or a run, a position in it, and the bytes to write
   * there.
   */
  @MethodSource("createEdits")
  @FuzzTest(maxDuration = "1m")
  void keepsStreamAfterAnyEditOfOneDerivedFile(byte[] input) throws IOException {
    Path directory = Files.createTempDirectory("baltic-fuzz");
    try (TestStore store = createCheckpointedStore(directory)) {
      long floorOffset = store.getReader().getFloorOffset();
      List<StoredMessage> expected = store.getReader().read(floorOffset, 100, 10_000);
      store.close();
      List<Path> files = new ArrayList<>(TestStore.listFiles(directory, "checkpoint|floor|.*run"));
      // The names of runs are random.
      files.sort(Comparator.comparingLong(path -> path.toFile().length()));
      Random random = new Random(Arrays.hashCode(input));
      Path file = files.get(random.nextInt(files.size()));
      byte[] bytes = Files.readAllBytes(file);
      int position = random.nextInt(bytes.length);
      System.arraycopy(input, 0, bytes, position, Math.min(input.length, bytes.length - position));
      Files.write(file, bytes);
      store.openStore();
      try {
        store.getReader().read(floorOffset, 100, 10_000);
      } catch (StoreException e) {
        store.runTasks();
      }
      assertThat(store.getReader().read(floorOffset, 100, 10_000)).isEqualTo(expected);
    } finally {
      TestStore.deleteTree(directory);
    }
  }

  private static TestStore createCheckpointedStore(Path directory) throws IOException {
    TestStore store = new TestStore(directory, TestStore.SMALL_LIMITS);
    store.appendSingly(TestMessage.createTimedFeed(TestMessage.CAROL, 14));
    store.pruneBefore(3000);
    return store;
  }

  @MethodSource("createSegments")
  @FuzzTest(maxDuration = "1m")
  void recoversFromAnySegment(byte[] input) throws IOException {
    checkStore(
        store -> {
          Files.delete(store.listSegments().getIndexPath(0));
          Files.write(store.listSegments().getSegmentPath(0), repairChecksums(input));
        });
  }

  @MethodSource("createIndexes")
  @FuzzTest(maxDuration = "1m")
  void recoversFromAnyIndex(byte[] input) throws IOException {
    checkStore(store -> Files.write(store.listSegments().getIndexPath(0), repairChecksums(input)));
  }

  @MethodSource("createOutboxes")
  @FuzzTest(maxDuration = "1m")
  void recoversFromAnyOutboxOrState(byte[] input) throws IOException {
    checkStore(
        store -> {
          Files.write(store.directory.resolve(DiskOutbox.FILE_NAME), repairChecksums(input));
          Files.write(store.directory.resolve(StateMap.FILE_NAME), repairChecksums(input));
        });
  }

  @MethodSource("createWriteAheadLogs")
  @FuzzTest(maxDuration = "1m")
  void recoversFromAnyWriteAheadLog(byte[] input) throws IOException {
    checkStore(
        store ->
            Files.write(store.directory.resolve(WriteAheadLog.FILE_NAME), repairChecksums(input)));
  }

  /** The store must open, serve well-formed ranges, and keep what is written afterwards. */
  private static void checkStore(FileChange change) throws IOException {
    Path directory = Files.createTempDirectory("baltic-fuzz");
    try (TestStore store = createStore(directory)) {
      change.changeFiles(store);
      store.openStore();
      ChannelLog log = store.getLog();
      for (FeedPosition head : log.getHeads()) {
        assertThat(log.contains(head)).isTrue();
        MessageRange range =
            log.readRange(head, 1, head.sequence(), MessageRange.MAX_PAYLOAD_BYTES);
        if (range != null) {
          assertThat(range.author()).isEqualTo(head.author());
          WireReader.decodeValue(
              ByteBuffer.wrap(WireWriter.encodeValue(range::writeTo)), MessageRange::readFrom);
        }
      }
      store.readMessages();
      store.runTasks();

      // Derived from the random directory name, so that the fuzzer cannot put the same author into
      // them.
      MemberId author =
          new MemberId(
              Identifiers.hashToLong(directory.toString().getBytes(StandardCharsets.UTF_8)));
      TestMessage message = TestMessage.create(author, null, author.value(), 1);
      store.appendChain(List.of(message));
      store.store.getOutbox().addPost(TestStore.CHANNEL, message.post());
      assertThat(store.syncStore()).isNull();
      store.restartStore();
      assertThat(
              store
                  .getReader()
                  .hasMessage(store.getReader().getMessageCount(), author, author.value()))
          .isTrue();
      assertThat(store.store.getOutbox().getPendingPosts(TestStore.CHANNEL))
          .endsWith(message.post());
    } finally {
      TestStore.deleteTree(directory);
    }
  }

  /** Returns a closed store with a fork, pending and saved posts, and state. */
  private static TestStore createStore(Path directory) throws IOException {
    try (TestStore store = new TestStore(directory)) {
      store.appendChain(CHAIN.subList(0, 3));
      store.appendChain(CHAIN.subList(3, 4));
      store.appendChain(TestMessage.createChain(TestMessage.ALICE, CHAIN.get(0), 3, 2, 0));
      CHAIN.forEach(message -> store.store.getOutbox().addPost(TestStore.CHANNEL, message.post()));
      store.store.getOutbox().markSaved(TestStore.CHANNEL, 1, List.of(TestMessage.BOB));
      store.store.writeState("contacts", new byte[] {1, 2});
      store.syncStore();
      return store;
    }
  }

  /** Returns a valid file, and copies of it with one byte changed. */
  private static Stream<byte[]> createSeeds(String fileName) throws IOException {
    Path directory = Files.createTempDirectory("baltic-fuzz");
    byte[] valid = Files.readAllBytes(createStore(directory).directory.resolve(fileName));
    TestStore.deleteTree(directory);
    return mutateBytes(valid);
  }

  private static Stream<byte[]> mutateBytes(byte[] valid) {
    Random random = new Random(1);
    Stream<byte[]> mutations =
        Stream.generate(valid::clone)
            .peek(bytes -> bytes[random.nextInt(bytes.length)] = (byte) random.nextInt())
            .limit(60);
    return Stream.concat(Stream.of(valid), mutations);
  }

  /** Recomputes the checksums of the leading blocks, so that mutations reach their decoders. */
  private static byte[] repairChecksums(byte[] input) {
    ByteBuffer file = ByteBuffer.wrap(input.clone());
    while (file.remaining() >= Blocks.FRAME_BYTES) {
      int start = file.position();
      int end = start + Blocks.FRAME_BYTES + (file.getInt(start) & Blocks.MAX_CONTENT_BYTES);
      if (end > input.length) {
        break;
      }
      byte[] content = Arrays.copyOfRange(input, start + Blocks.FRAME_BYTES, end);
      Blocks.writeBlock(file, writer -> writer.writeBytes(content));
    }
    return file.array();
  }

  private interface FileChange {
    void changeFiles(TestStore store) throws IOException;
  }
}
