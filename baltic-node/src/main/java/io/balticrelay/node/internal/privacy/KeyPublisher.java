package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.node.internal.roster.Removal;
import io.balticrelay.protocol.channel.SharedQuota;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** Signs this device's statements in a private channel. Confined to the protocol thread. */
final class KeyPublisher {
  /** More epochs are linked from a new one first, or their grants could evict one another. */
  private static final int MAX_GRANTED_EPOCH_COUNT = 4;

  private final ChannelId channel;
  private final StatementSet statements;
  private final Authenticator authenticator;
  private final ChannelCrypto crypto;
  private final KeyWrapper wrapper;
  private final MemberId self;

  KeyPublisher(
      ChannelId channel,
      StatementSet statements,
      Authenticator authenticator,
      ChannelCrypto crypto,
      KeyWrapper wrapper) {
    this.channel = channel;
    this.statements = statements;
    this.authenticator = authenticator;
    this.crypto = crypto;
    this.wrapper = wrapper;
    this.self = authenticator.getCredential().getMemberId();
  }

  void publishPublicKey() {
    if (!hasPublicKey()) {
      addStatement(ChannelRoster.PUBLIC_KEY_KIND, 0, 0, wrapper.getPublicKey());
    }
  }

  boolean hasPublicKey() {
    return statements.getStatements(ChannelRoster.PUBLIC_KEY_KIND).stream().anyMatch(this::isOwn);
  }

  void publishCredential(Credential member) {
    addStatement(
        MemberCredentials.KIND,
        member.getMemberId().value(),
        0,
        WireWriter.encodeField(member::writeTo));
  }

  /** Takes a {@code body} from {@link ChannelRoster#encodeChange}. */
  void publishMember(MemberId member, long version, ByteString body) {
    addStatement(ChannelRoster.MEMBER_KIND, member.value(), version, body);
  }

  /** Takes a {@code body} from {@link Removal#encodeBody}. */
  void publishRemoval(MemberId member, long version, long removalId, ByteString body) {
    addStatement(Removal.formatKind(removalId), member.value(), version, body);
  }

  /**
   * Signs the statements of {@link PostReplacements}. They replace those of an interrupted call.
   */
  void publishReplacement(Post logged, Post replacement, List<Statement> previousParts) {
    ByteString envelope = crypto.sealReplacement(logged, replacement);
    long version = previousParts.stream().mapToLong(Statement::version).max().orElse(-1) + 1;
    long key = PostReplacements.computeFirstKey(logged);
    for (int start = 0; start < envelope.size(); start += Statement.MAX_BODY_BYTES) {
      int end = Math.min(envelope.size(), start + Statement.MAX_BODY_BYTES);
      addStatement(PostReplacements.KIND, key++, version, envelope.substring(start, end));
    }
  }

  /**
   * Declares an epoch that links the present heads. It has the roster's scope, unless the new
   * exclusions exceed one statement; a further call then continues.
   */
  void publishEpoch(KeyRing keyRing) {
    List<KeyEpoch> heads = keyRing.getHeads();
    List<KeyEpoch> parents = heads.subList(0, Math.min(heads.size(), KeyEpoch.MAX_LINK_COUNT));
    List<ByteString> parentIds = new ArrayList<>();
    parents.forEach(parent -> parentIds.add(parent.id()));
    KeyEpoch.Scope wholeScope = keyRing.getRoster().computeScope();
    SortedMap<MemberId, Long> exclusions = keyRing.findNewExclusions(parentIds);
    ByteString scopeHash =
        exclusions.size() > KeyEpoch.MAX_EXCLUSION_COUNT
            ? ByteString.EMPTY
            : wholeScope.computeHash();
    while (exclusions.size() > KeyEpoch.MAX_EXCLUSION_COUNT) {
      exclusions.remove(exclusions.lastKey());
    }
    KeyEpoch.Scope scope = new KeyEpoch.Scope(wholeScope.term(), exclusions);
    ByteString key = KeyEpoch.deriveKey(crypto, scope, scopeHash, parentIds);
    List<ByteString> links = new ArrayList<>();
    parents.forEach(parent -> links.add(crypto.sealKey(key, parent.id(), keyRing.getKey(parent))));
    addImmutableStatement(KeyEpoch.KIND, 0, KeyEpoch.encodeBody(key, scope, scopeHash, links));
  }

