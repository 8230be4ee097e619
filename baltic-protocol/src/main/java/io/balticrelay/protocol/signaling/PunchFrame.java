package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Proposes, accepts or rejects a punch for the link that carries it. It names no address.
 *
 * @param hasSockets whether the sender's symmetric NAT holds the mappings of its sockets
 * @param probeCount the probes that a symmetric end's catch-up asks the cone end to lease, or 0
 */
public record PunchFrame(boolean hasLease, boolean isUrgent, boolean hasSockets, int probeCount)
    implements ControlFrame {
  public PunchFrame(boolean hasLease, boolean isUrgent) {
    this(hasLease, isUrgent, false, 0);
  }

  public static PunchFrame readFrom(WireReader reader) {
    SignalingSchema.Punch proto = reader.readProto(SignalingSchema.Punch.parser());
    return new PunchFrame(
        proto.getHasLease(),
        proto.getIsUrgent(),
        proto.getHasSockets(),
        Math.max(0, proto.getProbeCount()));
  }

  @Override
  public int getType() {
    return FrameTypes.PUNCH;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.Punch.newBuilder()
            .setHasLease(hasLease)
            .setIsUrgent(isUrgent)
            .setHasSockets(hasSockets)
            .setProbeCount(probeCount)
            .build());
  }
}
