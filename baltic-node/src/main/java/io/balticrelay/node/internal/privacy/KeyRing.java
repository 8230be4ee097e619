package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The graph of a private channel's epochs, and the keys that this device has of them. Immutable.
 *
 * <p>An epoch is <i>shareable</i> if this device has its key and all its ancestors, and none of
 * them excludes a device that this roster still has as a member. Only those are granted or linked,
 * so a member that lacks a removal passes on no key that excludes the removed device.
 */
final class KeyRing {
  private final MemberId self;
  private final ChannelRoster roster;
  private final Set<MemberId> uncheckedMembers;
  private final PostReplacements replacements;
  private final Map<ByteString, KeyEpoch> epochs;
  private final Map<ByteString, ByteString> keys;
  private final Map<ByteString, List<ByteString>> parentIds = new HashMap<>();
  private final Map<ByteString, List<ByteString>> childIds = new HashMap<>();

  /** The shareable epochs that no other one links. Their keys lead to all shareable keys. */
  private final List<KeyEpoch> heads = new ArrayList<>();

  /** The own shareable epochs that no other own one links, so that no false grant hides them. */
  private final List<KeyEpoch> ownHeads = new ArrayList<>();

  /** The shareable epochs that have exactly this roster's scope, heads first. */
  private final List<KeyEpoch> currentEpochs = new ArrayList<>();

  private final Set<ByteString> shareableIds = new LinkedHashSet<>();
  private final Set<ByteString> awaitedIds;

  /** The statement that this device relies on, for each epoch and recipient. */
  private final Map<ByteString, Map<MemberId, Statement>> grants = new HashMap<>();

  /** Like {@link #grants}, for {@link KeyGrant#CREDENTIAL_KIND}. */
  private final Map<ByteString, Map<MemberId, Statement>> credentialGrants = new HashMap<>();

  /**
   * Takes the {@code linkedParentIds} of the epochs whose links this device has verified, and the
   * {@code delayedIds} of those whose grants it has yet to decrypt.
   */
  KeyRing(
      MemberId self,
      ChannelRoster roster,
      Set<MemberId> uncheckedMembers,
      Map<ByteString, KeyEpoch> epochs,
      Map<ByteString, ByteString> keys,
      Map<ByteString, List<ByteString>> linkedParentIds,
      List<Statement> grantStatements,
      Set<ByteString> delayedIds,
      PostReplacements replacements) {
    this.replacements = replacements;
    this.self = self;
    this.roster = roster;
    this.uncheckedMembers = uncheckedMembers;
    this.epochs = epochs;
    this.keys = keys;
    Set<ByteString> restrictedIds = new HashSet<>();
    Set<ByteString> grantableIds = new HashSet<>(delayedIds);
    for (KeyEpoch epoch : epochs.values()) {
      List<ByteString> ids = epoch.getParentIds();
      parentIds.put(epoch.id(), ids);
      ids.forEach(id -> childIds.computeIfAbsent(id, key -> new ArrayList<>(1)).add(epoch.id()));
      if (!epochs.keySet().containsAll(ids) || !roster.isWithinScope(epoch.scope())) {
        restrictedIds.add(epoch.id());
      }
      if (roster.isMember(epoch.creator())) {
        grantableIds.add(epoch.id());
      }
    }
    shareableIds.addAll(epochs.keySet());
    shareableIds.retainAll(keys.keySet());
    shareableIds.removeAll(findReachableIds(restrictedIds, childIds));
    findHeads(linkedParentIds);
    grantStatements.forEach(statement -> indexGrants(statement, grantableIds));
    grantableIds.removeAll(keys.keySet());
    awaitedIds = findReachableIds(grantableIds, parentIds);
    awaitedIds.removeAll(keys.keySet());
  }

