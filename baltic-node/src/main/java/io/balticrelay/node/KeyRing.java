package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The epochs of a private channel, and the keys that this device has of them. Immutable. */
final class KeyRing {
  private final ChannelRoster roster;
  private final Map<ByteString, KeyEpoch> epochs =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final Map<ByteString, ByteString> keys = new HashMap<>();

  /** The other recipients of each epoch's grants. */
  private final Map<ByteString, Set<MemberId>> recipients = new HashMap<>();

  /** Like {@link #recipients}, for the grants that present members have signed. */
  private final Map<ByteString, Set<MemberId>> confirmedRecipients = new HashMap<>();

  /** Takes over the keys of {@code previous}, which saves decrypting them again. */
  KeyRing(
      MemberId self,
      ChannelRoster roster,
      StatementSet statements,
      ChannelCrypto crypto,
      KeyWrapper wrapper,
      @Nullable KeyRing previous) {
    this.roster = roster;
    for (Statement statement : statements.getStatements(KeyEpoch.KIND)) {
      KeyEpoch epoch = KeyEpoch.parseStatement(statement);
      if (epoch != null && roster.isListed(epoch.creator())) {
        epochs.put(epoch.id(), epoch);
        if (epoch.creator().equals(self)) {
          addKey(epoch, deriveOwnKey(crypto, epoch.scope()));
        } else if (previous != null) {
          addKey(epoch, previous.findKey(epoch.id()));
        }
      }
    }
    for (Statement statement : statements.getStatements(KeyGrant.KIND)) {
      for (KeyGrant grant : KeyGrant.parseStatement(statement)) {
        KeyEpoch epoch = epochs.get(grant.epochId());
        if (epoch == null || !roster.isListed(statement.getSignerId())) {
          continue;
        }
        if (!grant.recipient().equals(self)) {
          addRecipient(recipients, grant);
        }
        // Another member's false grant must not suppress the creator's.
        MemberId signer = statement.getSignerId();
        if (epoch.creator().equals(self) ? self.equals(signer) : roster.isMember(signer)) {
          addRecipient(confirmedRecipients, grant);
        }
        if (grant.recipient().equals(self) && !keys.containsKey(epoch.id())) {
          addKey(epoch, wrapper.unwrapKey(epoch.id(), grant.wrappedKey()));
        }
      }
    }
  }

  /** A creator derives its key, so it needs no grant, even after the loss of its store. */
  static ByteString deriveOwnKey(ChannelCrypto crypto, KeyEpoch.Scope scope) {
    return ByteString.copyFrom(
        crypto.deriveSecret("epoch key", WireWriter.encodeValue(scope::writeTo)));
  }

  private void addKey(KeyEpoch epoch, @Nullable ByteString key) {
    if (key != null && epoch.hasKey(key)) {
      keys.put(epoch.id(), key);
    }
  }

  private static void addRecipient(Map<ByteString, Set<MemberId>> index, KeyGrant grant) {
    index.computeIfAbsent(grant.epochId(), id -> new HashSet<>()).add(grant.recipient());
  }

  ChannelRoster getRoster() {
    return roster;
  }

  Collection<KeyEpoch> getEpochs() {
    return epochs.values();
  }

  @Nullable ByteString findKey(ByteString epochId) {
    return keys.get(epochId);
  }

  /** Returns the epochs under which this device may encrypt now, ordered by id. */
  List<ByteString> findCurrentEpochIds() {
    KeyEpoch.Scope scope = roster.computeScope();
    List<ByteString> ids = new ArrayList<>();
    for (KeyEpoch epoch : epochs.values()) {
      if (epoch.scope().equals(scope)
          && roster.isMember(epoch.creator())
          && keys.containsKey(epoch.id())) {
        ids.add(epoch.id());
      }
    }
    return ids;
  }

  /** Returns whether this device lacks a key that some member can still grant. */
  boolean isAwaited(ByteString epochId) {
    KeyEpoch epoch = epochs.get(epochId);
    return epoch != null
        && !keys.containsKey(epochId)
        && (roster.isMember(epoch.creator())
            || recipients.getOrDefault(epochId, Set.of()).stream().anyMatch(roster::isMember));
  }

  int countAwaitedKeys() {
    return (int) epochs.keySet().stream().filter(this::isAwaited).count();
  }

  boolean needsGrant(KeyEpoch epoch, MemberId member) {
    return roster.isInScope(member, epoch.scope())
        && !member.equals(epoch.creator())
        && !confirmedRecipients.getOrDefault(epoch.id(), Set.of()).contains(member);
  }
}
