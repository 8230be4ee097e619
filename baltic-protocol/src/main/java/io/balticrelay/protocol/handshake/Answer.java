package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The second half of a ticket.
 *
 * @param target the offerer
 */
public record Answer(long nonce, PeerDescriptor answerer, MemberId target, Endpoint endpoint)
    implements ControlFrame {
  public static final int TYPE = 3;

  public static Answer readFrom(WireReader reader) {
    return new Answer(
        reader.readLong(),
        PeerDescriptor.readFrom(reader),
        MemberId.readFrom(reader),
        Endpoint.readFrom(reader));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(nonce);
    answerer.writeTo(writer);
    target.writeTo(writer);
    endpoint.writeTo(writer);
  }

  Answer withObservedAddress(@Nullable InetSocketAddress observed) {
    return new Answer(nonce, answerer, target, endpoint.withFirstAddress(observed));
  }
}
