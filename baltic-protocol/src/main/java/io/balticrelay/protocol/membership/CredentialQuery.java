package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for the credential of {@code member} or, with a {@code credential}, its reply.
 *
 * @param path the members that the request has passed, from the origin on
 */
public record CredentialQuery(
    long id, MemberId member, int maxHopCount, List<MemberId> path, @Nullable Credential credential)
    implements ControlFrame {
  public static final int MAX_HOP_COUNT = Paths.MAX_LENGTH / 2 - 1;

  public static CredentialQuery readFrom(WireReader reader) {
    MembershipSchema.CredentialQuery fields =
        reader.readProto(MembershipSchema.CredentialQuery.parser());
    return new CredentialQuery(
        fields.getId(),
        new MemberId(fields.getMember()),
        WireReader.requireCount("max_hop_count", fields.getMaxHopCount(), MAX_HOP_COUNT),
        Paths.decodePath(fields.getPath()),
        fields.getCredential().isEmpty()
            ? null
            : WireReader.decodeField(fields.getCredential(), Credential::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.CREDENTIAL_QUERY;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.CredentialQuery.Builder fields =
        MembershipSchema.CredentialQuery.newBuilder()
            .setId(id)
            .setMember(member.value())
            .setMaxHopCount(maxHopCount)
            .setPath(Paths.encodePath(path));
    if (credential != null) {
      fields.setCredential(WireWriter.encodeField(credential::writeTo));
    }
    writer.writeProto(fields.build());
  }
}
