package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Signs this device's statements in a private channel. Confined to the protocol thread. */
final class KeyPublisher {
  private static final String PUBLIC_KEY_KIND = "private public key 1";

  /** An upper bound on the encoded size of a statement without its body. */
  private static final int STATEMENT_OVERHEAD_BYTES = 224;

  /** Leaves quota for roster changes, and for statements that a lost store has forgotten. */
  private static final int OWN_EPOCH_QUOTA_BYTES = StatementSet.MAX_BYTES_PER_SIGNER * 7 / 8;

  /** Granting the history must not take the quota that rotations need. */
  private static final int OTHER_EPOCH_QUOTA_BYTES = StatementSet.MAX_BYTES_PER_SIGNER / 2;

  private final ChannelId channel;
  private final StatementSet statements;
  private final Authenticator authenticator;
  private final KeyWrapper wrapper;
  private final MemberId self;

  KeyPublisher(
      ChannelId channel, StatementSet statements, Authenticator authenticator, KeyWrapper wrapper) {
    this.channel = channel;
    this.statements = statements;
    this.authenticator = authenticator;
    this.wrapper = wrapper;
    this.self = authenticator.getCredential().getMemberId();
  }

  void publishPublicKey() {
    if (statements.getStatements(PUBLIC_KEY_KIND).stream().noneMatch(this::isOwn)) {
      addStatement(PUBLIC_KEY_KIND, 0, 0, wrapper.getPublicKey());
    }
  }

  void publishMember(MemberId member, long version, boolean isMember) {
    addStatement(
        ChannelRoster.MEMBER_KIND,
        member.value(),
        version,
        isMember ? ChannelRoster.ADDITION : ByteString.EMPTY);
  }

  /** Declares an epoch, provided that the quota also covers {@code memberCount} grants. */
  void publishEpoch(ByteString key, KeyEpoch.Scope scope, int memberCount) {
    ByteString body = KeyEpoch.encodeBody(key, scope);
    if (countPossibleGrants(OWN_EPOCH_QUOTA_BYTES - STATEMENT_OVERHEAD_BYTES - body.size())
        < memberCount) {
      throw createQuotaException("another member must post first, which rotates the key");
    }
    addImmutableStatement(KeyEpoch.KIND, body);
  }

  /** Signs the missing grants of the own epochs, or else those of the other members' epochs. */
  void publishGrants(KeyRing keyRing, boolean isForOwnEpochs) {
    int remainingCount =
        countPossibleGrants(isForOwnEpochs ? OWN_EPOCH_QUOTA_BYTES : OTHER_EPOCH_QUOTA_BYTES);
    Map<MemberId, ByteString> publicKeys = findPublicKeys();
    List<ByteString> currentIds = keyRing.findCurrentEpochIds();
    List<KeyEpoch> epochs = new ArrayList<>(keyRing.getEpochs());
    epochs.removeIf(epoch -> epoch.creator().equals(self) != isForOwnEpochs);
    epochs.sort(Comparator.comparing(epoch -> !currentIds.contains(epoch.id())));
    List<KeyGrant> grants = new ArrayList<>();
    for (KeyEpoch epoch : epochs) {
      ByteString key = keyRing.findKey(epoch.id());
      for (Map.Entry<MemberId, ByteString> recipient : publicKeys.entrySet()) {
        if (key != null
            && grants.size() < remainingCount
            && keyRing.needsGrant(epoch, recipient.getKey())) {
          ByteString wrappedKey = wrapper.wrapKey(recipient.getValue(), epoch.id(), key);
          if (wrappedKey != null) {
            grants.add(new KeyGrant(epoch.id(), recipient.getKey(), wrappedKey));
          }
        }
      }
    }
    for (int start = 0; start < grants.size(); start += KeyGrant.MAX_COUNT_PER_STATEMENT) {
      int end = Math.min(grants.size(), start + KeyGrant.MAX_COUNT_PER_STATEMENT);
      addImmutableStatement(KeyGrant.KIND, KeyGrant.encodeBody(grants.subList(start, end)));
    }
  }

  private Map<MemberId, ByteString> findPublicKeys() {
    Map<MemberId, ByteString> publicKeys = new TreeMap<>();
    for (Statement statement : statements.getStatements(PUBLIC_KEY_KIND)) {
      MemberId signer = statement.getSignerId();
      if (signer != null && !signer.equals(self)) {
        publicKeys.put(signer, statement.body());
      }
    }
    return publicKeys;
  }

  private int countPossibleGrants(int quotaBytes) {
    int freeBytes = quotaBytes - STATEMENT_OVERHEAD_BYTES;
    for (Statement statement : statements.getItems(0, -1)) {
      freeBytes -= isOwn(statement) ? STATEMENT_OVERHEAD_BYTES + statement.body().size() : 0;
    }
    return freeBytes / KeyGrant.ENCODED_BYTES;
  }

  private boolean isOwn(Statement statement) {
    return self.equals(statement.getSignerId());
  }

  /** The key is the body's hash, so that a device with a lost store replaces nothing. */
  private void addImmutableStatement(String kind, ByteString body) {
    addStatement(kind, Identifiers.hashToLong(body.toByteArray()), 0, body);
  }

  private void addStatement(String kind, long key, long version, ByteString body) {
    Statement statement = Statement.sign(authenticator, channel, kind, key, version, body);
    StatementSet.AddResult result = statements.addStatement(statement);
    if (result == StatementSet.AddResult.OVER_QUOTA) {
      throw createQuotaException("the authority can appoint another administrator");
    } else if (result == StatementSet.AddResult.FORGED) {
      throw new BalticException(
          BalticException.Reason.KEY_UNAVAILABLE,
          "device.key does not match this device's credential");
    }
  }

  private static BalticException createQuotaException(String remedy) {
    return new BalticException(
        BalticException.Reason.KEY_UNAVAILABLE,
        "this device has used its quota of "
            + StatementSet.MAX_BYTES_PER_SIGNER
            + " statement bytes in the channel; "
            + remedy);
  }
}
