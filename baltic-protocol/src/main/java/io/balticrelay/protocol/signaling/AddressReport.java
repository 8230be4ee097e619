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
 * Tells a peer how the sender sees it. Sent on each new connection, and when its path changes.
 *
 * @param observedAddress the source of the receiver's packets; null unless the path is direct UDP
 */
public record AddressReport(@Nullable InetSocketAddress observedAddress) implements ControlFrame {
  public static AddressReport readFrom(WireReader reader) {
    SignalingSchema.AddressReport proto = reader.readProto(SignalingSchema.AddressReport.parser());
    List<InetSocketAddress> observed = WireReader.decodeAddresses(proto.getObservedAddress(), 1);
    return new AddressReport(observed.isEmpty() ? null : observed.get(0));
  }

  @Override
  public int getType() {
    return FrameTypes.ADDRESS_REPORT;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.AddressReport.newBuilder()
            .setObservedAddress(
                WireWriter.encodeAddresses(
                    observedAddress == null ? List.of() : List.of(observedAddress)))
            .build());
  }
}
