package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.Appointments;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.TestDeployment;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Offline nodes, between which the test copies statements in a chosen order. */
final class KeyDistributionTest extends OfflineChannelFixture {
  @Test
  void memberThatLacksTheRemovalNeitherGrantsNorLinksTheNewKey() throws IOException {
    NodeEngine stale = startMember("stale");
    NodeEngine removed = startMember("removed");
    MemberId removedId = removed.identity.getMemberId();
    copyStatements(creator, stale, statement -> true);
    awaitResult(new DefaultBalticNode(creator).removeChannelMember(channel, removedId));
    Post secret = encryptPost(creator);
    NodeEngine added = startEngine("added");
    awaitResult(new DefaultBalticNode(added).followChannel(channel));
    awaitResult(
        new DefaultBalticNode(creator).addChannelMember(channel, added.identity.getMemberId()));

    copyStatements(creator, stale, statement -> statement.key() != removedId.value());
    copyStatements(added, stale, statement -> true);
    Post stalePost = encryptPost(stale);
    copyStatements(stale, removed, statement -> true);

    assertThat(isReadable(stale, creator, secret)).isTrue();
    assertThat(isReadable(removed, stale, stalePost)).isTrue();
    assertThat(isReadable(removed, creator, secret)).isFalse();
    copyStatements(creator, stale, statement -> true);
    waitUntil(
        () -> {
          copyStatements(stale, added, statement -> true);
          return isReadable(added, creator, secret);
        });
    copyStatements(stale, removed, statement -> true);
    assertThat(isReadable(removed, creator, secret)).isFalse();
  }

  @Test
  void oneGrantGivesTheHistoryOfManyRotationsAndFormerMembersKeepTheirKeys() throws IOException {
    NodeEngine former = startMember("former");
    addSyntheticMembers(ChannelMembers.MAX_MEMBER_COUNT - 2);
    List<Post> posts = new ArrayList<>(List.of(encryptPost(creator)));
    copyStatements(creator, former, statement -> true);
    setMember(former.identity.getMemberId(), false);
    for (int index = 1; index <= 25; index++) {
      setMember(new MemberId(index), true);
      setMember(new MemberId(index), false);
      posts.add(encryptPost(creator));
    }
    NodeEngine added = startMember("added");
    waitUntil(() -> !findGrants(creator, added).isEmpty());
    copyStatements(creator, added, statement -> true);
    copyStatements(creator, former, statement -> true);
    assertThat(findGrants(former, former)).as("grants that the quota has not evicted").isEmpty();
    former.stopNode(true);
    NodeEngine restarted = startEngine("former");

    assertThat(findGrants(added, added)).hasSize(1);
    assertThat(posts).allMatch(post -> isReadable(added, creator, post));
    assertThat(posts)
        .filteredOn(post -> isReadable(restarted, creator, post))
        .containsExactly(posts.get(0));
  }

  @Test
  void formerMemberKeepsItsKeyAfterTheEvictionOfItsGrantAndTheLossOfItsStore() throws IOException {
    NodeEngine former = startMember("former");
    addSyntheticMembers(ChannelMembers.MAX_MEMBER_COUNT - 2);
    Post post = encryptPost(creator);
    waitUntilReadable(creator, former, creator, post);
    setMember(getId(former), false);
    for (int index = 1; index <= 25; index++) {
      setMember(new MemberId(index), true);
      setMember(new MemberId(index), false);
      encryptPost(creator);
    }
    copyAllStatements(creator, former);
    awaitRequiredStatements(former);
    assertThat(findGrants(former, former)).as("grants that the quota has not evicted").isEmpty();
    former.stopNode(false);
    new TestDeployment(directory).deleteStore("former");

    NodeEngine restored = startEngine("former");
    awaitRequiredStatements(restored);
    copyAllStatements(creator, restored);

    assertThat(isReadable(restored, creator, post)).isTrue();
  }

