package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rosters that members had when they learned that a term's administrator is revoked. A
 * revocation has no time, and its device chooses the versions of its changes, so only these show
 * that an addition is the earlier one. Immutable.
 */
final class Attestations {
  /**
   * The key is the term. The body lists each member's id and the version of its addition, and ends
   * with the wall time of signing. Earlier builds omit and ignore that time.
   */
  static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "attestation 1";

  /**
   * The first roster of a member that had none at the revocation, with the key and the list of
   * {@link #KIND}. It may have a late addition, so it counts only for its signer.
   */
  static final String FIRST_ROSTER_KIND = StatementSet.PRIVATE_KIND_PREFIX + "first roster 1";

  /**
   * The attestations that must omit a removed signer before its own is ignored. A single one may be
   * that of a device which the revoked administrator has added in exchange.
   */
  private static final int MIN_REMOVAL_WITNESS_COUNT = 2;

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** Omits each signer that had no roster with itself as a member. */
  private final Map<MemberId, Map<MemberId, Long>> versionsBySigner = new HashMap<>();

  private final Map<MemberId, Long> timestampsBySigner = new HashMap<>();

  /** Takes the {@code statements} of {@link #KIND}, and ignores the other terms and signers. */
  Attestations(List<Statement> statements, long term, Predicate<MemberId> isEligibleSigner) {
    for (Statement statement : statements) {
      MemberId signer = statement.getSignerId();
      if (signer == null || statement.key() != term || !isEligibleSigner.test(signer)) {
        continue;
      }
      Map<MemberId, Long> versions = parseBody(statement);
      if (versions.containsKey(signer)) {
        versionsBySigner.put(signer, versions);
        ByteString body = statement.body();
        if (body.size() % ENTRY_BYTES == Long.BYTES) {
          timestampsBySigner.put(
              signer, body.substring(body.size() - Long.BYTES).asReadOnlyByteBuffer().getLong());
        }
      }
    }
  }

  static ByteString encodeBody(Map<MemberId, Long> versionsByMember) {
    ByteBuffer body = ByteBuffer.allocate(versionsByMember.size() * ENTRY_BYTES);
    versionsByMember.forEach((member, version) -> body.putLong(member.value()).putLong(version));
    return ByteString.copyFrom(body.array());
  }

