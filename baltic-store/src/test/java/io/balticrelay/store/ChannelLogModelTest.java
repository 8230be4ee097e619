package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares a log with a list of messages, under forks, restarts, power loss and disk faults. */
class ChannelLogModelTest {
  /** Every message that an author has created. */
  private final List<TestMessage> created = new ArrayList<>();

  /** The messages that the log must hold, in append order. */
  private final List<TestMessage> held = new ArrayList<>();

  private final Set<Hash> heldHashes = new HashSet<>();
  private int syncedCount;
  private Random random;
  private TestStore store;

  @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
  void matchesModel(@ForAll long seed) throws IOException {
    checkModel(seed, StoreLimits.DEFAULT.memtableBytes());
  }

  @Property(tries = 60, seed = "2", shrinking = ShrinkingMode.OFF)
  void matchesModelWithFrequentCheckpoints(@ForAll long seed) throws IOException {
    checkModel(seed, 500 + Math.floorMod(seed, 5000));
  }

  private void checkModel(long seed, int memtableBytes) throws IOException {
    Path directory = Files.createTempDirectory("baltic-model");
    random = new Random(seed);
    created.clear();
    truncateModel(0);
    try (TestStore opened =
        new TestStore(directory, new StoreLimits(500 + random.nextInt(8000), memtableBytes))) {
      store = opened;
      for (int step = 0; step < 120; step++) {
        runStep();
        assertVector();
        store.assertDelivered(selectDelivered(held.subList(0, syncedCount)));
      }
      assertRanges();
    } finally {
      TestStore.deleteTree(directory);
    }
    assertThat(store.disk.openFileCount).isZero();
  }

  private void runStep() throws IOException {
    switch (random.nextInt(16)) {
      case 0, 1 -> {
        assertThat(store.syncStore()).isNull();
        syncedCount = held.size();
      }
      case 2 -> {
        store.restartStore();
        syncedCount = held.size();
      }
      case 3 -> losePower();
      case 4 -> failSync();
      case 5 -> appendToFullDisk();
      case 6 -> damageAndRepair();
      default -> appendChain(pickChain());
    }
  }

  /** Extends a random message, often the newest of its author, and sends some predecessors too. */
  private List<TestMessage> pickChain() {
    MemberId author = new MemberId(1 + random.nextInt(3));
    List<TestMessage> feed =
        (random.nextInt(8) == 0 ? created : held)
            .stream().filter(message -> message.author().equals(author)).toList();
    int index = random.nextInt(6) == 0 ? random.nextInt(feed.size() + 1) - 1 : feed.size() - 1;
    TestMessage last = index < 0 ? null : feed.get(index);
    int newCount = random.nextInt(4) + (last == null ? 1 : 0);
    for (int count = 0; count < newCount; count++) {
      last = TestMessage.create(author, last, pickPostId(last), 30 * random.nextInt(3));
      created.add(last);
    }
    List<TestMessage> chain = last.getChain();
    return chain.subList(Math.max(0, chain.size() - 1 - random.nextInt(6)), chain.size());
  }

  /** Often returns an id of another branch, but never one of the chain that it extends. */
  private long pickPostId(TestMessage parent) {
    long postId = random.nextInt(40);
    boolean isUsed =
        parent != null && parent.getChain().stream().anyMatch(other -> other.post().id() == postId);
    return isUsed ? random.nextLong() : postId;
  }

  private void appendChain(List<TestMessage> chain) {
    List<TestMessage> missing =
        chain.stream().filter(message -> !heldHashes.contains(message.hash())).toList();
    AppendResult result = store.appendChain(chain);
    if (missing.isEmpty()) {
      assertThat(result).isEqualTo(AppendResult.DUPLICATE);
    } else if (missing.get(0).parent() != null
        && !heldHashes.contains(missing.get(0).parent().hash())) {
      assertThat(result).isEqualTo(AppendResult.MISSING_PREDECESSOR);
    } else {
      assertThat(result).isEqualTo(AppendResult.APPENDED);
      held.addAll(missing);
      missing.forEach(message -> heldHashes.add(message.hash()));
    }
  }

  private void appendToFullDisk() {
    store.disk.freeBytes = random.nextInt(300);
    try {
      appendChain(pickChain());
    } catch (StoreException e) {
      assertThat(e.isDiskFull()).isTrue();
    }
    store.disk.freeBytes = Long.MAX_VALUE;
  }

