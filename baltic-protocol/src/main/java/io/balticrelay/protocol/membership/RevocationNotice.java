package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;

/** Tells a revoked device why the sender closes its connection. */
public record RevocationNotice(Revocation revocation) implements ControlFrame {
  public static RevocationNotice readFrom(WireReader reader) {
    return new RevocationNotice(
        WireReader.decodeField(
            reader.readProto(MembershipSchema.RevocationNotice.parser()).getRevocation(),
            Revocation::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.REVOCATION_NOTICE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        MembershipSchema.RevocationNotice.newBuilder()
            .setRevocation(WireWriter.encodeField(revocation::writeTo))
            .build());
  }
}
