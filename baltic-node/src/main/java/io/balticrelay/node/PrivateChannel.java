package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.sync.Digest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A followed private channel; see docs/private-channels.md. Confined to the protocol thread, apart
 * from the methods that say otherwise.
 */
final class PrivateChannel {
  /** Members other than an epoch's creator wait 1 to 5 times this long, so that few grant twice. */
  private static final int GRANT_DELAY_MILLIS = 500;

  private static final int RETRY_DELAY_MILLIS = 5_000;

  /** How long the statement that adds an author may arrive after that author's message. */
  private static final int STATEMENT_TIMEOUT_MILLIS = 30_000;

  private final NodeEngine engine;
  private final String name;
  private final ChannelId id;
  private final MemberId self;
  private final StatementSet statements;
  private final RosterFiles rosterFiles;
  private final ChannelCrypto crypto;
  private final KeyWrapper wrapper;
  private final KeyPublisher publisher;
  private final Alarm updateAlarm;
  private final Alarm grantAlarm;
  private final AtomicBoolean isTimeoutRunning = new AtomicBoolean();

  /** Former members whose undecryptable messages the application has chosen to skip. */
  private final Set<MemberId> releasedAuthors = ConcurrentHashMap.newKeySet();

  private volatile KeyRing keyRing;
  private volatile boolean hasBeenCaughtUp;

  /** Messages up to this offset no longer wait for statements. */
  private volatile long expiredOffset;

  private List<Statement> persistedStatements = List.of();
  private boolean isKeyRingStale;
  private boolean hasUnpublishedChanges = true;
  private @Nullable Digest sealedDigest;

  PrivateChannel(NodeEngine engine, String name, StatementSet statements, RosterFiles rosterFiles) {
    this.engine = engine;
    this.name = name;
    this.id = ChannelId.fromName(name);
    this.self = engine.identity.getMemberId();
    this.statements = statements;
    this.rosterFiles = rosterFiles;
    crypto = new ChannelCrypto(engine.identity, name);
    wrapper = new KeyWrapper(crypto.deriveSecret("hpke key"));
    publisher = new KeyPublisher(id, statements, engine.authenticator, wrapper);
    updateAlarm = new Alarm(engine.scheduler, () -> runWithRetry(this::applyChanges));
    grantAlarm = new Alarm(engine.scheduler, () -> runWithRetry(this::grantOtherEpochs));
    keyRing =
        new KeyRing(self, readRoster(engine, name, statements), statements, crypto, wrapper, null);
    statements.addListener(statement -> invalidateState());
    updateAlarm.scheduleWithin(0);
  }

  private static ChannelRoster readRoster(NodeEngine engine, String name, StatementSet statements) {
    return new ChannelRoster(
        PrivateChannelNames.getCreator(name), statements, engine.revocations::isRevoked);
  }

  /** Reports a new statement or revocation, or that the channel is followed again. */
  void invalidateState() {
    isKeyRingStale = true;
    hasUnpublishedChanges = true;
    updateAlarm.scheduleWithin(0);
  }

  void onCaughtUp() {
    refreshKeyRing();
    hasBeenCaughtUp = true;
    engine.subscriptions.onChannelChanged(id);
  }

  private void runWithRetry(Runnable task) {
    if (engine.followedChannels.findName(id) == null) {
      return;
    }
    try {
      task.run();
    } catch (StoreException e) {
      engine.storeMonitor.recordFailure(e);
      updateAlarm.scheduleWithin(RETRY_DELAY_MILLIS);
    }
  }

  private void applyChanges() {
    refreshKeyRing();
    publishChanges();
    grantAlarm.scheduleWithin(
        (long) GRANT_DELAY_MILLIS + engine.random.nextInt(4 * GRANT_DELAY_MILLIS));
    if (sealedDigest != null) {
      // Repeats the comparisons that have failed for lack of a key.
      engine.protocol.getMessaging().attachDigest(id, sealedDigest);
    }
  }

  private void grantOtherEpochs() {
    publishChanges();
    if (isMember()) {
      publisher.publishGrants(keyRing, false);
    }
  }

