package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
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
public final class Attestations {
  /**
   * The key is the term. The body lists each member's id and the version of its addition, and ends
   * with the id of the first revocation that the signer has received, and a zero byte. In earlier
   * releases it ends with the list, or with the wall time of signing.
   */
  public static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "attestation 1";

  /**
   * The first roster of a member that had none at the revocation, with the key and the list of
   * {@link #KIND}. It may have a late addition, so it counts only for its signer.
   */
  public static final String FIRST_ROSTER_KIND =
      StatementSet.PRIVATE_KIND_PREFIX + "first roster 1";

  /**
   * The attestations that must omit a removed signer before its own is ignored. A single one may be
   * that of a device which the revoked administrator has added in exchange.
   */
  private static final int MIN_REMOVAL_WITNESS_COUNT = 2;

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** The zero byte distinguishes a revocation id from a timestamp by its length. */
  private static final int REVOCATION_ID_BYTES = Long.BYTES + 1;

  /** Omits each signer that had no roster with itself as a member. */
  private final Map<MemberId, AttestedRoster> rostersBySigner = new HashMap<>();

  /** Takes the {@code statements} of {@link #KIND}, and ignores the other terms and signers. */
  Attestations(List<Statement> statements, long term, Predicate<MemberId> isEligibleSigner) {
    for (Statement statement : statements) {
      MemberId signer = statement.getSignerId();
      if (signer == null || statement.key() != term || !isEligibleSigner.test(signer)) {
        continue;
      }
      AttestedRoster roster = parseRoster(statement.body());
      if (roster.versions().containsKey(signer)) {
        rostersBySigner.put(signer, roster);
      }
    }
  }

  /** Parses a body of {@link #KIND}. Ignores a suffix of an unknown length. */
  static AttestedRoster parseRoster(ByteString body) {
    Map<MemberId, Long> versions = new TreeMap<>();
    ByteBuffer buffer = body.asReadOnlyByteBuffer();
    while (buffer.remaining() >= ENTRY_BYTES) {
      versions.put(new MemberId(buffer.getLong()), buffer.getLong());
    }
    return switch (buffer.remaining()) {
      case REVOCATION_ID_BYTES -> new AttestedRoster(versions, buffer.getLong(), null);
      case Long.BYTES -> new AttestedRoster(versions, Revocation.LEGACY_ID, buffer.getLong());
      default -> new AttestedRoster(versions, Revocation.LEGACY_ID, null);
    };
  }

  public static ByteString encodeBody(Map<MemberId, Long> versionsByMember) {
    ByteBuffer body = ByteBuffer.allocate(versionsByMember.size() * ENTRY_BYTES);
    versionsByMember.forEach((member, version) -> body.putLong(member.value()).putLong(version));
    return ByteString.copyFrom(body.array());
  }

  public static ByteString encodeBody(Map<MemberId, Long> versionsByMember, long revocationId) {
    return encodeBody(versionsByMember)
        .concat(
            ByteString.copyFrom(
                ByteBuffer.allocate(REVOCATION_ID_BYTES).putLong(revocationId).array()));
  }

  public static SortedMap<MemberId, Long> parseBody(Statement statement) {
    return new TreeMap<>(parseRoster(statement.body()).versions());
  }

  /** Returns the statement of {@code kind} that {@code signer} has made for {@code term}. */
  public static @Nullable Statement findStatement(
      StatementSet source, String kind, MemberId signer, long term) {
    return source.getStatements(kind).stream()
        .filter(statement -> signer.equals(statement.getSignerId()) && statement.key() == term)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether an attestation omits {@code member}, and none has it at {@code minVersion}. */
  boolean isRefuted(MemberId member, long minVersion) {
    return rostersBySigner.values().stream()
            .anyMatch(roster -> !roster.versions().containsKey(member))
        && rostersBySigner.keySet().stream()
            .noneMatch(signer -> hasAttested(signer, member, minVersion));
  }

  /**
   * Returns whether one of {@code authorityRosters} has {@code member} at {@code minVersion}, and
   * no attestation for another revocation omits it. That revocation may precede the addition.
   */
  boolean isAttestedByAuthority(
      MemberId member, long minVersion, List<AttestedRoster> authorityRosters) {
    List<AttestedRoster> omittingRosters = new ArrayList<>(rostersBySigner.values());
    omittingRosters.addAll(authorityRosters);
    omittingRosters.removeIf(roster -> roster.hasAddition(member, minVersion));
    return authorityRosters.stream()
        .filter(roster -> roster.hasAddition(member, minVersion))
        .anyMatch(roster -> omittingRosters.stream().noneMatch(other -> other.mayPrecede(roster)));
  }

  /**
   * Returns whether {@code signer} has attested, and no chain leads from it to {@code member}. The
   * other parameters are those of {@link #findAttestedMembers}.
   */
  boolean isOmittedBy(
      MemberId signer,
      MemberId member,
      Set<MemberId> inheritedMembers,
      Map<MemberId, Long> minVersions) {
    return rostersBySigner.containsKey(signer)
        && !hasAttested(signer, member, minVersions.getOrDefault(member, 0L))
        && !followChains(Set.of(signer), inheritedMembers, minVersions).contains(member);
  }

  private boolean hasAttested(MemberId signer, MemberId member, long minVersion) {
    AttestedRoster roster = rostersBySigner.get(signer);
    return roster != null && roster.hasAddition(member, minVersion);
  }

  private Map<MemberId, Long> getVersions(MemberId signer) {
    AttestedRoster roster = rostersBySigner.get(signer);
    return roster == null ? Map.of() : roster.versions();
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
    Set<MemberId> witnesses = new HashSet<>(rostersBySigner.keySet());
    witnesses.removeIf(
        signer ->
            signer.equals(self)
                || !(inheritedMembers.contains(signer) || minVersions.containsKey(signer)));
    if (rostersBySigner.containsKey(self)) {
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
    for (MemberId signer : rostersBySigner.keySet()) {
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
      getVersions(pendingSigners.remove())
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
