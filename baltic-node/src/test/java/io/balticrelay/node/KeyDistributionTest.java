package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Offline nodes, between which the test copies statements in a chosen order. */
final class KeyDistributionTest {
  @TempDir Path directory;
  private final List<NodeEngine> engines = new ArrayList<>();
  private NodeEngine creator;
  private String channel;

  @BeforeEach
  void createChannel() throws IOException {
    creator = startEngine("creator");
    channel = awaitResult(new BalticNode(creator).createPrivateChannel("hr"));
  }

  @AfterEach
  void stopNodes() {
    engines.forEach(engine -> engine.stopNode(true));
  }

  @Test
  void memberThatLacksTheRemovalDoesNotGrantTheNewKey() throws IOException {
    NodeEngine stale = startMember("stale");
    NodeEngine removed = startMember("removed");
    copyStatements(creator, stale, statement -> true);
    awaitResult(
        new BalticNode(creator).removeChannelMember(channel, removed.identity.getMemberId()));
    awaitResult(new BalticNode(creator).postMessage(channel, new byte[1]).stored());
    NodeEngine added = startEngine("added");
    awaitResult(new BalticNode(added).followChannel(channel));
    awaitResult(new BalticNode(creator).addChannelMember(channel, added.identity.getMemberId()));

    copyStatements(
        creator, stale, statement -> statement.key() != removed.identity.getMemberId().value());
    copyStatements(added, stale, statement -> true);

    waitUntil(() -> !findOwnGrants(stale).isEmpty());
    assertThat(findOwnGrants(stale))
        .extracting(KeyGrant::recipient)
        .containsExactly(added.identity.getMemberId());
  }

  @Test
  void epochOfARemovedMemberIsNotUsed() throws IOException {
    NodeEngine removed = startMember("removed");
    MemberId removedId = removed.identity.getMemberId();
    BalticNode node = new BalticNode(creator);
    awaitResult(node.removeChannelMember(channel, removedId));
    long version = awaitResult(node.getChannelMembers(channel)).version();
    ByteString body =
        KeyEpoch.encodeBody(
            ByteString.copyFrom(new byte[ChannelCrypto.KEY_BYTES]),
            new KeyEpoch.Scope(0, new TreeMap<>(Map.of(removedId, version))));
    Statement epoch =
        Statement.sign(
            removed.authenticator, ChannelId.fromName(channel), KeyEpoch.KIND, 0, 0, body);
    ByteString epochId = Objects.requireNonNull(KeyEpoch.parseStatement(epoch)).id();
    KeyWrapper wrapper =
        new KeyWrapper(new ChannelCrypto(creator.identity, channel).deriveSecret("hpke key"));
    ByteString wrappedKey =
        wrapper.wrapKey(
            wrapper.getPublicKey(),
            epochId,
            ByteString.copyFrom(new byte[ChannelCrypto.KEY_BYTES]));
    ByteString grants =
        KeyGrant.encodeBody(
            List.of(new KeyGrant(epochId, node.getId(), Objects.requireNonNull(wrappedKey))));
    addStatements(
        creator,
        List.of(
            epoch,
            Statement.sign(
                removed.authenticator, ChannelId.fromName(channel), KeyGrant.KIND, 0, 0, grants)));

    Post sealed =
        awaitResult(
            creator.calls.supplyResult(
                () ->
                    creator.privateChannels.sealPost(
                        channel, new Post(1, ByteBuffer.allocate(1)))));

    assertThat(ChannelCrypto.findEpochId(Message.copyBytes(sealed.payload())))
        .isNotEqualTo(epochId);
    assertThat(creator.privateChannels.openPost(channel, node.getId(), sealed, 0).payload())
        .isEqualTo(ByteBuffer.allocate(1));
    assertThat(creator.privateChannels.openPost(channel, removedId, sealed, 0))
        .isEqualTo(Plaintext.INVALID);
    assertThat(
            creator.privateChannels.openPost(
                channel, node.getId(), new Post(2, sealed.payload()), 0))
        .isEqualTo(Plaintext.INVALID);
  }