  /**
   * Signs the grants of {@code epochs} that members lack: to each known public key, and to {@code
   * credentials}.
   *
   * @return true if it has declared an epoch that links them instead, which still needs its grants
   */
  boolean publishGrants(
      KeyRing keyRing, List<KeyEpoch> epochs, Collection<Credential> credentials) {
    Map<MemberId, ByteString> publicKeys = keyRing.getRoster().getPublicKeys();
    List<List<KeyGrant>> grantsByEpoch = new ArrayList<>();
    List<KeyGrant> credentialGrants = new ArrayList<>();
    for (KeyEpoch epoch : epochs) {
      List<KeyGrant> grants = new ArrayList<>();
      int previousCount = credentialGrants.size();
      publicKeys.forEach(
          (member, publicKey) -> {
            if (keyRing.needsGrant(epoch, member)) {
              addGrant(grants, keyRing, epoch, member, publicKey);
            }
          });
      for (Credential credential : credentials) {
        MemberId member = credential.getMemberId();
        if (keyRing.isUngranted(epoch, member)) {
          addGrant(
              credentialGrants, keyRing, epoch, member, KeyWrapper.convertPublicKey(credential));
        }
      }
      if (!grants.isEmpty() || credentialGrants.size() > previousCount) {
        grantsByEpoch.add(grants);
      }
      if (grantsByEpoch.size() > MAX_GRANTED_EPOCH_COUNT) {
        publishEpoch(keyRing);
        return true;
      }
    }
    grantsByEpoch.forEach(
        grants -> signGrants(KeyGrant.KIND, grants, KeyGrant.MAX_COUNT_PER_STATEMENT));
    // A statement for each recipient lets a removal withdraw only the grants of that device.
    signGrants(KeyGrant.CREDENTIAL_KIND, credentialGrants, 1);
    return false;
  }

  /** Adds nothing to {@code grants} if {@code publicKey} is invalid. */
  private void addGrant(
      List<KeyGrant> grants,
      KeyRing keyRing,
      KeyEpoch epoch,
      MemberId member,
      ByteString publicKey) {
    ByteString wrappedKey = wrapper.wrapKey(publicKey, epoch.id(), keyRing.getKey(epoch));
    if (wrappedKey != null) {
      grants.add(new KeyGrant(epoch.id(), member, wrappedKey));
    }
  }

  private void signGrants(String kind, List<KeyGrant> grants, int countPerStatement) {
    long version = grants.isEmpty() ? 0 : getLastGrantVersion(kind);
    for (int start = 0; start < grants.size(); start += countPerStatement) {
      int end = Math.min(grants.size(), start + countPerStatement);
      addImmutableStatement(kind, ++version, KeyGrant.encodeBody(grants.subList(start, end)));
    }
  }

  /** Replaces the own grants for the credentials of former members by empty statements. */
  void withdrawCredentialGrants(ChannelRoster roster) {
    for (Statement statement : statements.getStatements(KeyGrant.CREDENTIAL_KIND)) {
      if (isOwn(statement)
          && KeyGrant.parseStatement(statement).stream()
              .map(KeyGrant::recipient)
              .anyMatch(recipient -> roster.isListed(recipient) && !roster.isMember(recipient))) {
        addStatement(
            statement.kind(),
            statement.key(),
            statement.version() + 1,
            KeyGrant.encodeBody(List.of()));
      }
    }
  }

  /** Grants are numbered, so that the quota evicts the oldest. */
  private long getLastGrantVersion(String kind) {
    return statements.getStatements(kind).stream()
        .filter(this::isOwn)
        .mapToLong(Statement::version)
        .max()
        .orElse(0);
  }

  private boolean isOwn(Statement statement) {
    return self.equals(statement.getSignerId());
  }

  /** The key is the body's hash, so that a device with a lost store replaces nothing. */
  private void addImmutableStatement(String kind, long version, ByteString body) {
    addStatement(kind, Identifiers.hashToLong(body.toByteArray()), version, body);
  }

  private void addStatement(String kind, long key, long version, ByteString body) {
    Statement statement = Statement.sign(authenticator, channel, kind, key, version, body);
    // Signing a grant or a public key again is harmless, so a full disk withholds neither.
    boolean isRepeatable =
        kind.equals(KeyGrant.KIND)
            || KeyGrant.isForCredential(statement)
            || kind.equals(MemberCredentials.KIND)
            || kind.equals(ChannelRoster.PUBLIC_KEY_KIND);
    StatementSet.AddResult result =
        isRepeatable ? statements.keepStatement(statement) : statements.addStatement(statement);
    if (result == StatementSet.AddResult.OVER_QUOTA) {
      throw new BalticException(
          BalticException.Reason.KEY_UNAVAILABLE,
          "this device has signed "
              + SharedQuota.MAX_BYTES_PER_SIGNER
              + " bytes of rosters and epochs; another member must rotate keys and administer");
    } else if (result == StatementSet.AddResult.FORGED) {
      throw new BalticException(
          BalticException.Reason.KEY_UNAVAILABLE,
          "device.key does not match this device's credential");
    }
  }
}
