package io.balticrelay.node;

import static io.balticrelay.node.FeatureFixtureWriter.PAUSED_CHANNEL;
import static io.balticrelay.node.FeatureFixtureWriter.PRUNED_CHANNEL;
import static io.balticrelay.node.FeatureFixtureWriter.describeMessages;
import static io.balticrelay.node.FeatureFixtureWriter.describePages;
import static io.balticrelay.node.FeatureFixtureWriter.describeStreams;
import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a node on a data directory that commit d823aec wrote, in store format 3 and message format
 * 2. A failure means that a change breaks existing devices: never regenerate the fixture.
 */
class ReleasedFeaturesTest {
  private static final String DEVICE = "released";

  private TestDeployment deployment;
  private Properties expected;
  private String privateChannel;

  String getFixtureName() {
    return "release-d823aec";
  }

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    expected = deployment.copyFixture(getFixtureName(), DEVICE);
    privateChannel = expected.getProperty("privateChannel");
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void keepsMessagesCursorsAndPagesAcrossTwoStarts() throws IOException {
    for (int startCount = 0; startCount < 2; startCount++) {
      try (BalticNode node = startOfflineNode()) {
        assertThat(describeStreams(node, privateChannel))
            .isEqualTo(expected.getProperty("streams"));
        assertThat(describePages(node, privateChannel)).hasToString(expected.getProperty("pages"));
      }
    }
  }

  @Test
  void copiesThePrivateChannelsKeysOutOfItsStateFile() throws IOException {
    try (BalticNode node = startOfflineNode()) {
      awaitResult(node.postMessage(privateChannel, new byte[1]).stored());
    }
    Path store = deployment.getDataDirectory(DEVICE).resolve("store");
    Files.delete(store.resolve("channel-" + ChannelId.fromName(privateChannel) + "/state"));

    Subscription stream = startOfflineNode().subscribe(privateChannel, Cursor.START);

    assertThat(decodePayloads(readMessages(stream, 3)))
        .containsExactly("first key", "second key", "own private");
  }

  @Test
  void replacesTheFormatMarkerSoThatEarlierReleasesRefuseTheStore() throws IOException {
    startOfflineNode().close();

    Path store = deployment.getDataDirectory(DEVICE).resolve("store");
    assertThat(store.resolve("format-5")).exists();
    assertThat(store).isDirectoryNotContaining("glob:**/format-[234]");
  }

  @Test
  void resumesTheDeviceStreamFromEachStoredCursor() throws IOException {
    BalticNode node = startOfflineNode();
    List<Message> messages = readMessages(node.subscribeAll(Cursor.START), 8);

    assertThat(describeMessages(messages)).isEqualTo(expected.getProperty("deviceStream"));
    for (int index = 0; index < messages.size(); index++) {
      assertThat(awaitResult(node.subscribeAll(messages.get(index).cursor()).readAvailable()))
          .isEqualTo(messages.subList(index + 1, messages.size()));
    }
  }

  @Test
  void keepsFloorsPoliciesAndChannelOptions() throws IOException {
    BalticNode node = startOfflineNode();

    assertThat(awaitResult(node.getHistoryFloor(PRUNED_CHANNEL)))
        .isEqualTo(new HistoryFloor(3, 0, 3_000, 1, Map.of()));
    assertRefused(
        node.subscribe(PRUNED_CHANNEL, Cursor.parse(expected.getProperty("prunedCursor")))
            .readAvailable(),
        Reason.PRUNED);
    assertThat(awaitResult(node.getHistoryFloor(PAUSED_CHANNEL)).sinceMillis())
        .isEqualTo(FeatureFixtureWriter.SINCE_MILLIS);
    assertThat(awaitResult(node.getStatus()).channels().get(PAUSED_CHANNEL).priority())
        .isEqualTo(FetchPriority.PAUSED);
  }

  @Test
  void keepsTheRosterIdempotencyKeysHoldersAndUnsavedPosts() throws IOException {
    BalticNode node = startOfflineNode();

    ChannelMembers roster = awaitResult(node.getChannelMembers(privateChannel));
    assertThat(roster.members()).hasToString(expected.getProperty("members"));
    assertThat(roster.formerMembers())
        .containsExactly(MemberId.parse(expected.getProperty("formerMember")));
    assertThat(awaitResult(node.postMessage(CHANNEL, encodeText("answer"), "key answer").saved()))
        .hasToString(expected.getProperty("holders"));
    awaitResult(
        node.postMessage(privateChannel, encodeText("own private"), "key own private").saved());
    awaitResult(
        node.postMessage(privateChannel, encodeText("unsaved private"), "unsaved").stored());
    for (String channel : List.of(CHANNEL, privateChannel)) {
      assertRefused(
          node.postMessage(channel, new byte[1], "unsaved").stored(), Reason.KEY_CONFLICT);
    }
    assertThat(awaitResult(node.getStoredPosts()))
        .extracting(post -> new String(post.copyPayload(), StandardCharsets.UTF_8))
        .containsExactly("unsaved", "unsaved private");
  }

  @Test
  void servesItsHistoryAndUnsavedPostsToAMemberThatLostItsStore() throws IOException {
    BalticNode node =
        deployment.startNode(createBuilder(DEVICE).setReachability(Reachability.PUBLIC));
    Authority.fromSeed(1)
        .deriveDevice(FeatureFixtureWriter.ADMINISTRATOR_INDEX, DeviceClass.LAPTOP)
        .saveIdentity(deployment.getDataDirectory("administrator"));
    BalticNode reader =
        deployment.startNode(
            createBuilder("administrator")
                .addContact(awaitResult(node.getStatus()).addresses().get(0))
                .addChannel(CHANNEL)
                .addChannel(PRUNED_CHANNEL)
                .addChannel(privateChannel));

    assertThat(decodePayloads(readMessages(reader.subscribe(privateChannel, Cursor.START), 4)))
        .containsExactlyInAnyOrder("first key", "second key", "own private", "unsaved private");
    assertThat(decodePayloads(readMessages(reader.subscribe(CHANNEL, Cursor.START), 4)))
        .containsExactlyInAnyOrder("question", "", "answer", "unsaved");
    assertThat(decodePayloads(readMessages(reader.subscribe(PRUNED_CHANNEL, Cursor.START), 2)))
        .containsExactly("kept 4", "kept 5");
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