  private void refreshKeyRing() {
    if (isKeyRingStale) {
      keyRing =
          new KeyRing(
              self, readRoster(engine, name, statements), statements, crypto, wrapper, keyRing);
      isKeyRingStale = false;
      engine.subscriptions.onChannelChanged(id);
    }
  }

  /** Must succeed before anything is encrypted or granted. */
  private void publishChanges() {
    if (!hasUnpublishedChanges) {
      return;
    }
    if (persistedStatements.isEmpty()) {
      // A lost or restored store must not make this device forget a removal.
      List<Statement> stored = rosterFiles.readOrCreateFile(name);
      stored.forEach(statements::addStatement);
      persistedStatements = stored;
    }
    refreshKeyRing();
    List<Statement> rosterStatements = keyRing.getRoster().getStatements();
    if (!rosterStatements.equals(persistedStatements)) {
      rosterFiles.writeFile(name, rosterStatements);
      persistedStatements = rosterStatements;
    }
    publisher.publishPublicKey();
    if (isMember()) {
      publisher.publishGrants(keyRing, true);
    }
    refreshKeyRing();
    hasUnpublishedChanges = false;
  }

  private boolean isMember() {
    return keyRing.getRoster().isMember(self);
  }

  /** Returns whether this device is known not to be a member. Any thread may call it. */
  boolean isExcluded() {
    ChannelRoster roster = keyRing.getRoster();
    return !roster.isMember(self) && (roster.isListed(self) || hasBeenCaughtUp);
  }

  ChannelMembers getMembers() {
    refreshKeyRing();
    ChannelRoster roster = keyRing.getRoster();
    return new ChannelMembers(
        roster.getAdministrator(),
        List.copyOf(roster.getMembers()),
        roster.getFormerMembers(),
        roster.getVersion(),
        keyRing.countAwaitedKeys());
  }

  void setMember(MemberId member, boolean isMember) {
    publishChanges();
    ChannelRoster roster = keyRing.getRoster();
    if (!roster.getAdministrator().equals(self)) {
      throw new BalticException(
          BalticException.Reason.NOT_ADMINISTRATOR,
          "only member " + roster.getAdministrator() + " can change the members of this channel");
    } else if (!isMember && member.equals(self)) {
      throw new IllegalArgumentException("the administrator cannot remove itself");
    } else if (!isMember && !roster.isListed(member)) {
      throw new IllegalArgumentException(member + " has never been a member of this channel");
    } else if (isMember && engine.revocations.isRevoked(member)) {
      throw new IllegalArgumentException("member " + member + " is revoked");
    } else if (isMember && roster.isMember(member)) {
      return;
    } else if (isMember && roster.getMembers().size() >= ChannelMembers.MAX_MEMBER_COUNT) {
      throw new IllegalArgumentException(
          "a private channel has at most " + ChannelMembers.MAX_MEMBER_COUNT + " members");
    }
    long version = Math.max(roster.getVersion() + 1, engine.scheduler.getWallTimeMillis());
    publisher.publishMember(member, version, isMember);
    publishChanges();
    if (keyRing.getRoster().isMember(member) != isMember) {
      throw new IllegalStateException(
          "the roster has refused version " + version + "; check this device's wall clock");
    }
  }

  void applyAppointment(Statement appointment) {
    if (!appointment.kind().equals(ChannelRoster.APPOINTMENT_KIND)
        || appointment.signer() != null
        || statements.addStatement(appointment) == StatementSet.AddResult.FORGED) {
      throw new IllegalArgumentException(
          "the deployment's authority has not signed this appointment for this channel");
    }
    publishChanges();
    if (keyRing.getRoster().getAdministrator().value() != appointment.key()) {
      throw new IllegalArgumentException("the channel has a later appointment");
    }
  }

  Post sealPost(Post post) {
    byte[] context = crypto.encodePostContext(self, post.id());
    return new Post(
        post.id(), ByteBuffer.wrap(sealBytes(context, Message.copyBytes(post.payload()))));
  }

