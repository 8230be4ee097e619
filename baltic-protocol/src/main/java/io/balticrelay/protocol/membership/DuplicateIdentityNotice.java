package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;

/** Tells a member that the sender hears from another process with its identity. */
record DuplicateIdentityNotice() implements ControlFrame {
  static final int TYPE = 31;

  static DuplicateIdentityNotice readFrom(WireReader reader) {
    reader.readProto(MembershipSchema.DuplicateIdentityNotice.parser());
    return new DuplicateIdentityNotice();
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(MembershipSchema.DuplicateIdentityNotice.getDefaultInstance());
  }
}
