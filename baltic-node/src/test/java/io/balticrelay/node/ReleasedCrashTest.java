package io.balticrelay.node;

import static io.balticrelay.node.CrashFixtureWriter.ATTACHMENT_KINDS;
import static io.balticrelay.node.CrashFixtureWriter.CACHE_CHANNEL;
import static io.balticrelay.node.CrashFixtureWriter.CHANNELS;
import static io.balticrelay.node.CrashFixtureWriter.TIMEOUT;
import static io.balticrelay.node.CrashFixtureWriter.describeStream;
import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a node on a data directory that release 0.2.0 left in a power loss. It has a write-ahead
 * log, a salted gap, a cache with tombstones and their filter, attachments and display names. A
 * failure means that a change breaks existing devices: never regenerate the fixture.
 */
class ReleasedCrashTest {
  private static final String DEVICE = "released";

  private TestDeployment deployment;
  private Properties expected;
  private Path store;

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    expected = deployment.copyFixture("release-0.2.0-crash", DEVICE);
    store = deployment.getDataDirectory(DEVICE).resolve("store");
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void keepsMessagesNamesGapsAndCursorsAcrossTwoStarts() throws IOException {
    for (int startCount = 0; startCount < 2; startCount++) {
      try (BalticNode node = startOfflineNode()) {
        assertChannelStreams(node);
        assertStream(node::subscribeAll, "deviceStream");
        assertThat(
                decodePayloads(
                    awaitResult(node.readHistory(CHANNEL, HistoryQuery.NEWEST)).messages()))
            .hasToString(expected.getProperty("page"));
      }
    }
  }

  @Test
  void rebuildsTheSameCursorsFromTheSegments() throws IOException {
    try (Stream<Path> paths = Files.walk(store)) {
      for (Path path : paths.toList()) {
        if (path.getParent().getFileName().toString().startsWith("channel-")
            && path.getFileName().toString().matches("checkpoint|.*\\.(run|index)")) {
          Files.delete(path);
        }
      }
    }

    assertChannelStreams(startOfflineNode());
  }

  @Test
  void replaysTheDraftAndTheHoldersFromTheWriteAheadLog() throws IOException {
    BalticNode node = startOfflineNode();

    assertThat(awaitResult(node.getStoredPosts()))
        .extracting(post -> new String(post.copyPayload(), StandardCharsets.UTF_8))
        .containsExactly("draft in wal");
    assertThat(
            awaitResult(
                node.postMessage(CHANNEL, encodeText("saved in wal"), "saved in wal").saved()))
        .hasToString(expected.getProperty("holders"));
  }

  /** Shows that the other tests depend on the replay. */
  @Test
  void lacksTheLastAppendsWithoutTheWriteAheadLog() throws IOException {
    Files.delete(store.resolve("wal"));
    BalticNode node = startOfflineNode();

    assertThat(decodePayloads(awaitResult(node.subscribe(CHANNEL, Cursor.START).readAvailable())))
        .contains("first")
        .doesNotContain("received in wal", "saved in wal");
    assertThat(awaitResult(node.getStoredPosts()))
        .extracting(post -> new String(post.copyPayload(), StandardCharsets.UTF_8))
        .doesNotContain("draft in wal");
  }

