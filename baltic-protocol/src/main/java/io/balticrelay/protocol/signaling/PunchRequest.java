package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/** One step towards a direct path for the relayed link that carries it. It names no address. */
public record PunchRequest(Step step) implements ControlFrame {
  public static final int TYPE = 9;

  /** What the sender asks for. */
  public enum Step {
    /** Neither end is behind a symmetric NAT, and the sender has started to punch. */
    ORDINARY,
    /** The sender is behind a symmetric NAT, and has the mappings for a birthday punch. */
    PROPOSE,
    /** The sender has the mappings for the proposed punch. */
    ACCEPT,
    /** The sender has opened its sockets, and the receiver is to probe. */
    PROBE
  }

  static PunchRequest readFrom(WireReader reader) {
    return new PunchRequest(
        ProtoFields.decodeEnum(
            Step.values(), reader.readProto(SignalingSchema.PunchRequest.parser()).getStepValue()));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.PunchRequest.newBuilder()
            .setStepValue(ProtoFields.encodeEnum(step))
            .build());
  }
}
