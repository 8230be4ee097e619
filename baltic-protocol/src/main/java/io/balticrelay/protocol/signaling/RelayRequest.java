package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/** Asks a public member, or the broker of the ticket {@code nonce}, to forward its packets. */
public record RelayRequest(long nonce) implements ControlFrame {
  public static RelayRequest readFrom(WireReader reader) {
    return new RelayRequest(reader.readProto(SignalingSchema.TicketReference.parser()).getNonce());
  }

  @Override
  public int getType() {
    return FrameTypes.RELAY_REQUEST;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(SignalingSchema.TicketReference.newBuilder().setNonce(nonce).build());
  }
}
