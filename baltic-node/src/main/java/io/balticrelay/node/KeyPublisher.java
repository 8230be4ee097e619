package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.SharedQuota;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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

  /** Takes a {@code body} from {@link ChannelRoster#encodeChange}. */
  void publishMember(MemberId member, long version, ByteString body) {
    addStatement(ChannelRoster.MEMBER_KIND, member.value(), version, body);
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
   * Signs the grants of {@code epochs} that members with a known public key lack.
   *
   * @return true if it has declared an epoch that links them instead, which still needs its grants
   */
  boolean publishGrants(KeyRing keyRing, List<KeyEpoch> epochs) {
    Map<MemberId, ByteString> publicKeys = keyRing.getRoster().getPublicKeys();
    Map<ByteString, List<KeyGrant>> grantsByEpoch = new LinkedHashMap<>();
    for (KeyEpoch epoch : epochs) {
      for (Map.Entry<MemberId, ByteString> recipient : publicKeys.entrySet()) {
        ByteString wrappedKey =
            keyRing.needsGrant(epoch, recipient.getKey())
                ? wrapper.wrapKey(recipient.getValue(), epoch.id(), keyRing.getKey(epoch))
                : null;
        if (wrappedKey != null) {
          grantsByEpoch
              .computeIfAbsent(epoch.id(), id -> new ArrayList<>())
              .add(new KeyGrant(epoch.id(), recipient.getKey(), wrappedKey));
        }
      }
      if (grantsByEpoch.size() > MAX_GRANTED_EPOCH_COUNT) {
        publishEpoch(keyRing);
        return true;
      }
    }
    for (List<KeyGrant> grants : grantsByEpoch.values()) {
      for (int start = 0; start < grants.size(); start += KeyGrant.MAX_COUNT_PER_STATEMENT) {
        int end = Math.min(grants.size(), start + KeyGrant.MAX_COUNT_PER_STATEMENT);
        addImmutableStatement(
            KeyGrant.KIND,
            getLastGrantVersion() + 1,
            KeyGrant.encodeBody(grants.subList(start, end)));
      }
    }
    return false;
  }

  /** Grants the heads of {@code keyRing} that {@code member} lacks to its credential's key. */
  void publishCredentialGrants(KeyRing keyRing, Credential member) {
    ByteString publicKey = KeyWrapper.convertPublicKey(member);
    for (KeyEpoch epoch : keyRing.findUngrantedHeads(member.getMemberId())) {
      ByteString wrappedKey = wrapper.wrapKey(publicKey, epoch.id(), keyRing.getKey(epoch));
      if (wrappedKey != null) {
        KeyGrant grant = new KeyGrant(epoch.id(), member.getMemberId(), wrappedKey);
        addImmutableStatement(
            KeyGrant.CREDENTIAL_KIND,
            keyRing.getRoster().getVersion(),
            KeyGrant.encodeBody(List.of(grant)));
      }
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
  private long getLastGrantVersion() {
    return statements.getStatements(KeyGrant.KIND).stream()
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
