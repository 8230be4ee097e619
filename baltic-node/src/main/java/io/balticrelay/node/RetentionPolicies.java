package io.balticrelay.node;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.codec.StatementText;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.PolicyRecord;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The text form of a retention policy, in which an operator passes it to any follower. */
public final class RetentionPolicies {
  /** Older policies stay replaced by the records that have named them. */
  private static final int MAX_REPLACED_COUNT = 32;

  private RetentionPolicies() {}

  /**
   * Returns a signed policy for {@link BalticNode#applyRetention}, in URL-safe base64. It is
   * ordered by its version alone, unless the authority's directory has recorded a policy of the
   * channel.
   *
   * @param channel the exact name; see {@link ChannelNames#normalizeName}
   * @param dayCount how long each member holds a message, or 0 to turn retention off
   * @param version must exceed {@link HistoryFloor#retentionVersion}
   */
  public static String signPolicy(Authority authority, String channel, int dayCount, long version) {
    ChannelId id = ChannelId.fromName(channel);
    if (!authority.readPolicies(id).isEmpty()) {
      return signPolicy(authority, channel, dayCount, version, Map.of());
    }
    return StatementText.formatStatement(
        new RetentionPolicy(version, dayCount).signStatement(id, createSigner(authority)));
  }

  /**
   * Returns a signed policy that replaces {@code knownPolicies} and those that the authority's
   * directory has recorded. Until a later policy replaces it so, no shorter one overrides it,
   * whatever its version.
   *
   * @param knownPolicies {@link HistoryFloor#recordedPolicies} of a follower
   */
  public static String signPolicy(
      Authority authority,
      String channel,
      int dayCount,
      long version,
      Map<Long, Integer> knownPolicies) {
    RetentionPolicy policy = new RetentionPolicy(version, dayCount);
    ChannelId id = ChannelId.fromName(channel);
    TreeMap<Long, Integer> policies = new TreeMap<>(authority.readPolicies(id));
    policies.putAll(knownPolicies);
    policies.remove(version);
    while (policies.size() > MAX_REPLACED_COUNT) {
      policies.pollFirstEntry();
    }
    Statement statement =
        PolicyRecord.signPolicy(policy, policies.keySet(), id, createSigner(authority));
    policies.put(version, dayCount);
    authority.writePolicies(id, policies);
    return StatementText.formatStatement(statement);
  }

  private static Function<byte[], byte[]> createSigner(Authority authority) {
    return subject -> authority.signStatement(Statement.SIGNATURE_KIND, subject);
  }
}
