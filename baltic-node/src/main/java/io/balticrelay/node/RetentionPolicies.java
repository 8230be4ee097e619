package io.balticrelay.node;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.codec.StatementText;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.RetentionPolicy;

/** The text form of a retention policy, in which an operator passes it to any follower. */
public final class RetentionPolicies {
  private RetentionPolicies() {}

  /**
   * Returns a signed policy for {@link BalticNode#applyRetention}, in URL-safe base64.
   *
   * @param channel the exact name; see {@link ChannelNames#normalizeName}
   * @param dayCount how long each member holds a message, or 0 to turn retention off
   * @param version must exceed {@link HistoryFloor#retentionVersion}
   */
  public static String signPolicy(Authority authority, String channel, int dayCount, long version) {
    Statement policy =
        new RetentionPolicy(version, dayCount)
            .signStatement(
                ChannelId.fromName(channel),
                subject -> authority.signStatement(Statement.SIGNATURE_KIND, subject));
    return StatementText.formatStatement(policy);
  }
}
