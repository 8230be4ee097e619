package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * Says that the sender has the NAT mappings for a birthday punch of a pending ticket that lacks a
 * relay. Each end starts its half on receiving the other's. It passes through the ticket's broker.
 *
 * @param target the other end of the ticket
 */
public record PunchOffer(long nonce, MemberId target) implements ControlFrame {
  public static final int TYPE = 10;

  static PunchOffer readFrom(WireReader reader) {
    SignalingSchema.PunchOffer proto = reader.readProto(SignalingSchema.PunchOffer.parser());
    return new PunchOffer(proto.getNonce(), new MemberId(proto.getTarget()));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.PunchOffer.newBuilder().setNonce(nonce).setTarget(target.value()).build());
  }
}
