package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.TestDeployment;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceAuthenticator;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.node.internal.state.StoredCredentials;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Offline nodes of one private channel, between which a test copies statements. */
public abstract class OfflineChannelFixture {
  @TempDir Path directory;
  private final List<NodeEngine> engines = new ArrayList<>();
  public NodeEngine creator;
  public String channel;

  @BeforeEach
  void createChannel() throws IOException {
    creator = startEngine("creator");
    channel = awaitResult(new DefaultBalticNode(creator).createPrivateChannel("hr"));
  }

  @AfterEach
  void stopNodes() {
    engines.forEach(engine -> engine.stopNode(true));
  }

  ChannelAccess getAccess(BalticNode node) {
    return awaitResult(node.getStatus()).channels().get(channel).access();
  }

  PrivateChannel getChannel(NodeEngine engine) {
    return awaitResult(engine.calls.supplyResult(() -> engine.privateChannels.getChannel(channel)));
  }

  /** Encrypts a post as the node does after a comparison. */
  public Post encryptPost(NodeEngine author) {
    PrivateChannel target = getChannel(author);
    Post post = new Post(1, new MessageHeader(1, 1, List.of()), ByteBuffer.allocate(1));
    Post draft = awaitResult(author.calls.supplyResult(() -> target.sealDraft(post)));
    AtomicReference<Post> encrypted = new AtomicReference<>();
    // Null until the epoch is durable.
    waitUntil(
        () -> {
          encrypted.set(awaitResult(author.calls.supplyResult(() -> target.encryptDraft(draft))));
          return encrypted.get() != null;
        });
    return encrypted.get();
  }

  List<Long> awaitRequiredStatements(NodeEngine author) {
    PrivateChannel target = getChannel(author);
    waitUntil(() -> awaitResult(author.calls.supplyResult(target::findRequiredStatements)) != null);
    return awaitResult(author.calls.supplyResult(target::findRequiredStatements));
  }

  public boolean isReadable(NodeEngine reader, NodeEngine author, Post post) {
    awaitResult(new DefaultBalticNode(reader).getChannelMembers(channel));
    MemberId authorId = author.identity.getMemberId();
    return reader.privateChannels.openPost(channel, authorId, post, 0).payload() != null;
  }

  /** Delivers {@code post} as the first message of {@code author} in the channel {@code name}. */
  public static void appendPost(NodeEngine target, NodeEngine author, String name, Post post) {
    ChannelId id = ChannelId.fromName(name);
    VerifiedRange range = author.authenticator.signPosts(id, 1, Hash.ZERO, List.of(post));
    awaitResult(
        target.calls.submitCall(
            promise -> {
              target.store.openLog(id).appendRange(range);
              target.store.syncWrites(failure -> promise.setResult(null));
            }));
    awaitResult(new DefaultBalticNode(target).awaitMessageCount(name, 1));
  }

  /** An id without a running node is added without a credential, as by an earlier release. */
  void setMember(MemberId member, boolean isMember) {
    setMember(creator, member, isMember);
  }

  void setMember(NodeEngine administrator, MemberId member, boolean isMember) {
    BalticNode node = new DefaultBalticNode(administrator);
    if (!isMember) {
      awaitResult(node.removeChannelMember(channel, member));
    } else if (engines.stream().anyMatch(engine -> getId(engine).equals(member))) {
      awaitResult(node.addChannelMember(channel, member));
    } else {
      addWithoutCredential(administrator, member);
    }
  }

  void addWithoutCredential(NodeEngine administrator, MemberId member) {
    PrivateChannel target = getChannel(administrator);
    awaitResult(administrator.calls.runCall(() -> target.signChange(member, true)));
  }

  /** Adds members that have published a public key and run no node. */
  void addSyntheticMembers(int memberCount) {
    List<Statement> statements = new ArrayList<>();
    Authority authority = Authority.fromSeed(1);
    ByteString publicKey = new KeyWrapper(new byte[ChannelCrypto.KEY_BYTES]).getPublicKey();
    for (int index = 0; index < memberCount; index++) {
      DeviceIdentity identity = authority.enrollDevice(DeviceClass.PHONE);
      Authenticator signer = new DeviceAuthenticator(identity, Runnable::run, Runnable::run);
      long id = identity.getMemberId().value();
      statements.add(
          signStatement(creator, ChannelRoster.MEMBER_KIND, id, 1, ChannelRoster.ADDITION));
      statements.add(
          Statement.sign(
              signer, ChannelId.fromName(channel), ChannelRoster.PUBLIC_KEY_KIND, 0, 0, publicKey));
    }
    addStatements(creator, statements);
  }

