package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.Attestations;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.state.RevocationFile;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import java.util.Map;

/** Signs this device's {@link Attestations}. Confined to the protocol thread. */
final class AttestationPublisher {
  private final ChannelId channel;
  private final StatementSet statements;
  private final Authenticator authenticator;
  private final MemberId self;
  private final RevocationFile revocations;
  private final Runnable checkListener;

  /** Whether the first roster may still grow. A restart ends that too. */
  private boolean isFirstRosterIncomplete;

  /** Takes the {@code checkListener} that runs after the roster check of a first roster. */
  AttestationPublisher(
      ChannelId channel,
      StatementSet statements,
      Authenticator authenticator,
      RevocationFile revocations,
      Runnable checkListener) {
    this.channel = channel;
    this.statements = statements;
    this.authenticator = authenticator;
    this.self = authenticator.getCredential().getMemberId();
    this.revocations = revocations;
    this.checkListener = checkListener;
  }

  /**
   * Signs the statements that are due for {@code roster}, whose administrator is revoked, and
   * returns whether there were any.
   *
   * @param previousVersions the members that this device had before {@code roster}
   */
  boolean publishStatements(ChannelRoster roster, Map<MemberId, Long> previousVersions) {
    Statement attestation =
        Attestations.findStatement(statements, Attestations.KIND, self, roster.getTerm());
    if (attestation == null) {
      // The version keeps the attestation of a lost store from being replaced by an empty one.
      publishStatement(
          Attestations.KIND,
          roster,
          previousVersions.size(),
          Attestations.encodeBody(
              previousVersions, revocations.getRevocationId(roster.getAdministrator())));
    }
    Map<MemberId, Long> attestedVersions =
        attestation == null ? previousVersions : Attestations.parseBody(attestation);
    return (!attestedVersions.containsKey(self) && publishFirstRoster(roster))
        || attestation == null;
  }

  private boolean publishFirstRoster(ChannelRoster roster) {
    String kind = Attestations.FIRST_ROSTER_KIND;
    Map<MemberId, Long> versions = roster.getSignedMemberVersions();
    Statement previous = Attestations.findStatement(statements, kind, self, roster.getTerm());
    if (previous == null && versions.containsKey(self)) {
      isFirstRosterIncomplete = true;
      statements.runAfterRosterCheck(checkListener);
      publishStatement(kind, roster, 0, Attestations.encodeBody(versions));
      return true;
    } else if (previous != null
        && isFirstRosterIncomplete
        && !Attestations.parseBody(previous).equals(versions)) {
      publishStatement(kind, roster, previous.version() + 1, Attestations.encodeBody(versions));
      return true;
    }
    return false;
  }

  /** Reports that the last call of {@link #publishStatements} had the statements of the peers. */
  void completeFirstRoster() {
    isFirstRosterIncomplete = false;
  }

  private void publishStatement(String kind, ChannelRoster roster, long version, ByteString body) {
    statements.keepStatement(
        Statement.sign(authenticator, channel, kind, roster.getTerm(), version, body));
  }
}
