package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Finds the credential of a private channel's member that has not followed it: among those that
 * this device has verified, or else from a carrier that has. Confined to the protocol thread.
 */
final class CredentialExchange {
  /** The key is the member's id, and the body is empty. */
  private static final String REQUEST_KIND = StatementSet.PRIVATE_KIND_PREFIX + "lookup 1";

  /** The key is the member's id, and the body its credential. */
  private static final String RESPONSE_KIND = StatementSet.PRIVATE_KIND_PREFIX + "credential 1";

  private final NodeEngine engine;
  private final ChannelId channel;
  private final StatementCopy copy;

  CredentialExchange(NodeEngine engine, ChannelId channel, StatementCopy copy) {
    this.engine = engine;
    this.channel = channel;
    this.copy = copy;
  }

  /** Answers the requests that arrive from now on. */
  void startServing() {
    copy.getStatements()
        .addListener(
            statement -> {
              if (statement.kind().equals(REQUEST_KIND)) {
                engine.scheduler.execute(() -> answerRequest(new MemberId(statement.key())));
              }
            });
  }

  /** The limit on responses keeps a faulty requester from using up this device's quota. */
  private void answerRequest(MemberId member) {
    Credential credential = StoredCredentials.findCredential(engine, member);
    if (credential != null
        && copy.isOpen()
        && findResponse(member) == null
        && copy.getStatements().getStatements(RESPONSE_KIND).stream().filter(this::isOwn).count()
            < ChannelMembers.MAX_MEMBER_COUNT) {
      publishStatement(RESPONSE_KIND, member, WireWriter.encodeField(credential::writeTo));
    }
  }

  /** Returns the credential of {@code member}, or null after asking the carriers for it. */
  @Nullable Credential requestCredential(MemberId member) {
    Credential known = StoredCredentials.findCredential(engine, member);
    Credential credential = known == null ? findResponse(member) : known;
    if (credential == null
        && copy.getStatements().getStatements(REQUEST_KIND).stream()
            .noneMatch(request -> request.key() == member.value() && isOwn(request))) {
      publishStatement(REQUEST_KIND, member, ByteString.EMPTY);
    }
    return credential;
  }

  private @Nullable Credential findResponse(MemberId member) {
    for (Statement response : copy.getStatements().getStatements(RESPONSE_KIND)) {
      Credential credential = response.key() == member.value() ? parseResponse(response) : null;
      if (credential != null
          && credential.getMemberId().equals(member)
          && engine.identity.isTrusted(credential)) {
        return credential;
      }
    }
    return null;
  }

  private static @Nullable Credential parseResponse(Statement response) {
    try {
      return WireReader.decodeField(response.body(), Credential::readFrom);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private boolean isOwn(Statement statement) {
    return engine.identity.getMemberId().equals(statement.getSignerId());
  }

  private void publishStatement(String kind, MemberId member, ByteString body) {
    copy.getStatements()
        .keepStatement(
            Statement.sign(engine.authenticator, channel, kind, member.value(), 0, body));
  }
}
