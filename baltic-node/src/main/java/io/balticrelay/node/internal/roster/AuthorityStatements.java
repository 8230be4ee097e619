package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.wire.TokenText;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Encodes and parses the statements by which the authority attests additions to a roster. */
public final class AuthorityStatements {
  /**
   * The key is the revocation's id. The body is the revoked device's id, and then the list of
   * {@link Attestations#KIND}.
   */
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "authority attestation 2";

  /**
   * Signed by earlier releases. The key is the revoked device's id, the body is the list, and the
   * version is {@link #MAX_LEGACY_VERSION} less the wall time of signing.
   */
  private static final String LEGACY_KIND =
      StatementSet.PRIVATE_KIND_PREFIX + "authority attestation 1";

  private static final long MAX_LEGACY_VERSION = 1L << 48;
  private static final int MAX_LIST_BYTES = Statement.MAX_BODY_BYTES - Long.BYTES;

  private record Request(ChannelId channel, ByteString body) {}

  /** The parsed result of {@link #signAttestation}. */
  public record SignedAttestation(ChannelId channel, Statement statement) {
    /** Throws {@link IllegalArgumentException} unless the authority has signed this attestation. */
    public void addTo(StatementSet statements) {
      if (!(statement.kind().equals(KIND) || statement.kind().equals(LEGACY_KIND))
          || statement.signer() != null
          || statements.keepStatement(statement) == StatementSet.AddResult.FORGED) {
        throw new IllegalArgumentException(
            "the deployment's authority has not signed this attestation for channel " + channel);
      }
    }
  }

  private AuthorityStatements() {}

  /** Returns the signed attestation that answers {@code request}, in URL-safe base64. */
  public static String signAttestation(Authority authority, Revocation revocation, String request) {
    Request parsed =
        TokenText.parseToken(
            "attestation request",
            "",
            request,
            reader ->
                new Request(
                    ChannelId.readFrom(reader),
                    ByteString.copyFrom(reader.readBuffer(MAX_LIST_BYTES))));
    ByteString body = encodeAdministrator(revocation.member()).concat(parsed.body);
    byte[] subject = Statement.encodeSubject(parsed.channel, KIND, revocation.id(), 0, body);
    ByteString signature =
        ByteString.copyFrom(authority.signStatement(Statement.SIGNATURE_KIND, subject));
    return TokenText.formatToken(
        "",
        writer -> {
          parsed.channel.writeTo(writer);
          new Statement(KIND, revocation.id(), 0, body, null, signature).writeTo(writer);
        });
  }

  /**
   * Returns null if {@code administrator} has signed no addition, or more than a statement holds.
   */
  public static @Nullable String createRequest(
      ChannelId channel,
      StatementSet statements,
      MemberId administrator,
      Predicate<MemberId> isRevoked) {
    Map<MemberId, Long> versions = new TreeMap<>();
    for (Statement change : statements.getStatements(ChannelRoster.MEMBER_KIND)) {
      if (administrator.equals(change.getSignerId())
          && change.body().startsWith(ChannelRoster.ADDITION)) {
        versions.put(new MemberId(change.key()), change.version());
      }
    }
    versions.keySet().removeIf(isRevoked);
    ByteString body = Attestations.encodeBody(versions);
    if (body.isEmpty() || body.size() > MAX_LIST_BYTES) {
      return null;
    }
    return TokenText.formatToken(
        "",
        writer -> {
          channel.writeTo(writer);
          writer.writeBuffer(body.asReadOnlyByteBuffer());
        });
  }

  public static SignedAttestation parseAttestation(String text) {
    return TokenText.parseToken(
        "attestation",
        "",
        text,
        reader -> new SignedAttestation(ChannelId.readFrom(reader), Statement.readFrom(reader)));
  }

  /** Returns the authority's attestation for each revocation of {@code administrator}. */
  static List<AttestedRoster> findRosters(StatementSet statements, MemberId administrator) {
    List<AttestedRoster> rosters = new ArrayList<>();
    ByteString prefix = encodeAdministrator(administrator);
    for (Statement statement : statements.getStatements(KIND)) {
      if (statement.signer() == null && statement.body().startsWith(prefix)) {
        ByteString list = statement.body().substring(prefix.size());
        rosters.add(
            new AttestedRoster(Attestations.parseRoster(list).versions(), statement.key(), null));
      }
    }
    for (Statement statement : statements.getStatements(LEGACY_KIND)) {
      if (statement.signer() == null && statement.key() == administrator.value()) {
        rosters.add(
            new AttestedRoster(
                Attestations.parseBody(statement),
                Revocation.LEGACY_ID,
                MAX_LEGACY_VERSION - statement.version()));
      }
    }
    return rosters;
  }

  private static ByteString encodeAdministrator(MemberId administrator) {
    return WireWriter.encodeField(administrator::writeTo);
  }
}
