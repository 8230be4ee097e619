package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/** Proposes, accepts or rejects a punch for the link that carries it. It names no address. */
public record PunchFrame(boolean hasLease, boolean isUrgent) implements ControlFrame {
  public static PunchFrame readFrom(WireReader reader) {
    SignalingSchema.Punch proto = reader.readProto(SignalingSchema.Punch.parser());
    return new PunchFrame(proto.getHasLease(), proto.getIsUrgent());
  }

  @Override
  public int getType() {
    return FrameTypes.PUNCH;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.Punch.newBuilder().setHasLease(hasLease).setIsUrgent(isUrgent).build());
  }
}