  private void findHeads(Map<ByteString, List<ByteString>> linkedParentIds) {
    Set<ByteString> linkedIds = new HashSet<>();
    Set<ByteString> ownLinkedIds = new HashSet<>();
    for (ByteString id : shareableIds) {
      List<ByteString> ids = linkedParentIds.getOrDefault(id, List.of());
      linkedIds.addAll(ids);
      if (getEpoch(id).creator().equals(self)) {
        ownLinkedIds.addAll(ids);
      }
    }
    Set<ByteString> ownAncestorIds = findReachableIds(ownLinkedIds, linkedParentIds);
    ByteString scopeHash = roster.computeScope().computeHash();
    for (ByteString id : shareableIds) {
      KeyEpoch epoch = getEpoch(id);
      boolean isOwn = epoch.creator().equals(self);
      if (!linkedIds.contains(id)) {
        heads.add(epoch);
      }
      if (isOwn && !ownAncestorIds.contains(id)) {
        ownHeads.add(epoch);
      }
      if (epoch.scopeHash().equals(scopeHash) && (isOwn || roster.isMember(epoch.creator()))) {
        currentEpochs.add(linkedIds.contains(id) ? currentEpochs.size() : 0, epoch);
      }
    }
  }

  /** Adds to {@code grantableIds} the epochs whose key another member has been granted. */
  private void indexGrants(Statement statement, Set<ByteString> grantableIds) {
    MemberId signer = statement.getSignerId();
    for (KeyGrant grant : KeyGrant.parseStatement(statement)) {
      KeyEpoch epoch = epochs.get(grant.epochId());
      if (epoch == null) {
        continue;
      }
      if (!grant.recipient().equals(self)
          && roster.isMember(grant.recipient())
          && roster.isListed(epoch.creator())) {
        grantableIds.add(epoch.id());
      }
      // Another member's false grant must not suppress the creator's.
      if (self.equals(signer) || (!epoch.creator().equals(self) && roster.isMember(signer))) {
        boolean isPreferred = self.equals(signer) || epoch.creator().equals(signer);
        (KeyGrant.isForCredential(statement) ? credentialGrants : grants)
            .computeIfAbsent(epoch.id(), id -> new TreeMap<>())
            .merge(grant.recipient(), statement, (known, added) -> isPreferred ? added : known);
      }
    }
  }

  /** Returns {@code startIds} and all ids to which {@code edges} lead from them. */
  static Set<ByteString> findReachableIds(
      Collection<ByteString> startIds, Map<ByteString, List<ByteString>> edges) {
    Set<ByteString> reachedIds = new LinkedHashSet<>(startIds);
    Deque<ByteString> pendingIds = new ArrayDeque<>(reachedIds);
    while (!pendingIds.isEmpty()) {
      for (ByteString id : edges.getOrDefault(pendingIds.remove(), List.of())) {
        if (reachedIds.add(id)) {
          pendingIds.add(id);
        }
      }
    }
    return reachedIds;
  }

  private KeyEpoch getEpoch(ByteString id) {
    return Objects.requireNonNull(epochs.get(id));
  }

  ChannelRoster getRoster() {
    return roster;
  }

  PostReplacements getReplacements() {
    return replacements;
  }

  /** Returns the replacement of {@code post} if it has one and its own key is missing. */
  Post selectCiphertext(MemberId author, Post post) {
    Post replacement =
        keys.containsKey(ChannelCrypto.findEpochId(post.payload()))
            ? null
            : replacements.findReplacement(author, post);
    return replacement == null ? post : replacement;
  }

  boolean hasAnyEpoch() {
    return !epochs.isEmpty();
  }

  boolean hasEpoch(ByteString epochId) {
    return epochs.containsKey(epochId);
  }

  /** Returns whether a key is missing that a member or a removed creator can still grant. */
  boolean mayReceiveKey() {
    return !awaitedIds.isEmpty()
        || epochs.values().stream()
            .anyMatch(
                epoch ->
                    !keys.containsKey(epoch.id())
                        && roster.isListed(epoch.creator())
                        && !roster.isRevoked(epoch.creator()));
  }

