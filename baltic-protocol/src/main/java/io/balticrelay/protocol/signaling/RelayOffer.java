package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Adds a relay to a pending ticket. It passes through the ticket's broker.
 *
 * @param target the other end of the ticket
 */
public record RelayOffer(long nonce, MemberId target, Relay relay) implements ControlFrame {
  public static RelayOffer readFrom(WireReader reader) {
    SignalingSchema.RelayOffer proto = reader.readProto(SignalingSchema.RelayOffer.parser());
    return new RelayOffer(
        proto.getNonce(), new MemberId(proto.getTarget()), Relay.fromProto(proto.getRelay()));
  }

  @Override
  public int getType() {
    return FrameTypes.RELAY_OFFER;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.RelayOffer.newBuilder()
            .setNonce(nonce)
            .setTarget(target.value())
            .setRelay(relay.toProto())
            .build());
  }
}
