package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one end of a ticket proposes to connect.
 *
 * @param addresses candidate addresses, the most likely one first
 * @param relay the public member that is to forward the link, or null for a direct link
 * @param reusesConnection whether the existing connection between the two ends becomes the link
 */
public record Endpoint(
    List<InetSocketAddress> addresses,
    @Nullable InetSocketAddress relay,
    boolean reusesConnection) {
  static final int MAX_ADDRESS_COUNT = 4;

  static Endpoint readFrom(WireReader reader) {
    return new Endpoint(
        reader.readList(MAX_ADDRESS_COUNT, WireReader::readAddress),
        reader.readOptional(WireReader::readAddress),
        reader.readBoolean());
  }

  static void writeAddress(InetSocketAddress address, WireWriter writer) {
    writer.writeAddress(address);
  }

  void writeTo(WireWriter writer) {
    writer.writeList(addresses, Endpoint::writeAddress);
    writer.writeOptional(relay, Endpoint::writeAddress);
    writer.writeBoolean(reusesConnection);
  }

  /** Returns this endpoint with {@code observed}, unless it is null, as the first candidate. */
  Endpoint withFirstAddress(@Nullable InetSocketAddress observed) {
    if (observed == null) {
      return this;
    }
    List<InetSocketAddress> merged = new ArrayList<>();
    merged.add(observed);
    for (InetSocketAddress address : addresses) {
      if (merged.size() < MAX_ADDRESS_COUNT && !address.equals(observed)) {
        merged.add(address);
      }
    }
    return new Endpoint(merged, relay, reusesConnection);
  }
}