  @Test
  void holdersNeedTheLastKeyWhileARotationIsOutstanding() throws IOException {
    NodeEngine reader = startMember("reader");
    setMember(new MemberId(1), true);
    Post post = encryptPost(creator);
    setMember(new MemberId(1), false);

    List<Long> required = awaitRequiredStatements(creator);
    copyStatements(
        creator,
        reader,
        statement ->
            statement.kind().equals(ChannelRoster.MEMBER_KIND)
                || required.contains(statement.computeFingerprint()));

    assertThat(isReadable(reader, creator, post)).isTrue();
  }

  @Test
  void soleMemberGrantsToTheCredentialOfAPeerFromBeforeItsRestart() throws IOException {
    // The fixture gives a stopped node no credential.
    creator.stopNode(true);
    NodeEngine member = startEngine("member");
    creator = startEngine("creator");
    assertThat(creator.identity.isTrusted(member.authenticator.getCredential())).isTrue();
    Membership.LinkStatus link = new Membership.LinkStatus(getId(member), "", false, List.of(), 1);
    awaitResult(creator.calls.runCall(() -> creator.events.onLinkUp(link)));
    creator.stopNode(true);
    creator = startEngine("creator");
    Post post = encryptPost(creator);

    setMember(getId(member), true);
    awaitResult(new DefaultBalticNode(member).followChannel(channel));

    waitUntilReadable(creator, member, creator, post);
  }

  @Test
  void draftOfAnotherAuthorIsInvalid() throws IOException {
    NodeEngine author = startMember("author");
    Post draft =
        new ChannelCrypto(author.identity, channel).sealDraft(new Post(1, ByteBuffer.allocate(1)));

    assertThat(creator.privateChannels.openPost(channel, getId(author), draft, 1))
        .isEqualTo(Plaintext.INVALID);
  }

  @Test
  void mistypedNameInTheChannelsFileTakesNoPostAndNoDigest() throws IOException {
    List<String> names =
        List.of(channel.substring(0, 30) + channel.substring(31), channel.substring(1));
    startEngine("member").stopNode(false);
    Files.write(directory.resolve("member/identity/channels"), names);
    BalticNode node = new DefaultBalticNode(startEngine("member"));

    for (String name : names) {
      assertThatThrownBy(() -> awaitResult(node.postMessage(name, new byte[1]).stored()))
          .hasMessageContaining("would not be encrypted");
      assertThatThrownBy(() -> awaitResult(node.attachDigest(name, new LastWriterWinsMap())))
          .hasMessageContaining("would not be encrypted");
    }
  }

  @Test
  void openChannelWithTheReservedPrefixAndMessagesStillTakesPosts() throws IOException {
    String name = "private:notes";
    startEngine("member").stopNode(false);
    Files.write(directory.resolve("member/identity/channels"), List.of(name));
    NodeEngine member = startEngine("member");
    appendPost(member, creator, name, new Post(1, ByteBuffer.allocate(1)));
    BalticNode node = new DefaultBalticNode(member);

    awaitResult(node.postMessage(name, new byte[1]).stored());

    assertThat(awaitResult(node.getStoredPosts())).hasSize(1);
  }

  @Test
  void rotationExcludesMoreMembersThanOneEpochCanList() throws IOException {
    NodeEngine member = startMember("member");
    List<Statement> removals = new ArrayList<>();
    for (int key = 1; key <= 2 * KeyEpoch.MAX_EXCLUSION_COUNT; key++) {
      removals.add(signStatement(creator, ChannelRoster.MEMBER_KIND, key, key, ByteString.EMPTY));
    }
    addStatements(creator, removals);

    Post post = encryptPost(creator);
    copyStatements(creator, member, statement -> true);

    assertThat(isReadable(member, creator, post)).isTrue();
  }

