package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members of a private channel. The administrator signs one statement for each member, so a
 * change from a stale copy cannot undo another member's. Immutable, apart from revocations.
 */
final class ChannelRoster {
  /** The key is the member's id. The body is {@link #ADDITION}, or empty for a removal. */
  static final String MEMBER_KIND = "private member 1";

  /** The authority's statement. The key is the administrator's id; the body is the roster. */
  static final String APPOINTMENT_KIND = "private administrator 1";

  static final ByteString ADDITION = ByteString.copyFrom(new byte[] {1});

  /** 557 years of milliseconds. Keeps an administrator from exhausting its successor's versions. */
  private static final long MAX_VERSIONS_PER_TERM = 1L << 44;

  private final Predicate<MemberId> isRevoked;
  private final SortedMap<MemberId, Entry> entries = new TreeMap<>();
  private final List<Statement> statements = new ArrayList<>();
  private final MemberId administrator;
  private final long term;

  private record Entry(long version, boolean isMember) {}

  ChannelRoster(MemberId creator, StatementSet source, Predicate<MemberId> isRevoked) {
    this.isRevoked = isRevoked;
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
    for (Statement change : source.getStatements(MEMBER_KIND)) {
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

  /** Returns the statements that determine this roster. */
  List<Statement> getStatements() {
    return statements;
  }

  /** Returns the version that a further change must exceed. */
  long getVersion() {
    return entries.values().stream().mapToLong(Entry::version).max().orElse(term);
  }

  /** Returns whether {@code member} is, or has ever been, a member. */
  boolean isListed(@Nullable MemberId member) {
    return member != null && entries.containsKey(member);
  }

  boolean isMember(@Nullable MemberId member) {
    Entry entry = member == null || isRevoked.test(member) ? null : entries.get(member);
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
            exclusions.put(member, isRevoked.test(member) ? Long.MAX_VALUE : entry.version);
          }
        });
    return new KeyEpoch.Scope(term, exclusions);
  }

  /** Returns whether {@code member} may get a key. A later addition ends an exclusion. */
  boolean isInScope(MemberId member, KeyEpoch.Scope scope) {
    Entry entry = entries.get(member);
    return entry != null
        && isMember(member)
        && scope.term() <= term
        && entry.version > scope.exclusions().getOrDefault(member, -1L);
  }
}
