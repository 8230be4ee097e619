package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;

/**
 * Asks a peer to dial the sender from a fresh port. It names no address: the peer dials the source
 * of the connection that carries it.
 */
public record ReachabilityRequest() implements ControlFrame {
  static final int TYPE = 41;

  static ReachabilityRequest readFrom(WireReader reader) {
    reader.readProto(DiscoverySchema.ReachabilityRequest.parser());
    return new ReachabilityRequest();
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(DiscoverySchema.ReachabilityRequest.getDefaultInstance());
  }
}
