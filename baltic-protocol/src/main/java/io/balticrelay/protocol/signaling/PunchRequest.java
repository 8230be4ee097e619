package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Asks the other end of a relayed link to punch towards the addresses in the link's ticket.
 *
 * @param needsPortProbes whether the sender is behind a symmetric NAT and has opened many sockets
 */
public record PunchRequest(boolean needsPortProbes) implements ControlFrame {
  public static final int TYPE = 9;

  static PunchRequest readFrom(WireReader reader) {
    return new PunchRequest(
        reader.readProto(SignalingSchema.PunchRequest.parser()).getNeedsPortProbes());
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.PunchRequest.newBuilder().setNeedsPortProbes(needsPortProbes).build());
  }
}
