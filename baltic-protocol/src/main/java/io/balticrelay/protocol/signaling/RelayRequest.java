package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Asks a public member, or the broker of the ticket {@code nonce}, to forward its packets.
 *
 * @param isOptional whether the ticket has a further choice, so that a congested relay may refuse
 */
public record RelayRequest(long nonce, boolean isOptional) implements ControlFrame {
  public RelayRequest(long nonce) {
    this(nonce, false);
  }

  public static RelayRequest readFrom(WireReader reader) {
    SignalingSchema.RelayRequest proto = reader.readProto(SignalingSchema.RelayRequest.parser());
    return new RelayRequest(proto.getNonce(), proto.getIsOptional());
  }

  @Override
  public int getType() {
    return FrameTypes.RELAY_REQUEST;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.RelayRequest.newBuilder()
            .setNonce(nonce)
            .setIsOptional(isOptional)
            .build());
  }
}
