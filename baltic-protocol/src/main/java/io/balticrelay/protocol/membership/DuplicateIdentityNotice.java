package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;

/** Tells a member that the sender receives packets from another process with its identity. */
public record DuplicateIdentityNotice() implements ControlFrame {
  public static DuplicateIdentityNotice readFrom(WireReader reader) {
    reader.readProto(MembershipSchema.DuplicateIdentityNotice.parser());
    return new DuplicateIdentityNotice();
  }

  @Override
  public int getType() {
    return FrameTypes.DUPLICATE_IDENTITY_NOTICE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(MembershipSchema.DuplicateIdentityNotice.getDefaultInstance());
  }
}
