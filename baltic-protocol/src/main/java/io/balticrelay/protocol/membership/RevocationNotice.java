package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.List;

/** Pushes new revocations, or tells a revoked device why the sender closes its connection. */
public record RevocationNotice(List<Revocation> revocations) implements ControlFrame {
  static final int MAX_REVOCATION_COUNT = 1024;

  public static RevocationNotice readFrom(WireReader reader) {
    return new RevocationNotice(
        WireReader.decodeRepeated(
            "revocations",
            reader.readProto(MembershipSchema.RevocationNotice.parser()).getRevocationsList(),
            MAX_REVOCATION_COUNT,
            field -> WireReader.decodeField(field, Revocation::readFrom)));
  }

  @Override
  public int getType() {
    return FrameTypes.REVOCATION_NOTICE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.RevocationNotice.Builder fields =
        MembershipSchema.RevocationNotice.newBuilder();
    revocations.forEach(each -> fields.addRevocations(WireWriter.encodeField(each::writeTo)));
    writer.writeProto(fields.build());
  }
}
