package io.balticrelay.node.internal.stream;

import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.LogFixture;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.TestDeployment;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceAuthenticator;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceStreamTest {
  private TestDeployment deployment;
  private Path dataDirectory;
  private LogFixture author;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    dataDirectory = deployment.getDataDirectory("device");
    author = new LogFixture(dataDirectory);
    for (int timestamp = 1; timestamp <= 4; timestamp++) {
      author.signMessages(timestamp % 2 == 1 ? "jobs" : "chat", timestamp);
    }
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void holdsAnAuthorAcrossACrashUntilItsEarlierMessagesArrive() throws Exception {
    LogFixture otherAuthor = new LogFixture(dataDirectory);
    otherAuthor.signMessages("chat", 9);
    author.storeMessages("chat");
    otherAuthor.storeMessages("chat");
    BalticNode node = startNode();
    List<Message> messages = readAll(node, Cursor.START);
    assertThat(decodePayloads(messages)).containsExactly("9");
    assertThat(awaitResult(node.getStatus()).channels().get("chat").heldCount()).isEqualTo(2);
    node.abort();

    author.storeMessages("jobs");

    assertThat(decodePayloads(readAll(startNode(), messages.get(0).cursor())))
        .containsExactly("1", "2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unfollow", "pause", "release"})
  void deliversHeldMessagesToAWaitingReader(String action) throws Exception {
    author.storeMessages("chat");
    BalticNode node = startNode();
    Subscription subscription = node.subscribeAll(Cursor.START);
    assertThat(awaitResult(subscription.readAvailable())).isEmpty();
    CompletableFuture<List<Message>> batch = subscription.readNext(Cursor.START);

    awaitResult(
        switch (action) {
          case "unfollow" -> node.unfollowChannel("jobs");
          case "pause" ->
              node.followChannel("jobs", ChannelOptions.DEFAULT.withPriority(FetchPriority.PAUSED));
          default -> node.releaseHeldMessages(author.getAuthor());
        });

    assertThat(decodePayloads(awaitResult(batch))).containsExactly("2", "4");
  }

  @Test
  void resumesFromAnyCursorAcrossSegmentsAndCrashes() throws Exception {
    int messageCount = storeTwoSegments();
    List<Message> messages = new ArrayList<>();
    while (messages.size() < messageCount) {
      BalticNode node = startNode();
      Cursor cursor =
          messages.isEmpty() ? Cursor.START : messages.get(messages.size() - 1).cursor();
      int count = Math.min(9_999, messageCount - messages.size());
      messages.addAll(readMessages(node.subscribeAll(cursor), count).subList(0, count));
      node.abort();
    }

    assertThat(messages.stream().mapToLong(Message::timestampMillis).toArray())
        .isEqualTo(LongStream.rangeClosed(1, messageCount).toArray());
    assertThat(readAll(startNode(), messages.get(6).cursor()))
        .isEqualTo(messages.subList(7, messageCount));
  }

  @Test
  void leavesNoBacklogToReplayAfterACrash() throws Exception {
    for (int first = 5; first < 645; first += 64) {
      author.signMessages("jobs", LongStream.range(first, first + 64L).toArray());
    }
    author.storeMessages("chat", "jobs");
    BalticNode node = startNode();
    int messageCount = readAll(node, Cursor.START).size();
    node.abort();

    Path directory = dataDirectory.resolve("store/device-stream");
    WireReader checkpoint =
        new DeviceStreamIndex(directory, new DeviceStreamFiles()).readCheckpoint();

    assertThat(checkpoint).isNotNull();
    assertThat(List.of(checkpoint.readVarint(), checkpoint.readVarint()))
        .containsExactly(0L, (long) messageCount);
  }

  @Test
  void rewritesOnlyTheRecordsThatNoCheckpointCovers() throws Exception {
    Path directory = Files.createTempDirectory(dataDirectory, "order");
    List<String> writes = new ArrayList<>();
    DeviceStreamFiles files =
        new DeviceStreamFiles() {
          @Override
          void writeBytes(Path path, long position, byte[] bytes, int paddingBytes) {
            writes.add(position + "+" + bytes.length);
          }
        };
    IndexRecord record = new IndexRecord(new ChannelId(1), 1, new MemberId(2), 0, 0, 0, 0);
    new DeviceStreamIndex(directory, files).appendRecords(List.of(record, record, record));

    new DeviceStreamIndex(directory, files).syncRecordsAfter(3);
    new DeviceStreamIndex(directory, files).syncRecordsAfter(1);

    assertThat(writes).containsExactly("40+80");
  }

  @Test
  void resumesAfterTheZerosThatFrequentAppendsWriteAhead() throws Exception {
    Path directory = Files.createTempDirectory(dataDirectory, "order");
    List<IndexRecord> records = new ArrayList<>();
    for (int session = 0; session < 2; session++) {
      try (DeviceStreamIndex index = new DeviceStreamIndex(directory, new DeviceStreamFiles())) {
        assertThat(index.getRecordCount()).isEqualTo(records.size());
        assertThat(index.readRecords(0, 999)).isEqualTo(records);
        Set<Long> fileSizes = new HashSet<>();
        for (int count = 0; count < 200; count++) {
          records.add(
              new IndexRecord(new ChannelId(1), records.size() + 1L, new MemberId(2), 0, 0, 0, 0));
          index.appendRecords(records.subList(records.size() - 1, records.size()));
          fileSizes.add(Files.size(directory.resolve("0000000000000000.order")));
        }
        assertThat(fileSizes).hasSizeLessThan(40);
      }
    }
  }

  @Test
  void predictsAGapOnlyWhereTheIndexHasOne() throws Exception {
    author.storeMessages("chat", "jobs");
    List<Message> messages = readAndClose();
    Cursor first = messages.get(0).cursor();
    try (BalticNode node = startNode()) {
      assertThat(awaitResult(node.subscribeAll(first).mayEndAtGap(first))).isFalse();
      assertThat(awaitResult(node.subscribe("jobs", 0).mayEndAtGap(Cursor.START))).isFalse();
    }
    author.pruneMessages("chat", "jobs");
    Cursor last = messages.get(messages.size() - 1).cursor();

    BalticNode node = startNode();

    assertThat(awaitResult(node.subscribeAll(first).mayEndAtGap(first))).isTrue();
    assertThat(awaitResult(node.subscribe("jobs", 0).mayEndAtGap(Cursor.START))).isTrue();
    assertThat(awaitResult(node.subscribeAll(last).mayEndAtGap(last))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint", "0000000000000000.order"})
  void recoversFromADamagedFile(String fileName) throws Exception {
    author.storeMessages("chat", "jobs");
    List<Message> messages = readAndClose();
    Path file = dataDirectory.resolve("store/device-stream").resolve(fileName);
    byte[] bytes = Files.readAllBytes(file);
    bytes[3] ^= 1;
    Files.write(file, bytes);

    assertThat(readAll(startNode(), Cursor.START)).isEqualTo(messages);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACursorAfterTheLogsWereReplaced(boolean keepsOrder) throws Exception {
    author.storeMessages("chat", "jobs");
    Cursor cursor = readAndClose().get(1).cursor();
    Path oldStore = Files.move(dataDirectory.resolve("store"), dataDirectory.resolve("old-store"));
    LogFixture otherAuthor = new LogFixture(dataDirectory);
    otherAuthor.signMessages("chat", 7, 8, 9);
    otherAuthor.storeMessages("chat");
    if (keepsOrder) {
      Files.move(oldStore.resolve("device-stream"), dataDirectory.resolve("store/device-stream"));
    }
    BalticNode node = startNode();

    assertRefused(node.subscribeAll(cursor).readNext(), Reason.OFFSET_MISMATCH);
    assertThatThrownBy(() -> node.subscribeAll(cursor).readNext().join())
        .hasMessageContaining("by channel and id");
    assertThat(decodePayloads(readAll(node, Cursor.START))).containsExactly("7", "8", "9");
    assertRefused(node.subscribeAll(cursor).readNext(), Reason.OFFSET_MISMATCH);
  }

  @Test
  void refusesOnlyTheCursorsThatSkippedAChannelWhenItIsFollowedAgain() throws Exception {
    author.storeMessages("chat", "jobs");
    Cursor completeCursor = readAndClose().get(2).cursor();
    BalticNode node = startNode();
    awaitResult(node.unfollowChannel("jobs"));
    List<Message> filtered = readAll(node, Cursor.START);
    assertThat(decodePayloads(filtered)).containsExactly("2", "4");
    assertThat(readAll(node, filtered.get(0).cursor())).containsExactly(filtered.get(1));
    node.abort();

    BalticNode following = startNode();

    assertRefused(
        following.subscribeAll(filtered.get(0).cursor()).readNext(), Reason.OFFSET_MISMATCH);
    assertThat(decodePayloads(readAll(following, completeCursor))).containsExactly("4");
  }

  @Test
  void tellsALaggingReaderOfPruningAndDeletesThePrunedOrder() throws Exception {
    int messageCount = storeTwoSegments();
    List<Message> messages = readAndClose();
    author.pruneMessages("chat", "jobs");
    author.signMessages("jobs", 100_000);
    author.storeMessages("jobs");
    BalticNode node = startNode();

    assertRefused(node.subscribeAll(messages.get(9).cursor()).readNext(), Reason.PRUNED);
    assertRefused(node.subscribe("jobs", 1).readNext(), Reason.PRUNED);
    assertThat(decodePayloads(readMessages(node.subscribe("jobs", Cursor.START), 1)))
        .containsExactly("100000");
    assertThat(decodePayloads(readAll(node, messages.get(messageCount - 1).cursor())))
        .containsExactly("100000");
    node.close();
    assertThat(dataDirectory.resolve("store/device-stream/0000000000000000.order")).doesNotExist();
    assertThat(decodePayloads(readAndClose())).containsExactly("100000");
    BalticNode restarted = startNode();
    assertThat(readAll(restarted, messages.get(messageCount - 1).cursor())).hasSize(1);

    assertRefused(restarted.subscribeAll(messages.get(9).cursor()).readNext(), Reason.PRUNED);
    Cursor otherStore = new Cursor(10, messages.get(8).cursor().prefixHash());
    assertRefused(restarted.subscribeAll(otherStore).readNext(), Reason.OFFSET_MISMATCH);
    assertRefused(restarted.subscribe("jobs", otherStore).readNext(), Reason.OFFSET_MISMATCH);
  }

  @Test
  void compactsOrderOfEvictedMessagesAndKeepsGapsAndCursors() throws Exception {
    int messageCount = DeviceStreamIndex.SEGMENT_RECORD_COUNT + 132;
    for (int first = 5; first < messageCount; first += 64) {
      author.signMessages(
          first == 6405 ? "chat" : "jobs", LongStream.range(first, first + 64L).toArray());
    }
    author.storeMessages("chat", "jobs");
    List<Message> messages = readAndClose();
    author.markCache("jobs");
    author.pruneMessages("jobs");
    author.signMessages("chat", 100_000);
    author.storeMessages("chat");
    List<Message> keptMessages = readAndClose();
    Path directory = dataDirectory.resolve("store/device-stream");
    assertThat(directory.resolve("0000000000000000.order")).doesNotExist();
    assertThat(Files.size(directory.resolve("0000000000000000.sparse"))).isLessThan(4000);

    BalticNode node = startNode();

    assertThat(readAll(node, Cursor.START)).hasSize(67).isEqualTo(keptMessages);
    assertRefused(node.subscribeAll(messages.get(99).cursor()).readNext(), Reason.OFFSET_MISMATCH);
    Cursor resumeCursor = getResumeCursor(node.subscribeAll(messages.get(3).cursor()));
    assertThat(decodePayloads(readMessages(node.subscribeAll(resumeCursor), 1))).startsWith("6405");
    assertRefused(node.subscribeAll(messages.get(6467).cursor()).readNext(), Reason.PRUNED);
    Cursor otherStore = new Cursor(6405, messages.get(8).cursor().prefixHash());
    assertRefused(node.subscribeAll(otherStore).readNext(), Reason.OFFSET_MISMATCH);
  }

  @Test
  void tellsReaderOfPrunedMessagesOnceAndSkipsNoneOfAnotherChannel() throws Exception {
    for (int timestamp = 5; timestamp <= 8; timestamp++) {
      author.signMessages(timestamp % 2 == 1 ? "jobs" : "chat", timestamp);
    }
    author.storeMessages("chat", "jobs");
    Cursor cursor = readAndClose().get(1).cursor();
    author.pruneMessages("jobs");
    BalticNode node = startNode();

    Cursor resumeCursor = getResumeCursor(node.subscribeAll(cursor));

    List<Message> messages = readAll(node, Cursor.parse(resumeCursor.toString()));
    assertThat(decodePayloads(messages)).containsExactly("4", "6", "8");
    assertThat(readAll(node, messages.get(0).cursor())).hasSize(2);
    assertThat(decodePayloads(readAll(node, Cursor.START))).containsExactly("2", "4", "6", "8");
  }

  @Test
  void tellsReaderOfMessagesThatWerePrunedBeforeTheirMerge() throws Exception {
    author.storeMessages("chat", "jobs");
    Cursor cursor = readAndClose().get(3).cursor();
    author.signMessages("jobs", 5);
    author.storeMessages("jobs");
    author.pruneMessages("jobs");
    author.signMessages("jobs", 6);
    author.storeMessages("jobs");
    BalticNode node = startNode();

    assertThat(decodePayloads(readAll(node, getResumeCursor(node.subscribeAll(cursor)))))
        .containsExactly("6");
    Cursor channelCursor = getResumeCursor(node.subscribe("jobs", 2));
    assertThat(decodePayloads(readMessages(node.subscribe("jobs", channelCursor), 1)))
        .containsExactly("6");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsStreamAtMessagesThatPeersHadPruned(boolean isDeviceStream) throws Exception {
    author.storeMessages("jobs");
    author.signMessages("jobs", 5);
    author.signMessages("jobs", 6);
    author.storeAfterGap("jobs");
    author.storeMessages("chat");
    BalticNode node = startNode();
    Function<Cursor, Subscription> subscriber =
        cursor -> isDeviceStream ? node.subscribeAll(cursor) : node.subscribe("jobs", cursor);

    List<Message> messages = new ArrayList<>();
    Subscription subscription = subscriber.apply(Cursor.START);
    assertThatThrownBy(
            () -> {
              while (messages.addAll(awaitResult(subscription.readAvailable()))) {
                assertThat(decodePayloads(messages)).doesNotContain("6");
              }
            })
        .hasCauseInstanceOf(BalticException.class);
    Cursor lastCursor = messages.get(messages.size() - 1).cursor();
    Cursor resumeCursor = getResumeCursor(subscriber.apply(lastCursor));
    List<String> expected =
        isDeviceStream ? List.of("1", "2", "3", "4", "6") : List.of("1", "3", "6");
    messages.addAll(
        readMessages(subscriber.apply(resumeCursor), expected.size() - messages.size()));

    assertThat(decodePayloads(messages)).isEqualTo(expected);
  }

  @Test
  void tellsOnlyEarlierReadersOfGapBeforeFirstMessageOfFeed() throws Exception {
    author.storeMessages("chat", "jobs");
    Cursor cursor = readAndClose().get(3).cursor();
    LogFixture otherAuthor = new LogFixture(dataDirectory);
    otherAuthor.signMessages("jobs", 8);
    otherAuthor.signMessages("jobs", 9);
    otherAuthor.storeAfterGap("jobs");
    BalticNode node = startNode();

    assertThat(decodePayloads(readAll(node, getResumeCursor(node.subscribeAll(cursor)))))
        .containsExactly("9");
    assertThat(getResumeCursor(node.subscribe("jobs", 2)).offset()).isEqualTo(3);
    assertThat(readAll(node, Cursor.START)).hasSize(5);
    assertThat(decodePayloads(readMessages(node.subscribe("jobs", 0), 3)))
        .containsExactly("1", "3", "9");
  }

  private static Cursor getResumeCursor(Subscription subscription) {
    Throwable failure = catchThrowable(() -> awaitResult(subscription.readNext()));
    assertThat(failure).hasCauseInstanceOf(BalticException.class);
    BalticException refusal = (BalticException) failure.getCause();
    assertThat(refusal.getReason()).isEqualTo(Reason.PRUNED);
    return refusal.getResumeCursor();
  }

  @Test
  void deliversAHeldMessageWhenItsAuthorReleasesTheLostOne() throws Exception {
    DeviceIdentity identity = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE);
    LogFixture lostDisk = new LogFixture(dataDirectory, identity);
    lostDisk.signMessages("jobs", 1);
    lostDisk.signMessages("chat", 2);
    lostDisk.storeMessages("chat");
    ChannelId jobs = ChannelId.fromName("jobs");
    int tag = lostDisk.getRanges("jobs").get(0).range().posts().get(0).getTag();
    ByteString body =
        ReplicationSchema.Release.newBuilder().addSequences(1).addTags(tag).build().toByteString();
    Statement release =
        Statement.sign(
            new DeviceAuthenticator(identity, Runnable::run, Runnable::run),
            jobs,
            "release 1",
            1,
            0,
            body);
    NodeEngine engine =
        NodeEngine.startNode(
            (DefaultNodeBuilder)
                deployment
                    .createBuilder("device")
                    .addChannel("jobs")
                    .addChannel("chat")
                    .setOffline(true));
    try (BalticNode node = new DefaultBalticNode(engine)) {
      Subscription subscription = node.subscribeAll(Cursor.START);
      assertThat(awaitResult(subscription.readAvailable())).isEmpty();

      awaitResult(
          engine.calls.runCall(
              () -> engine.protocol.getMessaging().getStatements(jobs).addStatement(release)));

      assertThat(decodePayloads(readMessages(subscription, 1))).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForHistoryThatIsExcludedOrThatPeersHavePruned(boolean isPruned) throws Exception {
    InetSocketAddress contact = deployment.startHolders();
    for (String name : List.of("source1", "source2")) {
      NodeBuilder builder = deployment.createBuilder(name).addContact(contact);
      LogFixture source = author.copyTo(deployment.getDataDirectory(name));
      source.storeMessages("chat", "jobs");
      if (isPruned) {
        source.pruneMessages("jobs");
      }
      BalticNode peer = deployment.startNode(builder.addChannel("chat").addChannel("jobs"));
      if (isPruned) {
        awaitResult(
            peer.applyRetention(
                "jobs", RetentionPolicies.signPolicy(Authority.fromSeed(1), "jobs", 1, 1)));
      }
    }
    ChannelOptions options =
        isPruned
            ? ChannelOptions.DEFAULT
            : ChannelOptions.DEFAULT.withSince(System.currentTimeMillis() + 1);

    BalticNode node =
        deployment.startNode(
            deployment
                .createBuilder("device")
                .addContact(contact)
                .addChannel("chat")
                .addChannel("jobs", options));

    assertThat(decodePayloads(readMessages(node.subscribeAll(Cursor.START), 2)))
        .containsExactly("2", "4");
  }

  @Test
  void marksTheMessagesOfARevokedAuthor() throws Exception {
    author.storeMessages("chat", "jobs");
    BalticNode node = startNode();
    assertThat(readAll(node, Cursor.START)).noneMatch(Message::isAuthorRevoked);

    awaitResult(node.applyRevocation(Authority.fromSeed(1).revokeDevice(author.getAuthor())));

    assertThat(readAll(node, Cursor.START)).hasSize(4).allMatch(Message::isAuthorRevoked);
  }

  @Test
  void refusesCursorThatSkippedChannelOfWhichRestoredOrderIsUnaware() throws Exception {
    author.storeMessages("chat", "jobs");
    readAndClose();
    Path checkpoint = dataDirectory.resolve("store/device-stream/checkpoint");
    byte[] backup = Files.readAllBytes(checkpoint);
    Cursor cursor;
    try (BalticNode node = startNode()) {
      awaitResult(node.unfollowChannel("jobs"));
      cursor = readAll(node, Cursor.START).get(1).cursor();
    }

    Files.write(checkpoint, backup);

    assertRefused(startNode().subscribeAll(cursor).readNext(), Reason.OFFSET_MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoMessageWithCheckpointOfFormerOrder(boolean isRestored) throws Exception {
    author.storeMessages("chat", "jobs");
    readAndClose();
    Path checkpoint = dataDirectory.resolve("store/device-stream/checkpoint");
    byte[] staleBytes = Files.readAllBytes(checkpoint);
    Files.write(checkpoint.resolveSibling("0000000000000000.order"), new byte[0]);
    for (String channel : List.of("chat", "jobs")) {
      LogFixture otherAuthor = new LogFixture(dataDirectory);
      otherAuthor.signMessages(channel, 1, 2);
      otherAuthor.storeMessages(channel);
    }
    BalticNode node = startNode();
    List<Message> messages = readAll(node, Cursor.START);
    node.abort();
    byte[] currentBytes = Files.readAllBytes(checkpoint);
    if (isRestored) {
      Files.write(checkpoint, staleBytes);
    }

    assertThat(readAll(startNode(), Cursor.START)).hasSize(8).isEqualTo(messages);
    assertThat(currentBytes).isNotEqualTo(staleBytes);
  }

  private int storeTwoSegments() throws Exception {
    int messageCount = DeviceStreamIndex.SEGMENT_RECORD_COUNT + 132;
    for (int first = 5; first < messageCount; first += 64) {
      author.signMessages(
          first % 128 == 5 ? "jobs" : "chat", LongStream.range(first, first + 64L).toArray());
    }
    author.storeMessages("chat", "jobs");
    return messageCount;
  }

  private BalticNode startNode() throws IOException {
    return deployment.startNode(
        deployment.createBuilder("device").addChannel("jobs").addChannel("chat").setOffline(true));
  }

  private List<Message> readAndClose() throws IOException {
    try (BalticNode node = startNode()) {
      return readAll(node, Cursor.START);
    }
  }

  private static List<Message> readAll(BalticNode node, Cursor cursor) {
    List<Message> messages = new ArrayList<>();
    try (Subscription subscription = node.subscribeAll(cursor)) {
      boolean hasMore = true;
      while (hasMore) {
        hasMore = messages.addAll(awaitResult(subscription.readAvailable()));
      }
    }
    return messages;
  }
}