  /** Rotates the key first, unless one excludes everybody who is known to have left. */
  private byte[] sealBytes(byte[] context, byte[] plaintext) {
    publishChanges();
    ChannelRoster roster = keyRing.getRoster();
    if (!roster.isMember(self)) {
      throw new BalticException(
          BalticException.Reason.NOT_A_MEMBER,
          "this device ("
              + self
              + ") is not a member of the private channel, or its addition has not arrived yet");
    }
    List<ByteString> epochIds = keyRing.findCurrentEpochIds();
    if (epochIds.isEmpty()) {
      KeyEpoch.Scope scope = roster.computeScope();
      publisher.publishEpoch(
          KeyRing.deriveOwnKey(crypto, scope), scope, roster.getMembers().size());
      publishChanges();
      epochIds = keyRing.findCurrentEpochIds();
    }
    ByteString key = Objects.requireNonNull(keyRing.findKey(epochIds.get(0)));
    return crypto.sealEnvelope(epochIds.get(0), key, context, plaintext);
  }

  /** Decrypts a post. {@code offset} is 0 if it is in no stream. Any thread may call it. */
  Plaintext openPost(MemberId author, Post post, long offset) {
    byte[] envelope = Message.copyBytes(post.payload());
    ByteString epochId = ChannelCrypto.findEpochId(envelope);
    if (epochId == null) {
      return Plaintext.INVALID;
    }
    boolean isExpired = offset > 0 && offset <= expiredOffset;
    KeyRing keys = keyRing;
    ChannelRoster roster = keys.getRoster();
    ByteString key = keys.findKey(epochId);
    if (key != null && roster.isListed(author)) {
      return Plaintext.fromBytes(
          ChannelCrypto.openEnvelope(key, crypto.encodePostContext(author, post.id()), envelope));
    } else if (!roster.isMember(self) || roster.isMember(author)) {
      return Plaintext.PENDING;
    } else if (releasedAuthors.contains(author)) {
      return Plaintext.INVALID;
    } else if (roster.isListed(author) && keys.isAwaited(epochId)) {
      return Plaintext.PENDING;
    } else if (isExpired) {
      return Plaintext.INVALID;
    }
    if (isTimeoutRunning.compareAndSet(false, true)) {
      engine.scheduler.execute(this::startStatementTimeout);
    }
    return Plaintext.PENDING;
  }

  /**
   * Stops waiting for the keys of {@code author}, unless it is a member. Any thread may call it.
   */
  void releaseAuthor(MemberId author) {
    ChannelRoster roster = keyRing.getRoster();
    if (roster.isListed(author) && !roster.isMember(author) && releasedAuthors.add(author)) {
      engine.subscriptions.onChannelChanged(id);
    }
  }

  private void startStatementTimeout() {
    long lastOffset = engine.store.getReader(id).getMessageCount();
    engine.scheduler.schedule(
        STATEMENT_TIMEOUT_MILLIS,
        () -> {
          refreshKeyRing();
          if (engine.protocol.getMessaging().getChannelStatus(id).isCaughtUp()) {
            expiredOffset = lastOffset;
          }
          isTimeoutRunning.set(false);
          engine.subscriptions.onChannelChanged(id);
        });
  }

  /** Returns the digest to attach in place of {@code digest}. */
  Digest sealDigest(Digest digest) {
    sealedDigest = new SealedDigest(this, digest);
    return sealedDigest;
  }

  void detachDigest() {
    sealedDigest = null;
  }

  byte[] sealDigestStep(char step, byte[] body) {
    return sealBytes(crypto.encodeDigestContext(step), body);
  }

  /**
   * Returns null unless the key is current: steps are unsigned, and former members have old keys.
   */
  byte @Nullable [] openDigestStep(char step, byte[] envelope) {
    publishChanges();
    ByteString epochId = ChannelCrypto.findEpochId(envelope);
    ByteString key =
        epochId != null && keyRing.findCurrentEpochIds().contains(epochId)
            ? keyRing.findKey(epochId)
            : null;
    return key == null
        ? null
        : ChannelCrypto.openEnvelope(key, crypto.encodeDigestContext(step), envelope);
  }
}
