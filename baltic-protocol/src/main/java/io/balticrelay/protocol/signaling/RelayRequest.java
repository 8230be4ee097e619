package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a member to forward the packets of the ticket {@code nonce}.
 *
 * @param peerAddress the ticket's other end, to which a relay behind a NAT must send first; null in
 *     a request to a public member
 */
public record RelayRequest(long nonce, @Nullable InetSocketAddress peerAddress)
    implements ControlFrame {
  public static RelayRequest readFrom(WireReader reader) {
    SignalingSchema.RelayRequest proto = reader.readProto(SignalingSchema.RelayRequest.parser());
    List<InetSocketAddress> addresses = WireReader.decodeAddresses(proto.getPeerAddress(), 1);
    return new RelayRequest(proto.getNonce(), addresses.isEmpty() ? null : addresses.get(0));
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
            .setPeerAddress(
                WireWriter.encodeAddresses(peerAddress == null ? List.of() : List.of(peerAddress)))
            .build());
  }
}
