package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Proposes, accepts or rejects a punch for the ticket {@code nonce}. It names no address, and
 * passes through the ticket's broker until the link is up.
 *
 * @param isSymmetric the sender's NAT type, which a joiner learns only after its offer
 */
public record PunchFrame(
    long nonce, MemberId target, boolean hasLease, LinkPriority priority, boolean isSymmetric)
    implements ControlFrame {
  public static PunchFrame readFrom(WireReader reader) {
    SignalingSchema.Punch proto = reader.readProto(SignalingSchema.Punch.parser());
    return new PunchFrame(
        proto.getNonce(),
        new MemberId(proto.getTarget()),
        proto.getHasLease(),
        WireReader.decodeEnum(proto.getPriorityValue(), LinkPriority.values()),
        proto.getIsSymmetric());
  }

  @Override
  public int getType() {
    return FrameTypes.PUNCH;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.Punch.newBuilder()
            .setNonce(nonce)
            .setTarget(target.value())
            .setHasLease(hasLease)
            .setPriorityValue(WireWriter.encodeEnum(priority))
            .setIsSymmetric(isSymmetric)
            .build());
  }
}
