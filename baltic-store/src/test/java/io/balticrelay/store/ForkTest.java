package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.ALICE;
import static io.balticrelay.store.TestMessage.BOB;
import static io.balticrelay.store.TestStore.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.store.file.Crc32c;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The identity and order of messages in forked feeds. */
class ForkTest extends SmallStoreFixture {

  @Test
  void deliversBothPayloadsWithEqualIdSizeAndChecksum() throws IOException {
    List<TestMessage> messages = new ArrayList<>();
    for (long value = 1; value <= 2; value++) {
      // All data that ends with its own CRC has the same CRC.
      ByteBuffer payload = ByteBuffer.allocate(12).putLong(0, value);
      payload.putInt(8, Integer.reverseBytes(Crc32c.computeChecksum(payload.slice(0, 8))));
      assertThat(Crc32c.computeChecksum(payload.duplicate())).isEqualTo(0x48674BC7);
      messages.add(TestMessage.create(BOB, null, new Post(7, payload)));
    }
    store.appendSingly(messages);
    store.assertDelivered(messages);
    store.rebuildIndex();
    store.assertDelivered(messages);
  }

  @Test
  void keepsMessagesApartWhoseHashesShareTheirFirstWord() throws IOException {
    List<TestMessage> trunk = TestMessage.createTimedFeed(BOB, 2);
    TestMessage collision =
        new TestMessage(
            BOB,
            null,
            1,
            new Post(9, ByteBuffer.allocate(1)),
            new Hash(trunk.get(0).hash().word0(), 0, 0, 0));
    TestMessage successor = TestMessage.create(BOB, collision, 10, 1);
    store.appendChain(trunk);
    assertThat(store.getLog().contains(collision.getPosition())).isFalse();
    store.appendSingly(List.of(collision, successor));
    store.rebuildIndex();
    assertThat(store.getLog().getHeads())
        .containsExactly(trunk.get(1).getPosition(), successor.getPosition());
    assertThat(store.readRanges(successor, 1).ranges().get(0).posts())
        .containsExactly(collision.post(), successor.post());
  }

  @Test
  void appendsMergeOnlyAfterItsOtherBranchAndStartsRangeWithIt() {
    List<TestMessage> lost = TestMessage.createTimedFeed(BOB, 2);
    TestMessage fork = TestMessage.createAt(BOB, null, 10, 10);
    List<Dependency> dependencies =
        List.of(
            new Dependency(new ChannelId(99), 5, 5),
            new Dependency(CHANNEL, 2, lost.get(1).post().getTag()));
    TestMessage merge =
        TestMessage.create(
            BOB,
            fork,
            new Post(11, new MessageHeader(11, 11, dependencies), ByteBuffer.allocate(0)));
    store.appendSingly(List.of(fork, lost.get(0)));
    assertThat(store.appendChain(List.of(fork, merge))).isEqualTo(AppendResult.MISSING_PREDECESSOR);
    store.appendSingly(List.of(lost.get(1), merge));
    assertThat(store.readRanges(merge, 1).ranges())
        .extracting(MessageRange::firstSequence)
        .containsExactly(1L, 2L);
    assertThat(store.getLog().findMessage(BOB, 1, merge.post().getTag()))
        .isEqualTo(merge.getPosition());
  }

  @Test
  void refusesOnlyNewBranchesBeyondLimit() {
    List<TestMessage> roots =
        IntStream.rangeClosed(0, ChannelLog.MAX_BRANCH_COUNT)
            .mapToObj(id -> TestMessage.create(BOB, null, id, 0))
            .toList();
    store.appendSingly(roots.subList(1, roots.size()));
    assertThat(store.getLog().canAddBranch(BOB)).isFalse();
    assertThat(store.appendChain(roots.subList(0, 1))).isEqualTo(AppendResult.TOO_MANY_BRANCHES);
    store.appendSingly(
        List.of(
            TestMessage.create(BOB, roots.get(5), -1, 0), TestMessage.create(ALICE, null, 1, 0)));
  }

  @Test
  void showsRepeatedPostAtItsEarliestCopyWithItsOnlyOffset() {
    TestMessage early = TestMessage.createAt(BOB, null, 7, 10);
    TestMessage late = TestMessage.createAt(BOB, null, 7, 30);
    TestMessage next = TestMessage.createAt(BOB, early, 8, 15);
    store.appendSingly(List.of(late, TestMessage.createAt(ALICE, null, 1, 20), early, next));
    ChannelReader reader = store.getReader();
    assertThat(reader.readHistory(null, 9, 1000).messages())
        .extracting(StoredMessage::offset)
        .containsExactly(2L, 3L, 1L);
    assertThat(Collections.max(reader.findOffsets(BOB, 1, early.post().getTag()))).isEqualTo(1);
    assertThat(reader.findNextOffset(BOB, 1)).isEqualTo(3);
  }

  @Test
  void servesRepeatedPostToPeersOnlyAtItsEarliestCopy() {
    TestMessage early = TestMessage.createAt(BOB, null, 7, 10);
    TestMessage late = TestMessage.createAt(BOB, null, 7, 30);
    TestMessage other = TestMessage.createAt(ALICE, null, 1, 20);
    store.appendSingly(List.of(late, other, early));
    assertThat(store.syncStore()).isNull();

    List<FeedPosition> positions = new ArrayList<>();
    store.getLog().findNewestMessages(null, 2, Long.MAX_VALUE, positions::addAll);
    assertThat(store.syncStore()).isNull();

    assertThat(positions).containsExactly(other.getPosition(), early.getPosition());
  }

  @Test
  void readsDamagedOffsetFromItsRepeatOnAnotherBranch() throws IOException {
    List<TestMessage> lost = TestMessage.createTimedFeed(BOB, 2);
    store.appendSingly(lost);
    store.close();
    for (Path segment : TestStore.listFiles(directory, ".*\\.segment")) {
      Files.delete(segment);
    }
    store.openStore();
    assertThat(store.getReader().read(0, 9, 1000)).isEmpty();
    Post repeat = lost.get(1).post().withHeader(new MessageHeader(2, 50, List.of()));

    store.appendSingly(List.of(lost.get(0), TestMessage.create(BOB, lost.get(0), repeat)));

    assertThat(store.getReader().read(0, 9, 1000))
        .extracting(StoredMessage::header)
        .containsExactly(lost.get(0).post().header(), repeat.header());
    assertThat(store.getReader().readHistory(null, 9, 1000).messages())
        .extracting(StoredMessage::offset)
        .containsExactly(2L, 1L);
  }
}
