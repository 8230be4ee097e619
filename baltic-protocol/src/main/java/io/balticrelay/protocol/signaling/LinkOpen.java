package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/** Consumes the ticket {@code nonce} and turns the connection that carries it into the link. */
public record LinkOpen(long nonce) implements ControlFrame {
  public static LinkOpen readFrom(WireReader reader) {
    return new LinkOpen(reader.readProto(SignalingSchema.TicketReference.parser()).getNonce());
  }

  @Override
  public int getType() {
    return FrameTypes.LINK_OPEN;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(SignalingSchema.TicketReference.newBuilder().setNonce(nonce).build());
  }
}
