package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Appends ranges of a forked feed in random order, among floors, pruning, restarts and rebuilds.
 * Every index must agree with the stream.
 */
class FloorModelTest {
  private final List<TestMessage> created = new ArrayList<>();

  /** The messages by offset, pruned ones included. */
  private final List<TestMessage> stream = new ArrayList<>();

  private Random random;
  private TestStore store;

  @Property(tries = 150, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsIndexesConsistentWithStream(@ForAll long seed) throws IOException {
    random = new Random(seed);
    created.clear();
    stream.clear();
    for (int id = 0; id < 50; id++) {
      int parent = id - 1 - (seed % 2 == 0 && random.nextInt(12) == 0 ? random.nextInt(6) : 0);
      created.add(TestMessage.createAt(CAROL, parent < 0 ? null : created.get(parent), id, id + 1));
    }
    Path directory = Files.createTempDirectory("baltic-model");
    try (TestStore opened =
        new TestStore(
            directory, new StoreLimits(500 + random.nextInt(3000), 500 + random.nextInt(9000)))) {
      store = opened;
      for (int step = 0; step < 80; step++) {
        runStep(created.get(random.nextInt(Math.min(created.size(), step + 5))));
        assertIndexes();
      }
      assertThat(store.failures).isEmpty();
    } finally {
      TestStore.deleteTree(directory);
    }
  }

  private void runStep(TestMessage message) throws IOException {
    List<Object> state = describeLog();
    switch (random.nextInt(20)) {
      case 0 -> store.getLog().addFloor(message.toFloor(), false);
      case 1 -> store.pruneBefore(random.nextLong(store.getLog().getAppendPosition() + 1));
      case 2 -> {
        store.restartStore();
        assertThat(describeLog()).isEqualTo(state);
      }
      case 3 -> {
        store.rebuildIndex();
        assertThat(describeLog()).isEqualTo(state);
      }
      default -> {
        List<TestMessage> chain = message.getChain();
        chain = chain.subList(Math.max(0, chain.size() - 1 - random.nextInt(15)), chain.size());
        TestMessage parent = chain.get(0).parent();
        boolean hasPredecessor = parent == null || store.getLog().contains(parent.getPosition());
        if (store.appendChain(chain) == ChannelLog.AppendResult.MISSING_PREDECESSOR) {
          assertThat(hasPredecessor).isFalse();
        } else {
          assertThat(
                  store.getLog().contains(message.getPosition())
                      || store.getLog().isBelowFloor(message.getPosition()))
              .isTrue();
        }
      }
    }
    assertThat(store.syncStore()).isNull();
  }

  private List<Object> describeLog() {
    ChannelLog log = store.getLog();
    ChannelReader reader = store.getReader();
    return List.of(
        log.getHeads(),
        log.getFloors(CAROL).stream().map(FeedFloor::getPosition).toList(),
        reader.getPrefixHash(reader.getMessageCount()),
        log.getAppendPosition());
  }

  private void assertIndexes() {
    ChannelReader reader = store.getReader();
    ChannelLog log = store.getLog();
    int floor = (int) reader.getFloorOffset();
    List<TestMessage> held = toTestMessages(reader.read(floor, 999, Integer.MAX_VALUE));
    stream.addAll(held.subList(stream.size() - floor, held.size()));
    assertThat(stream).doesNotHaveDuplicates();
    assertThat(stream.subList(floor, stream.size())).isEqualTo(held);
    List<TestMessage> stored =
        created.stream().filter(message -> log.contains(message.getPosition())).toList();
    assertThat(stored)
        .hasSize((int) log.getMessageCount())
        .allMatch(message -> held.contains(message) || log.isBelowFloor(message.getPosition()));
    assertThat(held).isSubsetOf(stored);
    assertThat(reader.findNextOffset(CAROL, 0))
        .isEqualTo(held.isEmpty() ? ChannelReader.ABSENT : floor + 1);
    for (TestMessage message : created) {
      int index = held.indexOf(message);

      assertThat(
              Math.max(0, Collections.max(reader.findOffsets(CAROL, 1, message.post().getTag()))))
          .isEqualTo(index < 0 ? 0 : floor + index + 1);
      if (index >= 0) {
        assertThat(reader.findNextOffset(CAROL, floor + index)).isEqualTo(floor + index + 1);
      }
    }
    for (TestMessage head :
        held.stream().filter(message -> log.getHeads().contains(message.getPosition())).toList()) {
      assertThat(held).noneMatch(message -> head.equals(message.parent()));
      TestMessage first = head;
      while (first.parent() != null && held.contains(first.parent())) {
        first = first.parent();
      }
      RangeResult result = store.readRanges(head, first.sequence());
      assertThat(result.status()).isEqualTo(ReadStatus.OK);
      result.ranges().forEach(TestMessage::verifyRange);
    }
    assertThat(readWholeHistory())
        .isEqualTo(
            held.stream()
                .sorted(Comparator.comparing(TestMessage::getConversationPosition).reversed())
                .toList());
  }

  private List<TestMessage> readWholeHistory() {
    List<StoredMessage> messages = new ArrayList<>();
    HistoryPage page;
    do {
      ConversationPosition before =
          messages.isEmpty()
              ? null
              : ConversationPosition.parse(
                  messages.get(messages.size() - 1).getConversationPosition().toString());
      page = store.getReader().readHistory(before, 1 + random.nextInt(9), random.nextInt(300));
      messages.addAll(page.messages());
    } while (page.hasMore());
    return toTestMessages(messages);
  }

  private List<TestMessage> toTestMessages(List<StoredMessage> messages) {
    return messages.stream().map(message -> created.get((int) message.postId())).toList();
  }
}
