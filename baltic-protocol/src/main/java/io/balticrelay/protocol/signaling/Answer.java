package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The second half of a ticket.
 *
 * @param target the offerer
 */
public record Answer(long nonce, PeerDescriptor answerer, MemberId target, Endpoint endpoint)
    implements ControlFrame {
  public static Answer readFrom(WireReader reader) {
    SignalingSchema.Answer proto = reader.readProto(SignalingSchema.Answer.parser());
    return new Answer(
        proto.getNonce(),
        PeerDescriptor.fromProto(proto.getAnswerer()),
        new MemberId(proto.getTarget()),
        Endpoint.fromProto(proto.getEndpoint()));
  }

  @Override
  public int getType() {
    return FrameTypes.ANSWER;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.Answer.newBuilder()
            .setNonce(nonce)
            .setAnswerer(answerer.toProto())
            .setTarget(target.value())
            .setEndpoint(endpoint.toProto())
            .build());
  }

  Answer withObservedAddress(@Nullable InetSocketAddress observed) {
    return new Answer(nonce, answerer, target, endpoint.withObservedAddress(observed));
  }
}
