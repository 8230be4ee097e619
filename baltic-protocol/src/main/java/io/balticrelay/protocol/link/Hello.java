package io.balticrelay.protocol.link;

import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The first frame on every connection, repeated when the sender's descriptor changes.
 *
 * @param observedAddress the receiver's address as the sender sees it; null on a relayed link
 */
public record Hello(PeerDescriptor descriptor, @Nullable InetSocketAddress observedAddress)
    implements ControlFrame {
  public static final int TYPE = 1;

  public static Hello readFrom(WireReader reader) {
    return new Hello(PeerDescriptor.readFrom(reader), reader.readOptional(WireReader::readAddress));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    descriptor.writeTo(writer);
    writer.writeOptional(observedAddress, (address, target) -> target.writeAddress(address));
  }
}
