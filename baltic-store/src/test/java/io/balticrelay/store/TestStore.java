package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** A store whose executors run on the test's thread, when {@link #runTasks} is called. */
public final class TestStore implements Closeable {
  public static final ChannelId CHANNEL = new ChannelId(7);

  /** A checkpoint after about three records, and a new segment after about six. */
  static final StoreLimits SMALL_LIMITS = new StoreLimits(2000, 1800);

  public final FaultyDisk disk = new FaultyDisk();
  final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  public final Path directory;
  private final StoreLimits limits;
  final List<StoreException> failures = new ArrayList<>();
  MigrationListener migrationListener = (doneBytes, totalBytes) -> {};
  Runnable protocolTaskListener = () -> {};
  MemberId self = TestMessage.ALICE;
  public DiskStore store;
  int damageCount;
  int deliveryCount;

  /** The syncs that tasks of the protocol thread have made. */
  int protocolSyncCount;

  TestStore(Path directory, int segmentBytes) throws IOException {
    this(directory, new StoreLimits(segmentBytes, StoreLimits.DEFAULT.memtableBytes()));
  }

  public TestStore(Path directory, StoreLimits limits) throws IOException {
    this.directory = Files.createDirectories(directory).toRealPath();
    this.limits = limits;
    openStore();
  }

  public TestStore(Path directory) throws IOException {
    this(directory, StoreLimits.DEFAULT);
  }

  static void deleteTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  public static void flipByte(Path file, int index) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[index] ^= 0x55;
    Files.write(file, bytes);
  }

  public void openStore() throws IOException {
    tasks.clear();
    store =
        DiskStore.open(
            disk, directory, self, limits, this::addProtocolTask, tasks::add, migrationListener);
    store.setFailureListener(failures::add);
    store.setDamageListener(channel -> damageCount++);
    store.setDeliveryListener(channel -> deliveryCount++);
  }

  private void addProtocolTask(Runnable task) {
    tasks.add(
        () -> {
          int previousCount = disk.syncCount;
          task.run();
          protocolSyncCount += disk.syncCount - previousCount;
        });
    protocolTaskListener.run();
  }

  /** Closes without a sync and opens again, as after a process crash. */
  public void restartStore() throws IOException {
    close();
    openStore();
  }

  public ChannelLog getLog() {
    return store.openLog(CHANNEL);
  }

  ChannelReader getReader() {
    getLog(); // Waits for a rebuild.
    return store.getReader(CHANNEL);
  }

  ChannelLog.AppendResult appendChain(List<TestMessage> chain) {
    return getLog().appendRange(TestMessage.toRange(chain));
  }

  /** Appends and syncs each message as its own record, as live delivery does. */
  public void appendSingly(List<TestMessage> messages) {
    for (TestMessage message : messages) {
      assertThat(appendChain(List.of(message))).isEqualTo(ChannelLog.AppendResult.APPENDED);
      assertThat(syncStore()).isNull();
    }
  }

  void pruneBefore(long position) {
    getLog().pruneBefore(position);
    runTasks();
  }

  public RangeResult readRanges(TestMessage head, long firstSequence) {
    List<RangeResult> results = new ArrayList<>();
    getLog()
        .readRanges(
            List.of(new RangeQuery(head.getPosition(), firstSequence, head.sequence())),
            Integer.MAX_VALUE,
            results::addAll);
    assertThat(results).isEmpty();
    runTasks();
    return results.get(0);
  }

  public Path getLogDirectory() {
    return SegmentDirectory.getChannelPath(directory, CHANNEL);
  }

  /** Restarts without the checkpoint. */
  public void rebuildIndex() throws IOException {
    close();
    Files.deleteIfExists(getLogDirectory().resolve(Checkpoint.FILE_NAME));
    openStore();
  }

  public static List<Path> listFiles(Path root, String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(path -> path.getFileName().toString().matches(pattern))
          .sorted()
          .toList();
    }
  }

  /** Replaces {@code target} with a copy of {@code source}. */
  static void copyTree(Path source, Path target) throws IOException {
    if (Files.exists(target)) {
      deleteTree(target);
    }
    for (Path file : listFiles(source, ".*")) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  /** Syncs, and returns the failure or null. */
  public StoreException syncStore() {
    List<StoreException> results = new ArrayList<>();
    store.syncWrites(results::add);
    runTasks();
    assertThat(results).hasSize(1);
    return results.get(0);
  }

  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Runs the maintenance of {@code secondCount} seconds. */
  void advanceTime(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      store.runMaintenance();
      runTasks();
    }
  }

  void deleteFiles(String pattern) throws IOException {
    for (Path file : listFiles(directory, pattern)) {
      Files.delete(file);
    }
  }

  List<StoredMessage> readMessages() {
    return getReader().read(0, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Asserts that the application reads exactly {@code expected}, at offsets from 1. */
  public void assertDelivered(List<TestMessage> expected) {
    List<StoredMessage> messages = new ArrayList<>();
    for (TestMessage message : expected) {
      Post post = message.post();
      messages.add(
          new StoredMessage(
              messages.size() + 1L,
              message.author(),
              message.sequence(),
              post.id(),
              post.header(),
              post.payload(),
              message.hash().getShortHash(),
              getReader()
                  .getPrefixHash(Math.min(messages.size() + 1L, getReader().getMessageCount())),
              Arrival.IN_ORDER));
    }
    assertThat(readMessages()).isEqualTo(messages);
  }

  SegmentDirectory listSegments() throws IOException {
    return new SegmentDirectory(SegmentDirectory.getChannelPath(directory, CHANNEL), 0);
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
