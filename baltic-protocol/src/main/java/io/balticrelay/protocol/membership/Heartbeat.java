package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Renews the lease of a connection, and carries the beacons of the scopes that both ends share.
 *
 * @param leaderDistance the cost of the sender's route to the membership's leader
 * @param isCongested whether the sender's access link is overloaded, which lengthens the lease
 */
record Heartbeat(List<Beacon> beacons, int leaderDistance, boolean isCongested)
    implements ControlFrame {
  static final int TYPE = 16;

  /** The distance of a member that has no route. */
  static final int MAX_DISTANCE = 127;

  static Heartbeat readFrom(WireReader reader) {
    return new Heartbeat(
        reader.readList(PeerDescriptor.MAX_CHANNEL_COUNT + 1, Beacon::readFrom),
        reader.readCount(MAX_DISTANCE),
        reader.readBoolean());
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeList(beacons, Beacon::writeTo);
    writer.writeVarint(leaderDistance);
    writer.writeBoolean(isCongested);
  }
}
