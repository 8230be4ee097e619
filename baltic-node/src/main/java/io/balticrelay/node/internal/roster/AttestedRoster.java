package io.balticrelay.node.internal.roster;

import io.balticrelay.protocol.identity.MemberId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The additions that a member or the authority had before one revocation of their signer.
 *
 * @param versions the version of each member's addition
 * @param legacyTimestampMillis the signer's wall time, which only earlier releases have signed
 */
record AttestedRoster(
    Map<MemberId, Long> versions, long revocationId, @Nullable Long legacyTimestampMillis) {
  boolean hasAddition(MemberId member, long minVersion) {
    return versions.getOrDefault(member, -1L) >= minVersion;
  }

  /**
   * Returns whether this roster may belong to an earlier revocation than {@code other}. Two
   * attestations of earlier releases keep their stored order, so that an upgrade changes no roster.
   */
  boolean mayPrecede(AttestedRoster other) {
    return (legacyTimestampMillis != null && other.legacyTimestampMillis != null)
        ? legacyTimestampMillis < other.legacyTimestampMillis
        : revocationId != other.revocationId;
  }
}