  private void failSync() {
    store.disk.isSyncFailing = true;
    StoreException failure = store.syncStore();
    store.disk.isSyncFailing = false;
    if (failure == null) {
      syncedCount = held.size();
    } else {
      store.syncStore();
      acceptPrefix();
    }
  }

  /** Cuts each file at a random byte after its last sync. */
  private void losePower() throws IOException {
    store.close();
    SegmentDirectory segments = store.listSegments();
    for (long position : segments.getStartPositions()) {
      for (Path path :
          List.of(segments.getSegmentPath(position), segments.getIndexPath(position))) {
        if (Files.exists(path)) {
          long syncedSize = store.disk.syncedSizes.getOrDefault(path, 0L);
          try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.truncate(random.nextLong(Math.min(syncedSize, file.size()), file.size() + 1));
          }
        }
      }
    }
    store.openStore();
    acceptPrefix();
  }

  private void acceptPrefix() {
    int count = (int) store.getLog().getMessageCount();
    assertThat(count).isBetween(syncedCount, held.size());
    truncateModel(count);
  }

  private void truncateModel(int count) {
    held.subList(count, held.size()).clear();
    heldHashes.clear();
    held.forEach(message -> heldHashes.add(message.hash()));
    syncedCount = count;
  }

  /** Damages a record that others follow, and supplies every message again, one at a time. */
  private void damageAndRepair() throws IOException {
    int previousCount = held.size();
    while (held.size() == previousCount) {
      appendChain(pickChain());
    }
    SegmentDirectory segments = store.listSegments();
    Path path = segments.getSegmentPath(segments.findStartPosition(Long.MAX_VALUE));
    int recordEnd = (int) Files.size(path);
    for (int count = random.nextInt(6); count > 0; count--) {
      appendChain(pickChain());
    }
    assertThat(store.syncStore()).isNull();
    syncedCount = held.size();
    TestStore.flipByte(path, recordEnd - 1);
    for (TestMessage message : held) {
      store.getLog().readRange(message.getPosition(), message.sequence(), message.sequence(), 0);
    }
    store.runTasks();
    long availableCount = store.getLog().getMessageCount();
    assertThat(availableCount).isLessThan(held.size());
    if (random.nextBoolean()) {
      store.restartStore();
      assertThat(store.getLog().getMessageCount()).isEqualTo(availableCount);
    }
    for (TestMessage message : held) {
      assertThat(store.appendChain(List.of(message)))
          .isNotEqualTo(AppendResult.MISSING_PREDECESSOR);
    }
    assertThat(store.syncStore()).isNull();
  }

  private void assertVector() {
    Map<Hash, FeedPosition> heads = new HashMap<>();
    for (TestMessage message : held) {
      heads.remove(message.parent() == null ? null : message.parent().hash());
      heads.put(message.hash(), message.getPosition());
    }
    ChannelLog log = store.getLog();
    assertThat(log.getHeads()).containsExactlyInAnyOrderElementsOf(heads.values());
    assertThat(log.getVectorHash())
        .isEqualTo(heads.values().stream().mapToLong(FeedPosition::getFingerprint).sum());
    assertThat(log.getMessageCount()).isEqualTo(held.size());
    assertThat(log.getPayloadBytes())
        .isEqualTo(held.stream().mapToLong(message -> message.post().payload().remaining()).sum());
    heads.forEach((hash, head) -> assertThat(log.getHeadHash(head)).isEqualTo(hash));
  }

  private void assertRanges() {
    ChannelLog log = store.getLog();
    for (TestMessage message : created) {
      assertThat(log.contains(message.getPosition()))
          .isEqualTo(heldHashes.contains(message.hash()));
    }
    for (TestMessage message : selectDelivered(held)) {
      if (message.author().equals(TestMessage.ALICE)) {
        assertThat(log.findOwnPost(message.post().id())).isNotNull();
      }
    }
    for (TestMessage message : held) {
      if (log.getHeads(message.author()).contains(message.getPosition())) {
        List<Hash> chain = message.getChain().stream().map(TestMessage::hash).toList();
        int first = 1 + random.nextInt(chain.size());
        MessageRange range =
            log.readRange(
                message.getPosition(), first, first + random.nextInt(9), random.nextInt(300));
        assertThat(TestMessage.verifyRange(range).hashes())
            .isEqualTo(chain.subList(first - 1, (int) range.getLastSequence()));
      }
    }
  }

  private static List<TestMessage> selectDelivered(List<TestMessage> messages) {
    Set<List<Object>> postKeys = new HashSet<>();
    return messages.stream()
        .filter(message -> postKeys.add(List.of(message.author(), message.post())))
        .toList();
  }
}
