package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.DependencyCipher;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.Map;

/** The statements of {@link LengthPublisher}. Channels are identified as in headers. */
public final class SavedLengths {
  static final String KIND = Statement.SHARED_KIND_PREFIX + "saved lengths 1";

  /** The kind that earlier releases signed for one channel. */
  private static final String PREVIOUS_KIND = "saved lengths 1";

  private SavedLengths() {}

  /** Returns the signer's saved lengths, or none if {@code statement} is of another kind. */
  public static Map<ChannelId, Long> decodeStatement(Statement statement, PrivacyPolicy policy) {
    MemberId signer = statement.getSignerId();
    return signer == null
        ? Map.of()
        : createCipher(policy, signer, statement.key(), statement.version())
            .decryptLengths(decodeBody(statement));
  }

  public static boolean hasEncryptedLength(Statement statement) {
    return DependencyCipher.hasEncryptedLength(decodeBody(statement));
  }

  /** Returns the cipher of the statement with {@code key}, which is random, and {@code version}. */
  static DependencyCipher createCipher(
      PrivacyPolicy policy, MemberId signer, long key, long version) {
    return new DependencyCipher(policy, signer, key + version);
  }

  private static Map<ChannelId, Long> decodeBody(Statement statement) {
    ReplicationSchema.SavedLengths body =
        statement.kind().equals(KIND) || statement.kind().equals(PREVIOUS_KIND)
            ? statement.parseBody(ReplicationSchema.SavedLengths.parser())
            : null;
    return body == null ? Map.of() : HeaderExtension.decodeLengths(body);
  }
}
