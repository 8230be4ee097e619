package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds this device's keys in a private channel's statements, and decrypts each once. It stores
 * those that were granted, because old grants are evicted and a removed member gets no new one.
 * Confined to the protocol thread.
 */
final class KeyVault {
  private static final String STATE_KEY_PREFIX = "epoch-key-";

  private final MemberId self;
  private final StatementSet statements;
  private final StateStore state;
  private final ChannelCrypto crypto;
  private final KeyWrapper wrapper;
  private final ByteString storageKey;
  private final IdentityHashMap<Statement, Optional<KeyEpoch>> parsedEpochs =
      new IdentityHashMap<>();
  private final Map<ByteString, ByteString> keys = new HashMap<>();
  private final Map<ByteString, ByteString> sealedKeys =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  /** The parents whose links in an epoch have proved true, for each epoch without a false one. */
  private final Map<ByteString, List<ByteString>> linkedParentIds = new HashMap<>();

  private final Deque<ByteString> unstoredIds = new ArrayDeque<>();

  KeyVault(
      MemberId self,
      StatementSet statements,
      StateStore state,
      ChannelCrypto crypto,
      KeyWrapper wrapper) {
    this.self = self;
    this.statements = statements;
    this.state = state;
    this.crypto = crypto;
    this.wrapper = wrapper;
    storageKey = ByteString.copyFrom(crypto.deriveSecret("storage key"));
    for (String stateKey : state.listKeys(STATE_KEY_PREFIX)) {
      byte[] envelope = state.readValue(stateKey);
      if (envelope != null) {
        addSealedKey(ByteString.copyFrom(envelope));
      }
    }
  }

  /** Takes an element of {@link #getSealedKeys}. Returns whether its key is authentic and new. */
  boolean addSealedKey(ByteString envelope) {
    ByteString id = ChannelCrypto.findEpochId(envelope.asReadOnlyByteBuffer());
    ByteString key = id == null ? null : crypto.openKey(storageKey, envelope);
    if (id == null || key == null) {
      return false;
    }
    sealedKeys.put(id, envelope);
    return keys.put(id, key) == null;
  }

  /** Returns the keys that grants have delivered, each encrypted for this device. */
  List<ByteString> getSealedKeys() {
    return new ArrayList<>(sealedKeys.values());
  }

  /**
   * Returns the present epochs, grants and keys. No grant is due to {@code uncheckedMembers}.
   *
   * @param delayedGrantSelector see {@link CredentialGrantDelay#selectDelayedGrants}
   */
  KeyRing createKeyRing(
      ChannelRoster roster,
      Set<MemberId> uncheckedMembers,
      UnaryOperator<Set<Statement>> delayedGrantSelector) {
    Map<ByteString, KeyEpoch> epochs =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    List<Statement> grantStatements = new ArrayList<>();
    for (Statement statement : statements.getItems(0, -1)) {
      if (statement.kind().equals(KeyEpoch.KIND)
          || statement.kind().equals(KeyEpoch.UNLINKED_KIND)) {
        parsedEpochs
            .computeIfAbsent(statement, key -> Optional.ofNullable(KeyEpoch.parseStatement(key)))
            .ifPresent(epoch -> epochs.put(epoch.id(), epoch));
      } else if ((statement.kind().equals(KeyGrant.KIND) || KeyGrant.isForCredential(statement))
          && (roster.isListed(statement.getSignerId()) || self.equals(statement.getSignerId()))) {
        grantStatements.add(statement);
      }
    }
    if (parsedEpochs.size() > 2 * epochs.size()) {
      parsedEpochs.clear(); // A faulty signer replaces its statements.
    }
    for (KeyEpoch epoch : epochs.values()) {
      if (epoch.creator().equals(self) && !keys.containsKey(epoch.id())) {
        addKey(epoch, epoch.deriveKey(crypto));
      }
      followLinks(epoch, epochs);
    }
    // The newest grant links most of the older keys, at a fraction of the cost of unwrapping them.
    grantStatements.sort(Comparator.comparingLong(Statement::version).reversed());
    for (Statement statement : grantStatements) {
      if (!KeyGrant.isForCredential(statement)) {
        decryptGrants(statement, roster, epochs);
      }
    }
    // A removal withdraws the credential grants, also those of a signer that has yet to learn of
    // it.
    boolean isFormerMember = roster.isListed(self) && !roster.isMember(self);
    Set<Statement> credentialGrants =
        grantStatements.stream()
            .filter(statement -> !isFormerMember && isUndecryptedCredentialGrant(statement))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    Set<Statement> delayedGrants = delayedGrantSelector.apply(credentialGrants);
    Set<ByteString> delayedIds = new HashSet<>();
    for (Statement statement : credentialGrants) {
      if (delayedGrants.contains(statement)) {
        findUsableGrants(statement, roster, epochs)
            .forEach(grant -> delayedIds.add(grant.epochId()));
      } else {
        decryptGrants(statement, roster, epochs);
      }
    }
    return new KeyRing(
        self,
        roster,
        uncheckedMembers,
        epochs,
        new HashMap<>(keys),
        new HashMap<>(linkedParentIds),
        grantStatements,
        delayedIds,
        new PostReplacements(statements, crypto));
  }

