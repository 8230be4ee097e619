package io.balticrelay.node;

import static io.balticrelay.node.ReleaseFixtureWriter.FORMER_CHANNEL;
import static io.balticrelay.node.ReleaseFixtureWriter.describeMessages;
import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.OverlaySchema;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a node on a data directory that release 0.1.0 wrote. A failure means that a change breaks
 * existing devices: never regenerate the fixture.
 */
class ReleasedFormatTest {
  private static final String DEVICE = "released";

  private Properties expected;
  private TestDeployment deployment;
  private Path dataDirectory;

  @BeforeEach
  void copyFixture(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    dataDirectory = deployment.getDataDirectory(DEVICE);
    expected = deployment.copyFixture("release-0.1.0", DEVICE);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void keepsIdentityChannelsAndLearnedContacts() throws IOException {
    NodeStatus status = awaitResult(startOfflineNode().getStatus());

    assertThat(status.id()).hasToString(expected.getProperty("id"));
    assertThat(status.deviceClass()).isEqualTo(DeviceClass.LAPTOP);
    assertThat(status.channels()).containsOnlyKeys(CHANNEL);
    assertThat(status.contacts()).containsExactly(Addresses.parse(expected.getProperty("contact")));
    assertThat(DeviceIdentity.readApiToken(dataDirectory)).hasSize(64);
  }

  @Test
  void keepsMessagesAndCursors() throws IOException {
    assertStoredMessages(startOfflineNode());
  }

  @Test
  void rebuildsIndexFromSegment() throws IOException {
    Files.delete(getLogFile("index"));
    assertStoredMessages(startOfflineNode());
  }

  @Test
  void keepsIdempotencyKeysHoldersAndUnsavedPosts() throws IOException {
    BalticNode node = startOfflineNode();

    assertThat(awaitResult(node.postMessage(CHANNEL, encodeText("saved"), "key-1").saved()))
        .hasToString(expected.getProperty("holders"));
    assertThat(expected.getProperty("messages"))
        .contains(node.postMessage(CHANNEL, encodeText("saved"), "key-1").id().toString());
    assertThatThrownBy(() -> awaitResult(node.postMessage(CHANNEL, new byte[0], "key-2").stored()))
        .hasMessageContaining("different payload");
    assertThat(awaitResult(node.getStatus()).channels().get(CHANNEL).unsavedCount()).isEqualTo(1);
  }

  @Test
  void noticesLossOfOwnSavedMessages() throws IOException {
    Files.delete(getLogFile("index"));
    Files.delete(getLogFile("segment"));
    BalticNode node = startOfflineNode();
    awaitResult(node.postMessage(CHANNEL, new byte[0]).stored());

    assertThat(awaitResult(node.getStatus()).counters()).containsEntry("own_feed_losses", 1L);
  }

  /** The recovery step of docs/operations.md for own messages that are lost everywhere. */
  @Test
  void deletingTheStateUnblocksPostingAndKeepsRevocationsAndHeldLogs() throws IOException {
    Files.delete(getLogFile("index"));
    Files.delete(getLogFile("segment"));
    startOfflineNode().close();

    Files.delete(dataDirectory.resolve("store/state"));

    BalticNode node = deployment.startNode(createBuilder().setReachability(Reachability.PUBLIC));
    BalticNode reader =
        deployment.startNode(
            deployment
                .createBuilder("reader")
                .addContact(awaitResult(node.getStatus()).addresses().get(0))
                .addChannel(CHANNEL)
                .addChannel(FORMER_CHANNEL));
    assertThat(decodePayloads(readMessages(reader.subscribeAll(Cursor.START), 2)))
        .containsExactlyInAnyOrder("former", "unsaved");
    assertThat(dataDirectory.resolve("identity/revocations-2")).isNotEmptyFile();
  }

  @Test
  void servesFollowedAndCarriedChannelsToNewDeviceAndExtendsOwnFeed() throws IOException {
    BalticNode node = deployment.startNode(createBuilder().setReachability(Reachability.PUBLIC));
    InetSocketAddress address = awaitResult(node.getStatus()).addresses().get(0);
    BalticNode reader =
        deployment.startNode(
            deployment
                .createBuilder("reader")
                .setPacketHandler(new StoredPeerFilter())
                .addContact(address)
                .addChannel(CHANNEL)
                .addChannel(FORMER_CHANNEL));

    List<Message> messages = readMessages(reader.subscribe(CHANNEL, Cursor.START), 5);
    assertThat(decodePayloads(messages))
        .containsExactlyInAnyOrder("first", "", "third", "saved", "unsaved");
    assertThat(messages)
        .filteredOn(message -> message.id().author().equals(node.getId()))
        .extracting(Message::sequence)
        .containsExactly(1L, 2L);
    assertThat(decodePayloads(readMessages(reader.subscribe(FORMER_CHANNEL, Cursor.START), 1)))
        .containsExactly("former");
  }

  @Test
  void readsRevocationsAndNamesTheReleaseOfAnOldInvite() throws IOException {
    BalticNode node = deployment.startNode(createBuilder());

    // The old offer has a nonce, and then the id of the member that the stored revocation names.
    String oldOffer = expected.getProperty("revokedOffer").substring("baltic-offer-1:".length());
    long revokedId = ByteBuffer.wrap(Base64.getUrlDecoder().decode(oldOffer)).getLong(Long.BYTES);
    SignalingSchema.Offer offer =
        SignalingSchema.Offer.newBuilder()
            .setOfferer(OverlaySchema.PeerDescriptor.newBuilder().setId(revokedId))
            .build();
    String revokedOffer =
        "baltic-offer-2:"
            + Base64.getUrlEncoder()
                .encodeToString(WireWriter.encodeValue(writer -> writer.writeProto(offer)));
    assertThatThrownBy(() -> awaitResult(node.acceptInvite(revokedOffer)))
        .hasMessageContaining("is revoked");
    assertThatThrownBy(() -> awaitResult(node.acceptInvite(expected.getProperty("offer"))))
        .hasMessageContaining("from release 0.1.0");
    assertThatThrownBy(() -> awaitResult(node.completeInvite(expected.getProperty("answer"))))
        .hasMessageContaining("from release 0.1.0");
    assertThat(
            DeviceIdentity.loadIdentity(dataDirectory)
                .isAuthentic(Revocations.parse(expected.getProperty("revocation"))))
        .isTrue();
  }

  private void assertStoredMessages(BalticNode node) {
    List<Message> messages = awaitResult(node.subscribe(CHANNEL, Cursor.START).readAvailable());
    assertThat(describeMessages(messages)).isEqualTo(expected.getProperty("messages"));
    assertThat(decodePayloads(messages)).containsExactly("first", "", "third", "saved");
    Cursor cursor = Cursor.parse(expected.getProperty("secondCursor"));
    assertThat(awaitResult(node.subscribe(CHANNEL, cursor).readAvailable()))
        .isEqualTo(messages.subList(2, messages.size()));
  }

  private Path getLogFile(String extension) {
    return dataDirectory.resolve(
        "store/channel-" + ChannelId.fromName(CHANNEL) + "/0000000000000000." + extension);
  }

  private BalticNode startOfflineNode() throws IOException {
    return deployment.startNode(createBuilder().setOffline(true));
  }

  private NodeBuilder createBuilder() throws IOException {
    return deployment.createBuilder(DEVICE).setPacketHandler(new StoredPeerFilter());
  }

  /** Drops the packets to the addresses in the fixture, whose ports may have other owners now. */
  static final class StoredPeerFilter extends ChannelOutboundHandlerAdapter {
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The promise reports the result.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof DatagramPacket packet
          && packet.recipient().getAddress().getHostAddress().equals(ReleaseFixtureWriter.HOST)) {
        packet.release();
        promise.trySuccess();
      } else {
        context.write(message, promise);
      }
    }
  }
}
