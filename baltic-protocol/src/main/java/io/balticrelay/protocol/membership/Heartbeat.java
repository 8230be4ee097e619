package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/** Renews the lease of a connection, and carries the beacons of the scopes that both ends share. */
record Heartbeat(List<Beacon> beacons) implements ControlFrame {
  static final int TYPE = 16;

  static Heartbeat readFrom(WireReader reader) {
    return new Heartbeat(reader.readList(PeerDescriptor.MAX_CHANNEL_COUNT + 1, Beacon::readFrom));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeList(beacons, Beacon::writeTo);
  }
}
