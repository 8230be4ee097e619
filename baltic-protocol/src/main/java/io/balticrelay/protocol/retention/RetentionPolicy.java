package io.balticrelay.protocol.retention;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How long each member holds a channel's messages. Only the deployment's authority signs it.
 *
 * @param version a policy replaces those with lower versions, except as {@link PolicyRecord} says
 * @param dayCount 0 for no limit
 */
public record RetentionPolicy(long version, int dayCount) {
  public static final int MAX_DAY_COUNT = 36_500;

  private static final String KIND = "retention 1";
  static final long DAY_MILLIS = 86_400_000;

  public RetentionPolicy {
    if (version < 1 || version > MessageHeader.MAX_CLOCK) {
      throw new IllegalArgumentException(
          "version must be from 1 to " + MessageHeader.MAX_CLOCK + ", got " + version);
    }
    if (dayCount < 0 || dayCount > MAX_DAY_COUNT) {
      throw new IllegalArgumentException(
          "days must be from 0 to " + MAX_DAY_COUNT + ", got " + dayCount);
    }
  }

  /** Returns the latest version in {@code statements} with the period that applies, or null. */
  public static @Nullable RetentionPolicy findPolicy(StatementSet statements) {
    Statement statement = findStatement(statements);
    RetentionPolicy latest = statement == null ? null : fromStatement(statement);
    return latest == null
        ? null
        : PolicyRecord.resolvePolicy(latest, PolicyRecord.listRecords(statements));
  }

  /** Returns whether {@code statement} is a policy or a {@link PolicyRecord}. */
  public static boolean isRetentionStatement(Statement statement) {
    return fromStatement(statement) != null || PolicyRecord.fromStatement(statement) != null;
  }

  /** Returns the statement of the policy in {@code statements}, or null. */
  public static @Nullable Statement findStatement(StatementSet statements) {
    return statements.getStatements(KIND).stream()
        .filter(statement -> fromStatement(statement) != null)
        .findFirst()
        .orElse(null);
  }

  /**
   * Stores an operator's {@code policy} in {@code statements}, from where it spreads.
   *
   * @throws IllegalArgumentException if it is invalid, or a later version is known
   */
  public static void addPolicy(StatementSet statements, Statement policy) {
    RetentionPolicy current = findPolicy(statements);
    if (current != null
        && policy.version() <= current.version()
        && !statements.getStatements(KIND).contains(policy)) {
      throw new IllegalArgumentException(
          "the policy's version must be above the current "
              + current.version()
              + ", got "
              + policy.version());
    }
    if (fromStatement(policy) == null
        || statements.addStatement(policy) == StatementSet.AddResult.FORGED) {
      throw new IllegalArgumentException(
          "the retention policy is not signed for this channel by this deployment's authority");
    }
  }

  /** Returns null unless {@code statement} is a policy of the authority. Checks no signature. */
  public static @Nullable RetentionPolicy fromStatement(Statement statement) {
    if (!statement.kind().equals(KIND)
        || statement.signer() != null
        || statement.key() != 0
        || statement.version() < 1
        || statement.version() > MessageHeader.MAX_CLOCK) {
      return null;
    }
    RetentionSchema.Policy body = statement.parseBody(RetentionSchema.Policy.parser());
    return body == null || body.getDayCount() < 0 || body.getDayCount() > MAX_DAY_COUNT
        ? null
        : new RetentionPolicy(statement.version(), body.getDayCount());
  }

  /** Takes the function with which the {@code authority} signs a statement's subject. */
  public Statement signStatement(ChannelId channel, Function<byte[], byte[]> authority) {
    return signStatement(channel, ByteString.EMPTY, authority);
  }

  Statement signStatement(
      ChannelId channel, ByteString policyRecord, Function<byte[], byte[]> authority) {
    ByteString body =
        RetentionSchema.Policy.newBuilder()
            .setDayCount(dayCount)
            .setPolicyRecord(policyRecord)
            .build()
            .toByteString();
    byte[] signature = authority.apply(Statement.encodeSubject(channel, KIND, 0, version, body));
    return new Statement(KIND, 0, version, body, null, ByteString.copyFrom(signature));
  }

  boolean isLongerThan(RetentionPolicy other) {
    return other.dayCount > 0 && (dayCount == 0 || dayCount > other.dayCount);
  }

  public long getPeriodMillis() {
    return dayCount * DAY_MILLIS;
  }
}