  @Test
  void unlinkedEpochsOfAnEarlierBuildAreLinkedBeforeTheyAreGranted() throws IOException {
    ChannelCrypto crypto = new ChannelCrypto(creator.identity, channel);
    List<Post> posts = new ArrayList<>();
    for (long version = 1; version <= 20; version++) {
      KeyEpoch.Scope scope = new KeyEpoch.Scope(0, new TreeMap<>(Map.of(new MemberId(1), version)));
      byte[] scopeBytes = WireWriter.encodeValue(scope::writeTo);
      byte[] key = crypto.deriveSecret("epoch key", scopeBytes);
      ByteString body =
          ByteString.copyFrom(ChannelCrypto.computeMac(key, "commitment"))
              .concat(ByteString.copyFrom(scopeBytes));
      Statement epoch = signStatement(creator, KeyEpoch.UNLINKED_KIND, version, 0, body);
      addStatements(creator, List.of(epoch));
      ByteString id = Objects.requireNonNull(KeyEpoch.parseStatement(epoch)).id();
      posts.add(crypto.sealPost(id, ByteString.copyFrom(key), new Post(1, ByteBuffer.allocate(1))));
    }

    NodeEngine added = startMember("added");
    encryptPost(creator);
    copyStatements(creator, added, statement -> true);

    assertThat(findGrants(added, added)).hasSizeLessThan(3);
    assertThat(posts).allMatch(post -> isReadable(added, creator, post));
  }

  @Test
  void authorThatHasLostItsStoreStillGrantsItsKeyToEveryMember() throws IOException {
    NodeEngine author = startMember("author");
    NodeEngine reader = startMember("reader");
    copyStatements(creator, author, statement -> true);
    author.stopNode(true);
    new TestDeployment(directory).deleteStore("author");
    NodeEngine restored = startEngine("author");

    Post post = encryptPost(restored);
    List<Long> required = awaitRequiredStatements(restored);
    copyStatements(
        restored, reader, statement -> required.contains(statement.computeFingerprint()));

    assertThat(isReadable(reader, restored, post)).isTrue();
  }

  @Test
  void authorGrantsAKeyAgainWhoseStatementsWereLostWithItsStore() throws IOException {
    NodeEngine reader = startMember("reader");
    encryptPost(creator);
    setMember(new MemberId(1), true);
    setMember(new MemberId(1), false);
    Post post = encryptPost(creator);
    awaitRequiredStatements(creator);
    creator.stopNode(false);
    new TestDeployment(directory).deleteStore("creator");

    creator = startEngine("creator");
    awaitRequiredStatements(creator);
    copyStatements(creator, reader, statement -> true);

    assertThat(isReadable(reader, creator, post)).isTrue();
  }

  @Test
  void deviceStreamSkipsAPrivateDependencyOnlyByARosterAsRecentAsItsAuthors() throws IOException {
    NodeEngine reader = startMember("reader");
    BalticNode node = new DefaultBalticNode(reader);
    awaitResult(node.followChannel("open"));
    setMember(reader.identity.getMemberId(), false);
    copyStatements(creator, reader, statement -> true);
    setMember(reader.identity.getMemberId(), true);
    Post first = encryptPost(creator);
    ChannelId alias = PrivateChannelNames.computeAlias(channel, creator.identity.getMemberId());
    MessageHeader header =
        new MessageHeader(2, 2, List.of(new Dependency(alias, 1, first.getTag())));
    Subscription stream = node.subscribeAll(Cursor.START);

    appendPost(reader, creator, "open", new Post(2, header, ByteBuffer.allocate(1)));
    assertThat(awaitResult(stream.readAvailable())).isEmpty();
    appendPost(reader, creator, channel, first);
    PrivateChannel target = getChannel(reader);
    awaitResult(reader.calls.runCall(() -> target.setCaughtUp(true)));
    assertThat(awaitResult(stream.readAvailable())).isEmpty();
    copyStatements(creator, reader, statement -> true);

    assertThat(TestDeployment.readMessages(stream, 2))
        .extracting(Message::channel)
        .containsExactly(channel, "open");
  }

