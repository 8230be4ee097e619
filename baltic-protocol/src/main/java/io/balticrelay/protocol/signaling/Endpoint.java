package io.balticrelay.protocol.signaling;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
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
 * @param flight this end's flight of an {@link EarlyHandshake}, or empty
 */
public record Endpoint(
    List<InetSocketAddress> mappedAddresses,
    List<InetSocketAddress> localAddresses,
    @Nullable Relay relay,
    boolean reusesConnection,
    ByteString flight) {
  static final int MAX_ADDRESS_COUNT = 16;
  private static final int MAX_FLIGHT_BYTES = 3000;

  /** One for each address family, and the broker's observation. */
  private static final int MAX_MAPPED_COUNT = 3;

  public Endpoint(
      List<InetSocketAddress> mappedAddresses,
      List<InetSocketAddress> localAddresses,
      @Nullable Relay relay,
      boolean reusesConnection) {
    this(mappedAddresses, localAddresses, relay, reusesConnection, ByteString.EMPTY);
  }

  static Endpoint fromProto(SignalingSchema.Endpoint proto) {
    WireReader.requireCount("the size of flight", proto.getFlight().size(), MAX_FLIGHT_BYTES);
    return new Endpoint(
        WireReader.decodeAddresses(proto.getMappedAddresses(), MAX_MAPPED_COUNT),
        WireReader.decodeAddresses(proto.getLocalAddresses(), MAX_ADDRESS_COUNT),
        proto.hasRelay() ? Relay.fromProto(proto.getRelay()) : null,
        proto.getReusesConnection(),
        proto.getFlight());
  }

  SignalingSchema.Endpoint toProto() {
    SignalingSchema.Endpoint.Builder builder =
        SignalingSchema.Endpoint.newBuilder()
            .setMappedAddresses(WireWriter.encodeAddresses(mappedAddresses))
            .setLocalAddresses(WireWriter.encodeAddresses(localAddresses))
            .setReusesConnection(reusesConnection)
            .setFlight(flight);
    if (relay != null) {
      builder.setRelay(relay.toProto());
    }
    return builder.build();
  }

  /** Returns false if a NAT has preserved the port, as a symmetric one almost never does. */
  boolean mayBeSymmetric() {
    return mappedAddresses.isEmpty()
        || localAddresses.stream()
            .noneMatch(local -> local.getPort() == mappedAddresses.get(0).getPort());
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
    return new Endpoint(merged, localAddresses, relay, reusesConnection, flight);
  }

  Endpoint withFlight(@Nullable EarlyHandshake early) {
    return early == null
        ? this
        : new Endpoint(
            mappedAddresses,
            localAddresses,
            relay,
            reusesConnection,
            ByteString.copyFrom(early.getFlight()));
  }
}