  @Test
  void keepsTheCachesLimitAndRecognizesItsEvictedPosts() throws Exception {
    assertThat(store.resolve("channel-" + ChannelId.fromName(CACHE_CHANNEL)))
        .isDirectoryContaining("glob:**.filter");
    LogFixture author =
        CrashFixtureWriter.createCacheAuthor(deployment.getDataDirectory(DEVICE), 4);
    // Post 10 is in the filter, post 45 has a tombstone, and post 100 is new.
    for (long postId : new long[] {10, 45, 100}) {
      author.signPossibleRepeat(CACHE_CHANNEL, postId, 1_000 + postId);
      author.storeLastRange(CACHE_CHANNEL);
    }
    BalticNode node = startOfflineNode();

    ChannelProgress.Budget budget =
        awaitResult(node.getStatus()).channels().get(CACHE_CHANNEL).budget();
    assertThat(budget.maxBytes()).isEqualTo(ChannelOptions.MIN_MAX_BYTES);
    assertThat(budget.isHandingOver()).isFalse();
    assertThat(awaitResult(node.readHistory(CACHE_CHANNEL, HistoryQuery.NEWEST)).messages())
        .extracting(message -> decodePayloads(List.of(message)).get(0) + " " + message.isBackfill())
        .containsExactly("100 false", "10 true", "47 false", "46 false");
  }

  @Test
  void keepsOwnPinnedAndCachedAttachments() throws IOException {
    Attachments attachments = startOfflineNode().getAttachments();

    for (String kind : ATTACHMENT_KINDS) {
      assertThat(readAttachment(attachments, kind)).isEqualTo(kind);
    }
    assertThat(awaitResult(attachments.getSummary()))
        .hasToString(expected.getProperty("attachmentSummary"));
    assertThat(
            awaitResult(attachments.getStatus(expected.getProperty("attachment.saved"))).holders())
        .hasToString(expected.getProperty("attachmentHolders"));
  }

  @Test
  void servesItsMessagesNamesDraftAndAttachmentsToANewMember() throws IOException {
    BalticNode node =
        deployment.startNode(createBuilder(DEVICE).setReachability(Reachability.PUBLIC));
    BalticNode reader =
        deployment.startNode(
            createBuilder("reader")
                .addContact(awaitResult(node.getStatus()).addresses().get(0))
                .addChannel(CHANNEL));
    String expectedPage = "[draft in wal, " + expected.getProperty("page").substring(1);

    readMessages(reader.subscribe(CHANNEL, Cursor.START), expectedPage.split(", ", -1).length);
    waitUntil(() -> readPage(reader).stream().allMatch(message -> message.authorName() != null));

    assertThat(decodePayloads(readPage(reader))).hasToString(expectedPage);
    assertThat(readPage(reader)).extracting(Message::authorName).containsOnly("Anna", "Berit");
    for (String kind : List.of("saved", "pinned", "unsaved")) {
      assertThat(readAttachment(reader.getAttachments(), kind)).isEqualTo(kind);
    }
  }

  private void assertChannelStreams(BalticNode node) {
    for (String channel : CHANNELS) {
      assertStream(cursor -> node.subscribe(channel, cursor), "stream." + channel);
    }
  }

  /** Reads the stream from its start, and from each of its cursors. */
  private void assertStream(Function<Cursor, Subscription> subscriber, String propertyName) {
    List<String> entries = describeStream(subscriber, Cursor.START);
    assertThat(entries).hasToString(expected.getProperty(propertyName));
    for (int index = 0; index < entries.size(); index++) {
      Cursor cursor = Cursor.parse(entries.get(index).split(" ", 2)[0]);
      assertThat(describeStream(subscriber, cursor))
          .isEqualTo(entries.subList(index + 1, entries.size()));
    }
  }

  private static List<Message> readPage(BalticNode node) {
    return awaitResult(node.readHistory(CHANNEL, HistoryQuery.NEWEST)).messages();
  }

  private String readAttachment(Attachments attachments, String kind) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    awaitResult(
        attachments.getStream(
            expected.getProperty("attachment." + kind), content, TIMEOUT, ProgressListener.NONE));
    return content.toString(StandardCharsets.UTF_8);
  }

  private BalticNode startOfflineNode() throws IOException {
    return deployment.startNode(createBuilder(DEVICE).setOffline(true));
  }

  private NodeBuilder createBuilder(String name) throws IOException {
    return deployment
        .createBuilder(name)
        .setPacketHandler(new ReleasedFormatTest.StoredPeerFilter());
  }
}