  @Test
  void outsidersStatementMakesNoStaleRosterCountAsRecent() throws IOException {
    NodeEngine reader = startMember("reader");
    NodeEngine outsider = startEngine("outsider");
    setMember(getId(reader), false);
    copyAllStatements(creator, reader);
    setMember(getId(reader), true);
    appendPost(reader, creator, channel, encryptPost(creator));
    PrivateChannel target = getChannel(reader);

    addStatements(
        reader,
        List.of(
            signStatement(
                outsider, ChannelRoster.MEMBER_KIND, 1, Long.MAX_VALUE - 1, ByteString.EMPTY)));
    awaitResult(reader.calls.runCall(() -> target.setCaughtUp(true)));

    StoredMessage message =
        reader.store.getReader(ChannelId.fromName(channel)).read(0, 1, 1024).get(0);
    assertThat(target.getReader().isExcluded(message)).isFalse();
  }

  @Test
  void statusSaysWhyTheChannelCannotBeRead() throws IOException {
    NodeEngine reader = startEngine("reader");
    BalticNode node = new DefaultBalticNode(reader);
    awaitResult(node.followChannel(channel));
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.NO_ROSTER);
    encryptPost(creator);
    copyStatements(creator, reader, statement -> true);
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.NOT_A_MEMBER);
    setMember(node.getId(), true);
    copyStatements(creator, reader, statement -> !KeyGrant.isForCredential(statement));
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.AWAITING_KEY);
    copyStatements(reader, creator, statement -> true);
    waitUntil(() -> !findGrants(creator, reader).isEmpty());
    copyStatements(creator, reader, statement -> true);
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.READABLE);
    setMember(node.getId(), false);
    copyStatements(creator, reader, statement -> true);
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.REMOVED);
    awaitResult(node.applyRevocation(Authority.fromSeed(1).revokeDevice(node.getId())));
    assertThat(getAccess(node)).isEqualTo(ChannelAccess.REVOKED);
  }

  @Test
  void equalDigestStepsHaveDifferentNonces() {
    PrivateChannel target = getChannel(creator);
    List<ByteString> nonces = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      byte[] envelope =
          awaitResult(creator.calls.supplyResult(() -> target.sealDigestStep('S', new byte[1])));
      nonces.add(ByteString.copyFrom(envelope, 0, Post.NONCE_BYTES));
    }

    assertThat(nonces).doesNotHaveDuplicates();
  }

  @Test
  void epochOfARemovedMemberIsNotUsed() throws IOException {
    NodeEngine removed = startMember("removed");
    MemberId removedId = removed.identity.getMemberId();
    BalticNode node = new DefaultBalticNode(creator);
    awaitResult(node.removeChannelMember(channel, removedId));
    long version = awaitResult(node.getChannelMembers(channel)).version();
    KeyEpoch.Scope scope = new KeyEpoch.Scope(0, new TreeMap<>(Map.of(removedId, version)));
    ByteString body =
        KeyEpoch.encodeBody(
            ByteString.copyFrom(new byte[ChannelCrypto.KEY_BYTES]),
            scope,
            scope.computeHash(),
            List.of());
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

    Post sealed = encryptPost(creator);

    assertThat(ChannelCrypto.findEpochId(sealed.payload())).isNotEqualTo(epochId);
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
    Post sealed = encryptPost(author);
    copyStatements(author, creator, statement -> !KeyGrant.isForCredential(statement));
    appendPost(creator, author, channel, sealed);
    setMember(authorId, false);
    assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 1))
        .isEqualTo(Plaintext.PENDING);

    awaitResult(new DefaultBalticNode(creator).releaseHeldMessages(authorId));
    creator.stopNode(false);
    creator = startEngine("creator");

    assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 1))
        .isEqualTo(Plaintext.INVALID);
    assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 2))
        .isEqualTo(Plaintext.PENDING);
  }

  @Test
  void administratorCannotExhaustItsSuccessorsVersions() throws IOException {
    NodeEngine successor = startMember("successor");
    BalticNode node = new DefaultBalticNode(successor);
    copyAllStatements(creator, successor);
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
}
