package io.balticrelay.node.internal.privacy;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The credentials in a private channel's statements. The administrator publishes one with each
 * addition, so that every author can grant its keys to a member that has not followed.
 */
final class MemberCredentials {
  /** The key is the member's id, and the body its credential. Any device may sign it. */
  static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "credential 1";

  private MemberCredentials() {}

  /** Returns the credentials of those {@code members} that are published, or are a signer's. */
  static Map<MemberId, Credential> findCredentials(
      StatementSet statements, Collection<MemberId> members, Predicate<Credential> isTrusted) {
    Map<MemberId, Credential> credentials = new TreeMap<>();
    if (members.isEmpty()) {
      return credentials;
    }
    Set<MemberId> missingMembers = new HashSet<>(members);
    for (Statement statement : statements.getItems(0, -1)) {
      Credential signer = statement.signer();
      if (signer != null && statement.isPrivate() && missingMembers.remove(signer.getMemberId())) {
        credentials.put(signer.getMemberId(), signer);
      }
      if (statement.kind().equals(KIND) && missingMembers.contains(new MemberId(statement.key()))) {
        Credential published = parseStatement(statement);
        if (published != null && isTrusted.test(published)) {
          missingMembers.remove(published.getMemberId());
          credentials.put(published.getMemberId(), published);
        }
      }
    }
    return credentials;
  }

  /** Returns null unless the body is a credential of the member in the key. */
  private static @Nullable Credential parseStatement(Statement statement) {
    try {
      Credential credential = WireReader.decodeField(statement.body(), Credential::readFrom);
      return credential.getMemberId().value() == statement.key() ? credential : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }
}
