package io.balticrelay.protocol.retention;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The authority's permanent statement of one policy, and of the policies that it knew when signing.
 *
 * <p>A version proves no order: it may come from a wrong clock, or from another copy of the
 * authority. So a period applies until a record names its version, unless a longer one applies.
 */
public record PolicyRecord(
    RetentionPolicy policy, List<Long> replacedVersions, Statement statement) {
  private static final String KIND = "retention record 1";

  /** Returns the statement of {@code policy}, whose body includes its record. */
  public static Statement signPolicy(
      RetentionPolicy policy,
      Collection<Long> replacedVersions,
      ChannelId channel,
      Function<byte[], byte[]> authority) {
    long version = policy.version();
    ByteString body =
        RetentionSchema.PolicyRecord.newBuilder()
            .setDayCount(policy.dayCount())
            .addAllReplacedVersions(replacedVersions)
            .build()
            .toByteString();
    byte[] signature =
        authority.apply(Statement.encodeSubject(channel, KIND, version, version, body));
    Statement statement =
        new Statement(KIND, version, version, body, null, ByteString.copyFrom(signature));
    return policy.signStatement(channel, encodeStatement(statement), authority);
  }

  static ByteString encodeStatement(@Nullable Statement statement) {
    return statement == null
        ? ByteString.EMPTY
        : ByteString.copyFrom(WireWriter.encodeValue(statement::writeTo));
  }

  static @Nullable Statement decodeStatement(ByteString bytes) {
    return bytes.isEmpty()
        ? null
        : WireReader.decodeValue(bytes.asReadOnlyByteBuffer(), Statement::readFrom);
  }

  /** Returns null unless {@code statement} is a record of the authority. Checks no signature. */
  static @Nullable PolicyRecord fromStatement(@Nullable Statement statement) {
    if (statement == null
        || !statement.kind().equals(KIND)
        || statement.signer() != null
        || statement.key() != statement.version()
        || statement.version() < 1
        || statement.version() > MessageHeader.MAX_CLOCK) {
      return null;
    }
    RetentionSchema.PolicyRecord body = statement.parseBody(RetentionSchema.PolicyRecord.parser());
    if (body == null
        || body.getDayCount() < 0
        || body.getDayCount() > RetentionPolicy.MAX_DAY_COUNT) {
      return null;
    }
    RetentionPolicy policy = new RetentionPolicy(statement.version(), body.getDayCount());
    return new PolicyRecord(policy, body.getReplacedVersionsList(), statement);
  }

  /** Returns the record that the body of the statement {@code policy} includes, or null. */
  static @Nullable PolicyRecord fromPolicy(Statement policy) {
    RetentionSchema.Policy body =
        RetentionPolicy.fromStatement(policy) == null
            ? null
            : policy.parseBody(RetentionSchema.Policy.parser());
    try {
      return body == null ? null : fromStatement(decodeStatement(body.getPolicyRecord()));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Stores the record of each policy that is added to {@code statements} from now on. */
  public static void storeFutureRecords(StatementSet statements) {
    statements.addListener(
        statement -> {
          PolicyRecord included = fromPolicy(statement);
          if (included != null) {
            statements.keepStatement(included.statement);
          }
        });
  }

  /** Returns the records in {@code statements}. That of the latest policy may occur twice. */
  public static List<PolicyRecord> listRecords(StatementSet statements) {
    List<PolicyRecord> records = new ArrayList<>();
    for (Statement statement : statements.getItems(0, -1)) {
      PolicyRecord stored = fromStatement(statement);
      PolicyRecord found = stored == null ? fromPolicy(statement) : stored;
      if (found != null) {
        records.add(found);
      }
    }
    return records;
  }

  /** Returns whether a record in {@code statements} names a policy whose own record is absent. */
  public static boolean lacksNamedRecord(StatementSet statements) {
    Set<Long> namedVersions = new HashSet<>();
    List<PolicyRecord> records = listRecords(statements);
    records.forEach(each -> namedVersions.addAll(each.replacedVersions));
    records.forEach(each -> namedVersions.remove(each.policy.version()));
    return !namedVersions.isEmpty();
  }

  /** Returns the longest unreplaced record if it is longer than {@code latest}, or else null. */
  static @Nullable PolicyRecord findLongerRecord(
      RetentionPolicy latest, List<PolicyRecord> records) {
    Set<Long> replaced = new HashSet<>();
    records.forEach(each -> replaced.addAll(each.replacedVersions));
    PolicyRecord longest = null;
    for (PolicyRecord candidate : records) {
      if (!replaced.contains(candidate.policy.version())
          && candidate.policy.isLongerThan(longest == null ? latest : longest.policy)) {
        longest = candidate;
      }
    }
    return longest;
  }

  /** Returns the version of {@code latest} with the period that applies. */
  static RetentionPolicy resolvePolicy(RetentionPolicy latest, List<PolicyRecord> records) {
    PolicyRecord longer = findLongerRecord(latest, records);
    return longer == null
        ? latest
        : new RetentionPolicy(latest.version(), longer.policy.dayCount());
  }
}