  private boolean isUndecryptedCredentialGrant(Statement statement) {
    return KeyGrant.isForCredential(statement)
        && KeyGrant.parseStatement(statement).stream().anyMatch(this::hasMissingKey);
  }

  private boolean hasMissingKey(KeyGrant grant) {
    return grant.recipient().equals(self) && !keys.containsKey(grant.epochId());
  }

  /** Returns the grants of missing keys whose epochs a listed device has declared. */
  private List<KeyGrant> findUsableGrants(
      Statement statement, ChannelRoster roster, Map<ByteString, KeyEpoch> epochs) {
    List<KeyGrant> grants = new ArrayList<>();
    for (KeyGrant grant : KeyGrant.parseStatement(statement)) {
      KeyEpoch epoch = hasMissingKey(grant) ? epochs.get(grant.epochId()) : null;
      if (epoch != null && roster.isListed(epoch.creator())) {
        grants.add(grant);
      }
    }
    return grants;
  }

  private void decryptGrants(
      Statement statement, ChannelRoster roster, Map<ByteString, KeyEpoch> epochs) {
    for (KeyGrant grant : findUsableGrants(statement, roster, epochs)) {
      KeyEpoch epoch = Objects.requireNonNull(epochs.get(grant.epochId()));
      if (addKey(epoch, unwrapKey(statement, grant))) {
        ByteString key = Objects.requireNonNull(keys.get(epoch.id()));
        sealedKeys.put(epoch.id(), crypto.sealKey(storageKey, epoch.id(), key));
        unstoredIds.add(epoch.id());
        followLinks(epoch, epochs);
      }
    }
  }

  private @Nullable ByteString unwrapKey(Statement statement, KeyGrant grant) {
    return (KeyGrant.isForCredential(statement) ? crypto.createCredentialWrapper() : wrapper)
        .unwrapKey(grant.epochId(), grant.wrappedKey());
  }

  private boolean addKey(KeyEpoch epoch, @Nullable ByteString key) {
    if (key == null || !epoch.hasKey(key)) {
      return false;
    }
    keys.put(epoch.id(), key);
    return true;
  }

  /** Decrypts the keys of the ancestors of {@code start}, if this device has its key. */
  private void followLinks(KeyEpoch start, Map<ByteString, KeyEpoch> epochs) {
    Deque<KeyEpoch> pendingEpochs = new ArrayDeque<>();
    pendingEpochs.add(start);
    while (!pendingEpochs.isEmpty()) {
      KeyEpoch epoch = pendingEpochs.remove();
      ByteString key = keys.get(epoch.id());
      if (key == null || linkedParentIds.containsKey(epoch.id())) {
        continue;
      }
      List<ByteString> parentIds = epoch.getParentIds();
      boolean hasTrueLinks = true;
      for (int index = 0; index < parentIds.size(); index++) {
        KeyEpoch parent = epochs.get(parentIds.get(index));
        boolean wasKnown = keys.containsKey(parentIds.get(index));
        if (parent == null || !addKey(parent, crypto.openKey(key, epoch.links().get(index)))) {
          hasTrueLinks = false;
        } else if (!wasKnown) {
          pendingEpochs.add(parent);
        }
      }
      if (hasTrueLinks) {
        linkedParentIds.put(epoch.id(), parentIds);
      }
    }
  }

  /** Writes the keys that grants have delivered since the last call. */
  void storeKeys() {
    while (!unstoredIds.isEmpty()) {
      ByteString id = unstoredIds.getFirst();
      state.writeValue(
          STATE_KEY_PREFIX + Identifiers.formatHex(id.asReadOnlyByteBuffer().getLong()),
          Objects.requireNonNull(sealedKeys.get(id)).toByteArray());
      unstoredIds.removeFirst();
    }
  }
}