  static ByteString encodeBody(Map<MemberId, Long> versionsByMember, long timestampMillis) {
    return encodeBody(versionsByMember)
        .concat(
            ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(timestampMillis).array()));
  }

  static SortedMap<MemberId, Long> parseBody(Statement statement) {
    SortedMap<MemberId, Long> versions = new TreeMap<>();
    ByteBuffer body = statement.body().asReadOnlyByteBuffer();
    while (body.remaining() >= ENTRY_BYTES) {
      versions.put(new MemberId(body.getLong()), body.getLong());
    }
    return versions;
  }

  /** Returns the statement of {@code kind} that {@code signer} has made for {@code term}. */
  static @Nullable Statement findStatement(
      StatementSet source, String kind, MemberId signer, long term) {
    return source.getStatements(kind).stream()
        .filter(statement -> signer.equals(statement.getSignerId()) && statement.key() == term)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether an attestation omits {@code member}, and none has it at {@code minVersion}. */
  boolean isRefuted(MemberId member, long minVersion) {
    return versionsBySigner.values().stream().anyMatch(versions -> !versions.containsKey(member))
        && versionsBySigner.keySet().stream()
            .noneMatch(signer -> hasAttested(signer, member, minVersion));
  }

  /**
   * Returns whether a signer knew of the revocation before {@code timestampMillis}, and did not
   * have {@code member} at {@code minVersion} then.
   */
  boolean isOmittedBefore(MemberId member, long minVersion, long timestampMillis) {
    return timestampsBySigner.entrySet().stream()
        .anyMatch(
            signer ->
                signer.getValue() < timestampMillis
                    && !hasAttested(signer.getKey(), member, minVersion));
  }

  private boolean hasAttested(MemberId signer, MemberId member, long minVersion) {
    return versionsBySigner.getOrDefault(signer, Map.of()).getOrDefault(member, -1L) >= minVersion;
  }

  /**
   * Returns the members to which a chain of attestations leads from {@code self}. It omits {@code
   * self} if other members have attested, and all of them refuse it.
   *
   * @param inheritedMembers those that the authority lists, and that need no member's attestation
   * @param minVersions for each other member, the version at which it was last readmitted, or 0
   * @param firstRoster the own statement of {@link #FIRST_ROSTER_KIND}, which limits the result of
   *     a device without an attestation
   */
  Set<MemberId> findAttestedMembers(
      MemberId self,
      Set<MemberId> inheritedMembers,
      Map<MemberId, Long> minVersions,
      @Nullable Statement firstRoster) {
    Set<MemberId> witnesses = new HashSet<>(versionsBySigner.keySet());
    witnesses.removeIf(
        signer ->
            signer.equals(self)
                || !(inheritedMembers.contains(signer) || minVersions.containsKey(signer)));
    if (versionsBySigner.containsKey(self)) {
      Set<MemberId> members = followChains(Set.of(self), inheritedMembers, minVersions);
      long minVersion = minVersions.getOrDefault(self, 0L);
      if (!Collections.disjoint(witnesses, members)
          && witnesses.stream().noneMatch(witness -> hasAttested(witness, self, minVersion))) {
        members.remove(self);
      }
      return members;
    }
    Set<MemberId> members = findCommonMembers(self, witnesses, inheritedMembers, minVersions);
    if (firstRoster != null) {
      Map<MemberId, Long> firstVersions = parseBody(firstRoster);
      firstVersions
          .entrySet()
          .removeIf(
              entry -> entry.getValue() < minVersions.getOrDefault(entry.getKey(), Long.MAX_VALUE));
      members.retainAll(followChains(firstVersions.keySet(), inheritedMembers, minVersions));
    }
    return members;
  }

  /**
   * Returns the members on which all chains agree, and prefers the chains that include {@code
   * self}.
   *
   * @param witnesses the signers that the administrator has not removed
   */
  private Set<MemberId> findCommonMembers(
      MemberId self,
      Set<MemberId> witnesses,
      Set<MemberId> inheritedMembers,
      Map<MemberId, Long> minVersions) {
    List<Set<MemberId>> candidates = new ArrayList<>();
    for (MemberId signer : versionsBySigner.keySet()) {
      if (witnesses.contains(signer)
          || witnesses.stream().filter(witness -> !hasAttested(witness, signer, 0)).count()
              < MIN_REMOVAL_WITNESS_COUNT) {
        candidates.add(followChains(Set.of(signer), inheritedMembers, minVersions));
      }
    }
    if (candidates.stream().anyMatch(members -> members.contains(self))) {
      candidates.removeIf(members -> !members.contains(self));
    }
    Set<MemberId> commonMembers = new HashSet<>(minVersions.keySet());
    candidates.forEach(commonMembers::retainAll);
    return commonMembers;
  }

  private Set<MemberId> followChains(
      Set<MemberId> roots, Set<MemberId> inheritedMembers, Map<MemberId, Long> minVersions) {
    Set<MemberId> members = new HashSet<>(inheritedMembers);
    members.addAll(roots);
    Deque<MemberId> pendingSigners = new ArrayDeque<>(members);
    while (!pendingSigners.isEmpty()) {
      versionsBySigner
          .getOrDefault(pendingSigners.remove(), Map.of())
          .forEach(
              (member, version) -> {
                Long minVersion = minVersions.get(member);
                if (minVersion != null && version >= minVersion && members.add(member)) {
                  pendingSigners.add(member);
                }
              });
    }
    return members;
  }
}
