package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A member's signed candidacy for the root of one scope, valid for one {@link HashChain}.
 *
 * @param incarnation the candidate's process
 * @param serial orders the certificates of one process
 * @param penalty lowers the candidate's precedence; 0 for a healthy laptop
 * @param delegates the incarnations that own a directory's shards from index 1; see {@link
 *     ShardMap}
 */
@SuppressWarnings("ArrayRecordComponent") // Certificates are compared by their anchors.
public record RootCertificate(
    Credential candidate,
    long incarnation,
    long serial,
    int penalty,
    List<Long> delegates,
    byte[] signature) {
  private static final String STATEMENT_KIND = "root 1";

  static RootCertificate signCertificate(
      LocalMember self,
      ChannelId scope,
      long anchor,
      long serial,
      int penalty,
      List<Long> delegates) {
    Authenticator authenticator = self.getAuthenticator();
    long incarnation = self.getIncarnation();
    return new RootCertificate(
        authenticator.getCredential(),
        incarnation,
        serial,
        penalty,
        delegates,
        authenticator.signStatement(
            STATEMENT_KIND, encodeSubject(scope, anchor, incarnation, serial, penalty, delegates)));
  }

  private static byte[] encodeSubject(
      ChannelId scope,
      long anchor,
      long incarnation,
      long serial,
      int penalty,
      List<Long> delegates) {
    ByteBuffer subject =
        ByteBuffer.allocate((4 + delegates.size()) * Long.BYTES + Integer.BYTES)
            .putLong(scope.value())
            .putLong(anchor)
            .putLong(incarnation)
            .putLong(serial)
            .putInt(penalty);
    delegates.forEach(subject::putLong);
    return subject.array();
  }

  static RootCertificate fromProto(MembershipSchema.RootCertificate fields) {
    return new RootCertificate(
        WireReader.decodeField(fields.getCredential(), Credential::readFrom),
        fields.getIncarnation(),
        fields.getSerial(),
        WireReader.requireCount("penalty", fields.getPenalty(), Integer.MAX_VALUE),
        WireReader.decodePacked(fields.getDelegates(), Shard.MAX_COUNT - 1, WireReader::readLong),
        WireReader.decodeField(
            fields.getSignature(), reader -> reader.readBytes(Credential.SIGNATURE_BYTES)));
  }

  MembershipSchema.RootCertificate toProto() {
    return MembershipSchema.RootCertificate.newBuilder()
        .setCredential(WireWriter.encodeField(candidate::writeTo))
        .setIncarnation(incarnation)
        .setSerial(serial)
        .setPenalty(penalty)
        .setDelegates(
            WireWriter.encodePacked(delegates, (delegate, target) -> target.writeLong(delegate)))
        .setSignature(ByteString.copyFrom(signature))
        .build();
  }

  MemberId getMember() {
    return candidate.getMemberId();
  }

  boolean isAuthentic(Authenticator authenticator, ChannelId scope, long anchor) {
    return authenticator.isSignedByMember(
        STATEMENT_KIND,
        encodeSubject(scope, anchor, incarnation, serial, penalty, delegates),
        candidate,
        signature);
  }

  boolean isFromSameProcess(RootCertificate other) {
    return incarnation == other.incarnation && getMember().equals(other.getMember());
  }
}
