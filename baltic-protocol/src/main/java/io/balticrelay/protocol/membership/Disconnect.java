package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;

/**
 * HyParView's DISCONNECT: the sender drops the link, and asks for a delay before the next offer.
 */
public record Disconnect(int retryAfterMillis) implements ControlFrame {
  public static Disconnect readFrom(WireReader reader) {
    MembershipSchema.Disconnect fields = reader.readProto(MembershipSchema.Disconnect.parser());
    return new Disconnect(
        WireReader.requireCount(
            "retry_after_millis", fields.getRetryAfterMillis(), Refusal.MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return FrameTypes.DISCONNECT;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        MembershipSchema.Disconnect.newBuilder().setRetryAfterMillis(retryAfterMillis).build());
  }
}
