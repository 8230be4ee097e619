package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rosters that members had when they learned that a term's administrator is revoked. A
 * revocation has no time, and its device chooses the versions of its changes, so only these show
 * that an addition is the earlier one. Immutable.
 */
final class Attestations {
  /** The key is the term. The body lists each member's id and the version of its addition. */
  static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "attestation 1";

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** Omits each signer that had no roster with itself as a member. */
  private final Map<MemberId, Map<MemberId, Long>> versionsBySigner = new HashMap<>();

  /** Takes the {@code statements} of {@link #KIND}, and ignores the other terms and signers. */
  Attestations(List<Statement> statements, long term, Predicate<MemberId> isEligibleSigner) {
    for (Statement statement : statements) {
      MemberId signer = statement.getSignerId();
      if (signer == null || statement.key() != term || !isEligibleSigner.test(signer)) {
        continue;
      }
      Map<MemberId, Long> versions = new HashMap<>();
      ByteBuffer body = statement.body().asReadOnlyByteBuffer();
      while (body.remaining() >= ENTRY_BYTES) {
        versions.put(new MemberId(body.getLong()), body.getLong());
      }
      if (versions.containsKey(signer)) {
        versionsBySigner.put(signer, versions);
      }
    }
  }

  static ByteString encodeBody(Map<MemberId, Long> versionsByMember) {
    ByteBuffer body = ByteBuffer.allocate(versionsByMember.size() * ENTRY_BYTES);
    versionsByMember.forEach((member, version) -> body.putLong(member.value()).putLong(version));
    return ByteString.copyFrom(body.array());
  }

  /** Returns whether there are attestations, and none has {@code member} at {@code minVersion}. */
  boolean isRefuted(MemberId member, long minVersion) {
    return !versionsBySigner.isEmpty()
        && versionsBySigner.values().stream()
            .noneMatch(versions -> versions.getOrDefault(member, -1L) >= minVersion);
  }

  /**
   * Returns the members to which a chain of attestations leads from {@code self}, or null if there
   * is no attestation. A device without one of its own takes the members on which all chains agree,
   * and prefers the chains that include it.
   *
   * @param inheritedMembers those that the appointment lists, and that need no attestation
   * @param minVersions for each other member, the version at which it was last readmitted, or 0
   */
  @Nullable Set<MemberId> findAttestedMembers(
      MemberId self, Set<MemberId> inheritedMembers, Map<MemberId, Long> minVersions) {
    if (versionsBySigner.containsKey(self)) {
      return followChains(self, inheritedMembers, minVersions);
    }
    List<Set<MemberId>> candidates = new ArrayList<>();
    for (MemberId signer : versionsBySigner.keySet()) {
      candidates.add(followChains(signer, inheritedMembers, minVersions));
    }
    if (candidates.stream().anyMatch(members -> members.contains(self))) {
      candidates.removeIf(members -> !members.contains(self));
    }
    if (candidates.isEmpty()) {
      return null;
    }
    Set<MemberId> commonMembers = new HashSet<>(candidates.get(0));
    candidates.forEach(commonMembers::retainAll);
    return commonMembers;
  }

  private Set<MemberId> followChains(
      MemberId root, Set<MemberId> inheritedMembers, Map<MemberId, Long> minVersions) {
    Set<MemberId> members = new HashSet<>(inheritedMembers);
    members.add(root);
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
