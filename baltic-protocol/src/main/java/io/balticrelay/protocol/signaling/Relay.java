package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * A public member, or the broker, that forwards the packets of one ticket.
 *
 * @param addresses where the sender knows it; the receiver prefers the addresses that it knows
 */
public record Relay(MemberId member, List<InetSocketAddress> addresses) {
  static Relay fromProto(SignalingSchema.Relay proto) {
    return new Relay(
        new MemberId(proto.getMember()),
        WireReader.decodeAddresses(proto.getAddresses(), Endpoint.MAX_ADDRESS_COUNT));
  }

  SignalingSchema.Relay toProto() {
    return SignalingSchema.Relay.newBuilder()
        .setMember(member.value())
        .setAddresses(WireWriter.encodeAddresses(addresses))
        .build();
  }
}