  List<KeyEpoch> getHeads() {
    return heads;
  }

  List<KeyEpoch> getOwnHeads() {
    return ownHeads;
  }

  @Nullable ByteString findKey(ByteString epochId) {
    return keys.get(epochId);
  }

  ByteString getKey(KeyEpoch epoch) {
    return Objects.requireNonNull(keys.get(epoch.id()));
  }

  /** Returns the epoch under which this device encrypts now, or null if it must rotate first. */
  @Nullable KeyEpoch findCurrentEpoch() {
    return currentEpochs.isEmpty() ? null : currentEpochs.get(0);
  }

  boolean isCurrent(ByteString epochId) {
    return currentEpochs.stream().anyMatch(epoch -> epoch.id().equals(epochId));
  }

  /** Returns the epochs whose key this device lacks, and some member can still grant. */
  Set<ByteString> getAwaitedIds() {
    return awaitedIds;
  }

  boolean needsGrant(KeyEpoch epoch, MemberId member) {
    return !uncheckedMembers.contains(member) && lacksGrant(epoch, member);
  }

  private boolean lacksGrant(KeyEpoch epoch, MemberId member) {
    return roster.isMember(member)
        && !member.equals(self)
        && !member.equals(epoch.creator())
        && !grants.getOrDefault(epoch.id(), Map.of()).containsKey(member);
  }

  /** Returns the heads whose keys {@code member} gets from no grant that this device knows. */
  List<KeyEpoch> findUngrantedHeads(MemberId member) {
    List<KeyEpoch> ungranted = new ArrayList<>(heads);
    ungranted.removeIf(head -> !isUngranted(head, member));
    return ungranted;
  }

  /** Returns whether {@code member} has no grant of either kind for {@code epoch}. */
  boolean isUngranted(KeyEpoch epoch, MemberId member) {
    return lacksGrant(epoch, member)
        && !credentialGrants.getOrDefault(epoch.id(), Map.of()).containsKey(member);
  }

  /** Returns the roster's exclusions that a child of {@code parents} would not inherit. */
  SortedMap<MemberId, Long> findNewExclusions(List<ByteString> parents) {
    KeyEpoch.Scope scope = roster.computeScope();
    SortedMap<MemberId, Long> exclusions = new TreeMap<>(scope.exclusions());
    for (ByteString id : findReachableIds(parents, parentIds)) {
      KeyEpoch.Scope inherited = getEpoch(id).scope();
      if (inherited.term() == scope.term()) {
        inherited
            .exclusions()
            .forEach(
                (member, version) ->
                    exclusions.computeIfPresent(member, (key, own) -> own > version ? own : null));
      }
    }
    return exclusions;
  }

  /**
   * Returns the statements by which each member gets the keys of {@code epochIds} and their
   * ancestors.
   */
  List<Statement> findKeyStatements(Collection<ByteString> epochIds) {
    Set<Statement> statements = new LinkedHashSet<>();
    List<ByteString> grantedIds = new ArrayList<>();
    for (ByteString id : findReachableIds(epochIds, childIds)) {
      if (shareableIds.contains(id) || (epochIds.contains(id) && epochs.containsKey(id))) {
        grantedIds.add(id);
        statements.add(getEpoch(id).statement());
        Map<MemberId, Statement> grantsByMember =
            new TreeMap<>(credentialGrants.getOrDefault(id, Map.of()));
        // The signers withdraw those of former members.
        grantsByMember.keySet().removeIf(member -> !roster.isMember(member));
        grantsByMember.putAll(grants.getOrDefault(id, Map.of()));
        statements.addAll(grantsByMember.values());
      }
    }
    // A member opens no link to an epoch that it lacks, and passes on no descendant of one.
    for (ByteString id : findReachableIds(grantedIds, parentIds)) {
      if (epochs.containsKey(id)) {
        statements.add(getEpoch(id).statement());
      }
    }
    return new ArrayList<>(statements);
  }
}
