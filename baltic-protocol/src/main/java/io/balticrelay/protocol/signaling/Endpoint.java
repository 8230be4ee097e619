package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one end of a ticket proposes to connect.
 *
 * @param mappedAddresses where other members see its UDP socket, the most recent observation first
 * @param localAddresses the addresses of its interfaces
 * @param relay the relay that this end has allocated, or null
 * @param reusesConnection whether the existing connection between the two ends becomes the link
 */
public record Endpoint(
    List<InetSocketAddress> mappedAddresses,
    List<InetSocketAddress> localAddresses,
    @Nullable Relay relay,
    boolean reusesConnection) {
  static final int MAX_ADDRESS_COUNT = 16;

  /** One for each address family, and the broker's observation. */
  private static final int MAX_MAPPED_COUNT = 3;

  static Endpoint fromProto(SignalingSchema.Endpoint proto) {
    return new Endpoint(
        ProtoFields.decodeAddresses(proto.getMappedAddresses(), MAX_MAPPED_COUNT),
        ProtoFields.decodeAddresses(proto.getLocalAddresses(), MAX_ADDRESS_COUNT),
        proto.hasRelay() ? Relay.fromProto(proto.getRelay()) : null,
        proto.getReusesConnection());
  }

  SignalingSchema.Endpoint toProto() {
    SignalingSchema.Endpoint.Builder builder =
        SignalingSchema.Endpoint.newBuilder()
            .setMappedAddresses(ProtoFields.encodeAddresses(mappedAddresses))
            .setLocalAddresses(ProtoFields.encodeAddresses(localAddresses))
            .setReusesConnection(reusesConnection);
    if (relay != null) {
      builder.setRelay(relay.toProto());
    }
    return builder.build();
  }

  /** Returns this endpoint with {@code observed}, unless null, as its first mapped address. */
  Endpoint withObservedAddress(@Nullable InetSocketAddress observed) {
    if (observed == null) {
      return this;
    }
    List<InetSocketAddress> merged = new ArrayList<>(List.of(observed));
    for (InetSocketAddress address : mappedAddresses) {
      if (merged.size() < MAX_MAPPED_COUNT && !address.equals(observed)) {
        merged.add(address);
      }
    }
    return new Endpoint(merged, localAddresses, relay, reusesConnection);
  }
}
