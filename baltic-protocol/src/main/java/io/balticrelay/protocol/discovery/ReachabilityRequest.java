package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;

/**
 * Asks a peer to dial the sender from a fresh port. It names no address: the peer dials the source
 * of the connection that carries it.
 */
public record ReachabilityRequest() implements ControlFrame {
  public static ReachabilityRequest readFrom(WireReader reader) {
    reader.readProto(DiscoverySchema.ReachabilityRequest.parser());
    return new ReachabilityRequest();
  }

  @Override
  public int getType() {
    return FrameTypes.REACHABILITY_REQUEST;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(DiscoverySchema.ReachabilityRequest.getDefaultInstance());
  }
}