  @Test
  void formerMembersMessageWaitsForItsKeyUntilReleased() throws IOException {
    NodeEngine author = startMember("author");
    startMember("absent");
    MemberId authorId = author.identity.getMemberId();
    copyStatements(
        creator,
        author,
        statement ->
            statement.kind().equals(ChannelRoster.MEMBER_KIND)
                || !creator.identity.getMemberId().equals(statement.getSignerId()));
    Post sealed =
        awaitResult(
            author.calls.supplyResult(
                () ->
                    author.privateChannels.sealPost(channel, new Post(1, ByteBuffer.allocate(1)))));
    copyStatements(author, creator, statement -> true);
    awaitResult(new BalticNode(creator).removeChannelMember(channel, authorId));
    assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 1))
        .isEqualTo(Plaintext.PENDING);

    awaitResult(new BalticNode(creator).releaseHeldMessages(authorId));

    assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 1))
        .isEqualTo(Plaintext.INVALID);
  }

  @Test
  void administratorCannotExhaustItsSuccessorsVersions() throws IOException {
    NodeEngine successor = startMember("successor");
    BalticNode node = new BalticNode(successor);
    addStatements(
        successor,
        List.of(
            Statement.sign(
                creator.authenticator,
                ChannelId.fromName(channel),
                ChannelRoster.MEMBER_KIND,
                1,
                Long.MAX_VALUE - 1,
                ByteString.EMPTY)));
    ChannelMembers roster = awaitResult(node.getChannelMembers(channel));

    awaitResult(
        node.applyAppointment(
            channel,
            Appointments.signAppointment(Authority.fromSeed(1), channel, node.getId(), roster)));
    awaitResult(node.removeChannelMember(channel, creator.identity.getMemberId()));

    assertThat(awaitResult(node.getChannelMembers(channel)).members())
        .containsExactly(node.getId());
  }

  @Test
  void postFailsIfTheQuotaCannotCoverARotation() throws IOException {
    NodeEngine member = startMember("member");
    ByteString filler = ByteString.copyFrom(new byte[Statement.MAX_BODY_BYTES]);
    for (int key = 0; key < 4; key++) {
      addStatements(
          creator,
          List.of(
              Statement.sign(
                  creator.authenticator, ChannelId.fromName(channel), "filler 1", key, 0, filler)));
    }

    assertRefused(
        new BalticNode(creator).postMessage(channel, new byte[1]).stored(), Reason.KEY_UNAVAILABLE);

    copyStatements(creator, member, statement -> true);
    awaitResult(new BalticNode(member).postMessage(channel, new byte[1]).stored());
    copyStatements(member, creator, statement -> true);
    awaitResult(new BalticNode(creator).postMessage(channel, new byte[1]).stored());
  }

  private NodeEngine startEngine(String name) throws IOException {
    NodeEngine engine =
        NodeEngine.startNode(new TestDeployment(directory).createBuilder(name).setOffline(true));
    engines.add(engine);
    return engine;
  }

  private NodeEngine startMember(String name) throws IOException {
    NodeEngine engine = startEngine(name);
    awaitResult(new BalticNode(engine).followChannel(channel));
    awaitResult(new BalticNode(creator).addChannelMember(channel, engine.identity.getMemberId()));
    copyStatements(engine, creator, statement -> true);
    return engine;
  }

  private List<KeyGrant> findOwnGrants(NodeEngine engine) {
    return readStatements(engine).stream()
        .filter(
            statement ->
                statement.kind().equals(KeyGrant.KIND)
                    && engine.identity.getMemberId().equals(statement.getSignerId()))
        .flatMap(statement -> KeyGrant.parseStatement(statement).stream())
        .toList();
  }

  private void copyStatements(NodeEngine source, NodeEngine target, Predicate<Statement> filter) {
    addStatements(target, readStatements(source).stream().filter(filter).toList());
  }

  private List<Statement> readStatements(NodeEngine engine) {
    return awaitResult(engine.calls.supplyResult(() -> getStatementSet(engine).getItems(0, -1)));
  }

  private void addStatements(NodeEngine engine, List<Statement> statements) {
    awaitResult(
        engine.calls.runCall(() -> statements.forEach(getStatementSet(engine)::addStatement)));
  }

  private StatementSet getStatementSet(NodeEngine engine) {
    return engine.protocol.getMessaging().getStatements(ChannelId.fromName(channel));
  }
}
