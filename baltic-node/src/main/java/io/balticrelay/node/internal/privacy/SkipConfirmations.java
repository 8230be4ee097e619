package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The statements by which members ask the administrator whether to stop waiting for an author's
 * unreadable messages. After an interrupted comparison, a member may have a message without its
 * author's addition or epoch. Confined to the protocol thread.
 */
final class SkipConfirmations {
  /**
   * The key is the author's id. The body of a request is empty. That of a confirmation is one byte:
   * 1 if the signer's roster lists the author, or 0.
   */
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "skip 1";

  private final ChannelId channel;
  private final StatementSet statements;
  private final Authenticator authenticator;
  private final MemberId self;

  SkipConfirmations(ChannelId channel, StatementSet statements, Authenticator authenticator) {
    this.channel = channel;
    this.statements = statements;
    this.authenticator = authenticator;
    this.self = authenticator.getCredential().getMemberId();
  }

  /** Returns whether the administrator agrees with {@code roster} on a skip, and else asks it. */
  boolean requestConfirmation(ChannelRoster roster, MemberId author) {
    Statement answer = findStatement(roster.getAdministrator(), author);
    if (roster.getAdministrator().equals(self)
        || (answer != null && answer.body().equals(encodeConfirmation(roster, author)))) {
      return true;
    }
    publishStatement(author, ByteString.EMPTY);
    return false;
  }

  /** Confirms the skips of this device, which is the administrator. */
  void confirmSkips(ChannelRoster roster, Set<MemberId> authors) {
    authors.forEach(author -> publishStatement(author, encodeConfirmation(roster, author)));
  }

  /** Returns the authors that a member of {@code roster} has asked about. */
  Set<MemberId> findRequestedAuthors(ChannelRoster roster) {
    Set<MemberId> authors = new TreeSet<>();
    for (Statement statement : statements.getStatements(KIND)) {
      if (roster.isMember(statement.getSignerId())) {
        authors.add(new MemberId(statement.key()));
      }
    }
    return authors;
  }

  private static ByteString encodeConfirmation(ChannelRoster roster, MemberId author) {
    return ByteString.copyFrom(new byte[] {(byte) (roster.isListed(author) ? 1 : 0)});
  }

  private @Nullable Statement findStatement(MemberId signer, MemberId author) {
    return statements.getStatements(KIND).stream()
        .filter(
            statement ->
                statement.key() == author.value() && signer.equals(statement.getSignerId()))
        .findFirst()
        .orElse(null);
  }

  private void publishStatement(MemberId author, ByteString body) {
    Statement previous = findStatement(self, author);
    if (previous == null || !previous.body().equals(body)) {
      long version = previous == null ? 0 : previous.version() + 1;
      statements.keepStatement(
          Statement.sign(authenticator, channel, KIND, author.value(), version, body));
    }
  }
}
