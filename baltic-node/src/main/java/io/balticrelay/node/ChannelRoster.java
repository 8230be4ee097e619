package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of a private channel. The administrator signs one statement for each member, so a
 * change from a stale copy cannot undo another member's. Immutable.
 */
final class ChannelRoster {
  /** The key is the member's id. The body is {@link #ADDITION}, or empty for a removal. */
  static final String MEMBER_KIND = StatementSet.PRIVATE_KIND_PREFIX + "member 1";

  /** The authority's statement. The key is the administrator's id; the body is the roster. */
  static final String APPOINTMENT_KIND = StatementSet.PRIVATE_KIND_PREFIX + "administrator 1";

  /** Each follower's statement. The body is the key for which its grants are encrypted. */
  static final String PUBLIC_KEY_KIND = StatementSet.PRIVATE_KIND_PREFIX + "public key 1";

  static final ByteString ADDITION = ByteString.copyFrom(new byte[] {1});

  /** 557 years of milliseconds. Keeps an administrator from exhausting its successor's versions. */
  private static final long MAX_VERSIONS_PER_TERM = 1L << 44;

  private final SortedMap<MemberId, Entry> entries = new TreeMap<>();
  private final List<Statement> statements = new ArrayList<>();
  private final SortedMap<MemberId, ByteString> publicKeys = new TreeMap<>();
  private final MemberId administrator;
  private final long term;
  private final long version;
  private final long highestSignedVersion;

  private record Entry(long version, boolean isMember) {}

  ChannelRoster(MemberId creator, StatementSet source, Predicate<MemberId> isRevoked) {
    Statement appointment =
        source.getStatements(APPOINTMENT_KIND).stream()
            .filter(statement -> statement.signer() == null)
            .max(Comparator.comparingLong(Statement::version).thenComparingLong(Statement::key))
            .orElse(null);
    administrator = appointment == null ? creator : new MemberId(appointment.key());
    term = appointment == null ? 0 : appointment.version();
    if (appointment != null) {
      // It replaces all statements of earlier administrators, whose keys may have been stolen.
      statements.add(appointment);
      ByteBuffer body = appointment.body().asReadOnlyByteBuffer();
      while (body.remaining() > Long.BYTES) {
        entries.put(new MemberId(body.getLong()), new Entry(term, body.get() == 1));
      }
    }
    List<Statement> changes = source.getStatements(MEMBER_KIND);
    for (Statement change : changes) {
      if (administrator.equals(change.getSignerId())
          && change.version() > term
          && change.version() - term <= MAX_VERSIONS_PER_TERM) {
        statements.add(change);
        entries.put(
            new MemberId(change.key()),
            new Entry(change.version(), change.body().equals(ADDITION)));
      }
    }
    entries.put(administrator, new Entry(term, true));
    version = entries.values().stream().mapToLong(Entry::version).reduce(term, Math::max);
    highestSignedVersion = changes.stream().mapToLong(Statement::version).reduce(term, Math::max);
    entries.replaceAll(
        (member, entry) ->
            isRevoked.test(member) ? new Entry(KeyEpoch.Scope.REVOKED, false) : entry);
    for (Statement publicKey : source.getStatements(PUBLIC_KEY_KIND)) {
      MemberId signer = publicKey.getSignerId();
      if (signer != null && isMember(signer) && publicKey.key() == 0) {
        statements.add(publicKey);
        publicKeys.put(signer, publicKey.body());
      }
    }
  }

  /** Returns an appointment's body: each id, followed by 1 for a member and 0 for a former one. */
  static ByteString encodeRoster(ChannelMembers roster) {
    ByteBuffer body =
        ByteBuffer.allocate(
            (roster.members().size() + roster.formerMembers().size()) * (Long.BYTES + 1));
    roster.members().forEach(member -> body.putLong(member.value()).put((byte) 1));
    roster.formerMembers().forEach(member -> body.putLong(member.value()).put((byte) 0));
    return ByteString.copyFrom(body.array());
  }

  MemberId getAdministrator() {
    return administrator;
  }

  /** Returns the statements that determine this roster and its public keys. */
  List<Statement> getStatements() {
    return statements;
  }

  /** Returns the version that a further change must exceed. */
  long getVersion() {
    return version;
  }

  /** Like {@link #getVersion}, but also counts the changes of replaced administrators. */
  long getHighestSignedVersion() {
    return highestSignedVersion;
  }

  /** Returns the public keys of the members that have followed the channel. */
  SortedMap<MemberId, ByteString> getPublicKeys() {
    return publicKeys;
  }

  /** Returns the statements that list {@code members}, and the one that has the latest version. */
  List<Statement> findStatements(Set<MemberId> members) {
    List<Statement> selected = new ArrayList<>(statements);
    selected.removeIf(
        statement ->
            statement.kind().equals(PUBLIC_KEY_KIND)
                || (statement.kind().equals(MEMBER_KIND)
                    && statement.version() != version
                    && !members.contains(new MemberId(statement.key()))));
    return selected;
  }

  /** Returns whether {@code member} is, or has ever been, a member. */
  boolean isListed(@Nullable MemberId member) {
    return member != null && entries.containsKey(member);
  }

  boolean isMember(@Nullable MemberId member) {
    Entry entry = member == null ? null : entries.get(member);
    return entry != null && entry.isMember;
  }

  List<MemberId> getMembers() {
    List<MemberId> members = new ArrayList<>(entries.keySet());
    members.removeIf(member -> !isMember(member));
    return members;
  }

  List<MemberId> getFormerMembers() {
    return List.copyOf(computeScope().exclusions().keySet());
  }

  /** Returns the scope that a key must have to be used now. */
  KeyEpoch.Scope computeScope() {
    SortedMap<MemberId, Long> exclusions = new TreeMap<>();
    entries.forEach(
        (member, entry) -> {
          if (!isMember(member)) {
            exclusions.put(member, entry.version);
          }
        });
    return new KeyEpoch.Scope(term, exclusions);
  }

  /**
   * Returns whether every member may get a key with {@code scope}. A later addition or appointment
   * ends an exclusion, unless that is a revocation.
   */
  boolean isWithinScope(KeyEpoch.Scope scope) {
    for (Map.Entry<MemberId, Long> exclusion : scope.exclusions().entrySet()) {
      Entry entry = entries.get(exclusion.getKey());
      if (entry != null
          && entry.isMember
          && entry.version <= exclusion.getValue()
          && (scope.term() == term || exclusion.getValue() == KeyEpoch.Scope.REVOKED)) {
        return false;
      }
    }
    return scope.term() <= term;
  }
}
