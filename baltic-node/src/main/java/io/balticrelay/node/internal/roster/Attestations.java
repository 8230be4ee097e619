package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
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

  private boolean hasAttested(MemberId signer, MemberId member, long minVersion) {
    AttestedRoster roster = rostersBySigner.get(signer);
    return roster != null && roster.hasAddition(member, minVersion);
  }

  /**
   * Returns the members' rosters that void each addition which they omit.
   *
   * @param members those that the administrator has not removed
   * @param firstRoster the own statement of {@link #FIRST_ROSTER_KIND}. It may be incomplete, so it
   *     counts only until one of its members has attested.
   */
  List<AttestedRoster> selectRosters(
      Set<MemberId> members,
      List<AttestedRoster> authorityRosters,
      @Nullable Statement firstRoster) {
    List<AttestedRoster> rosters = new ArrayList<>();
    Set<MemberId> signers = new HashSet<>();
    rostersBySigner.forEach(
        (signer, roster) -> {
          if (members.contains(signer) || !isRemovalWitnessed(signer, members, authorityRosters)) {
            rosters.add(roster);
            signers.add(signer);
          }
        });
    if (firstRoster != null && Collections.disjoint(parseBody(firstRoster).keySet(), signers)) {
      rosters.add(parseRoster(firstRoster.body()));
    }
    return rosters;
  }

  /** Returns whether the removal of {@code signer} is attested to precede the revocation. */
  private boolean isRemovalWitnessed(
      MemberId signer, Set<MemberId> members, List<AttestedRoster> authorityRosters) {
    return authorityRosters.stream().noneMatch(roster -> roster.hasAddition(signer, 0))
        && rostersBySigner.keySet().stream()
                .filter(witness -> members.contains(witness) && !hasAttested(witness, signer, 0))
                .count()
            >= MIN_REMOVAL_WITNESS_COUNT;
  }
}