  Statement signStatement(NodeEngine signer, String kind, long key, long version, ByteString body) {
    return Statement.sign(
        signer.authenticator, ChannelId.fromName(channel), kind, key, version, body);
  }

  NodeEngine startEngine(String name) throws IOException {
    NodeEngine engine =
        NodeEngine.startNode(
            (DefaultNodeBuilder)
                new TestDeployment(directory).createBuilder(name).setOffline(true));
    // A new device and the running ones know each other's credentials, as after a link.
    if (engines.stream().noneMatch(other -> getId(other).equals(getId(engine)))) {
      for (NodeEngine other : engines) {
        storeCredential(other, engine);
        storeCredential(engine, other);
      }
    }
    engines.add(engine);
    return engine;
  }

  /** Does nothing if {@code target} has stopped. */
  private static void storeCredential(NodeEngine target, NodeEngine peer) {
    Runnable task =
        () -> {
          if (target.identity.isTrusted(peer.identity.getCredential())) {
            StoredCredentials.storeCredential(target.services, getId(peer));
          }
        };
    awaitResult(target.calls.runCall(task).exceptionally(closed -> null));
  }

  public NodeEngine startMember(String name) throws IOException {
    NodeEngine engine = startEngine(name);
    awaitResult(new DefaultBalticNode(engine).followChannel(channel));
    awaitResult(
        new DefaultBalticNode(creator).addChannelMember(channel, engine.identity.getMemberId()));
    waitUntil(() -> !readStatements(engine).isEmpty());
    copyStatements(engine, creator, statement -> true);
    return engine;
  }

  List<KeyGrant> findGrants(NodeEngine holder, NodeEngine recipient) {
    return readStatements(holder).stream()
        .filter(statement -> statement.kind().equals(KeyGrant.KIND))
        .flatMap(statement -> KeyGrant.parseStatement(statement).stream())
        .filter(grant -> grant.recipient().equals(recipient.identity.getMemberId()))
        .toList();
  }

  /** Counts as a roster check of both nodes, which have no peer to complete one. */
  public void copyStatements(NodeEngine source, NodeEngine target, Predicate<Statement> filter) {
    completeRosterCheck(source);
    addStatements(target, readStatements(source).stream().filter(filter).toList());
    completeRosterCheck(target);
  }

  private void completeRosterCheck(NodeEngine engine) {
    awaitResult(engine.calls.runCall(getChannel(engine)::onRosterChecked));
  }

  public void copyAllStatements(NodeEngine source, NodeEngine target) {
    copyStatements(source, target, statement -> true);
  }

  /** Copies the statements of {@code granter} until {@code reader} can decrypt {@code post}. */
  public void waitUntilReadable(
      NodeEngine granter, NodeEngine reader, NodeEngine author, Post post) {
    waitUntil(
        () -> {
          copyAllStatements(granter, reader);
          return isReadable(reader, author, post);
        });
  }

  ChannelMembers getMembers(NodeEngine engine) {
    return awaitResult(new DefaultBalticNode(engine).getChannelMembers(channel));
  }

  public static MemberId getId(NodeEngine engine) {
    return engine.identity.getMemberId();
  }

  List<Statement> readStatements(NodeEngine engine) {
    return awaitResult(engine.calls.supplyResult(() -> getStatementSet(engine).getItems(0, -1)));
  }

  void addStatements(NodeEngine engine, List<Statement> statements) {
    awaitResult(
        engine.calls.runCall(() -> statements.forEach(getStatementSet(engine)::addStatement)));
  }

  StatementSet getStatementSet(NodeEngine engine) {
    return engine.protocol.getMessaging().getStatements(ChannelId.fromName(channel));
  }
}
