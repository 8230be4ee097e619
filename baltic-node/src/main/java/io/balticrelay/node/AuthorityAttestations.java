package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.TokenText;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The text by which the authority attests that a private channel's additions precede their signer's
 * revocation. Members that get the revocation first then accept them too.
 */
public final class AuthorityAttestations {
  /** The key is the revoked device's id. The body is the list of {@link Attestations#KIND}. */
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "authority attestation 1";

  /** Exceeds each wall time in milliseconds, and fits a statement's varint. */
  private static final long MAX_VERSION = 1L << 48;

  private record Request(ChannelId channel, ByteString body) {}

  /** The parsed result of {@link #signAttestation}. */
  record SignedAttestation(ChannelId channel, Statement statement) {
    /** Throws {@link IllegalArgumentException} unless the authority has signed this attestation. */
    void addTo(StatementSet statements) {
      if (!statement.kind().equals(KIND)
          || statement.signer() != null
          || statements.keepStatement(statement) == StatementSet.AddResult.FORGED) {
        throw new IllegalArgumentException(
            "the deployment's authority has not signed this attestation for channel " + channel);
      }
    }
  }

  /** The version of each attested addition, and the authority's wall time of signing. */
  record AttestedAdditions(Map<MemberId, Long> versions, long timestampMillis) {
    /**
     * Returns whether the addition of {@code member} at {@code minVersion} precedes the revocation.
     * An attestation that follows one of {@code memberAttestations} is from a repeated revocation,
     * and proves nothing about an addition that its signer lacked.
     */
    boolean coversAddition(MemberId member, long minVersion, Attestations memberAttestations) {
      Long version = versions.get(member);
      return version != null
          && version >= minVersion
          && !memberAttestations.isOmittedBefore(member, minVersion, timestampMillis);
    }
  }

  private AuthorityAttestations() {}

  /**
   * Returns a signed attestation for {@link BalticNode#applyAttestation}, in URL-safe base64.
   *
   * @param request from a call of {@link BalticNode#createAttestationRequests} that has preceded
   *     the first revocation of {@code administrator}. A later one may list a void addition.
   */
  public static String signAttestation(
      Authority authority, MemberId administrator, String request) {
    return signAttestation(authority, administrator, request, System.currentTimeMillis());
  }

  /** Signs with {@code wallTimeMillis}, the present time, in place of the system clock's. */
  public static String signAttestation(
      Authority authority, MemberId administrator, String request, long wallTimeMillis) {
    Request parsed =
        TokenText.parseToken(
            "attestation request",
            "",
            request,
            reader ->
                new Request(
                    ChannelId.readFrom(reader),
                    ByteString.copyFrom(reader.readBuffer(Statement.MAX_BODY_BYTES))));
    long key = administrator.value();
    // The earliest attestation wins, since a copy of the authority may sign one after the
    // revocation.
    long version = MAX_VERSION - wallTimeMillis;
    byte[] subject = Statement.encodeSubject(parsed.channel, KIND, key, version, parsed.body);
    ByteString signature =
        ByteString.copyFrom(authority.signStatement(Statement.SIGNATURE_KIND, subject));
    return TokenText.formatToken(
        "",
        writer -> {
          parsed.channel.writeTo(writer);
          new Statement(KIND, key, version, parsed.body, null, signature).writeTo(writer);
        });
  }

  /**
   * Returns null if {@code administrator} has signed no addition, or more than a statement holds.
   */
  static @Nullable String createRequest(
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
    if (body.isEmpty() || body.size() > Statement.MAX_BODY_BYTES) {
      return null;
    }
    return TokenText.formatToken(
        "",
        writer -> {
          channel.writeTo(writer);
          writer.writeBuffer(body.asReadOnlyByteBuffer());
        });
  }

  static SignedAttestation parseAttestation(String text) {
    return TokenText.parseToken(
        "attestation",
        "",
        text,
        reader -> new SignedAttestation(ChannelId.readFrom(reader), Statement.readFrom(reader)));
  }

  /** Returns the additions by {@code administrator} that the authority attests. */
  static AttestedAdditions findAdditions(StatementSet statements, MemberId administrator) {
    for (Statement statement : statements.getStatements(KIND)) {
      if (statement.signer() == null && statement.key() == administrator.value()) {
        return new AttestedAdditions(
            Attestations.parseBody(statement), MAX_VERSION - statement.version());
      }
    }
    return new AttestedAdditions(Map.of(), 0);
  }
}
