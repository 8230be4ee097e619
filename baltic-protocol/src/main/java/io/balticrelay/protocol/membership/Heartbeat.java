package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.LanEntry;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * Renews the lease of a connection, and carries the beacons of the scopes that both ends share.
 *
 * @param requestedIntervalMillis the longest heartbeat interval that the sender accepts
 * @param isCongested whether the sender's access link is congested
 * @param exitDistance on a LAN, the sender's {@link LanEntry#getExitDistance}; otherwise 0
 */
public record Heartbeat(
    Kind kind,
    int requestedIntervalMillis,
    boolean isCongested,
    List<Beacon> beacons,
    int exitDistance)
    implements ControlFrame {
  /** Whether the heartbeat asks for another, or answers one. */
  public enum Kind {
    UNSOLICITED,
    PROBE,
    REPLY
  }

  public static Heartbeat readFrom(WireReader reader) {
    MembershipSchema.Heartbeat fields = reader.readProto(MembershipSchema.Heartbeat.parser());
    WireReader.requireCount(
        "the number of beacons", fields.getBeaconsCount(), 2 * PeerDescriptor.MAX_CHANNEL_COUNT);
    List<Beacon> beacons = new ArrayList<>();
    fields.getBeaconsList().forEach(beacon -> beacons.add(Beacon.fromProto(beacon)));
    Kind kind = fields.getIsReply() ? Kind.REPLY : Kind.UNSOLICITED;
    return new Heartbeat(
        fields.getIsProbe() ? Kind.PROBE : kind,
        Math.max(FailureDetector.MIN_INTERVAL_MILLIS, fields.getRequestedIntervalMillis()),
        fields.getIsCongested(),
        beacons,
        WireReader.requireCount(
            "exit_distance", fields.getExitDistance(), LanEntry.MAX_EXIT_DISTANCE));
  }

  @Override
  public boolean isPeriodic() {
    return kind == Kind.UNSOLICITED;
  }

  @Override
  public int getType() {
    return FrameTypes.HEARTBEAT;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.Heartbeat.Builder fields =
        MembershipSchema.Heartbeat.newBuilder()
            .setIsProbe(kind == Kind.PROBE)
            .setIsReply(kind == Kind.REPLY)
            .setIsCongested(isCongested)
            .setExitDistance(exitDistance);
    if (requestedIntervalMillis > FailureDetector.MIN_INTERVAL_MILLIS) {
      fields.setRequestedIntervalMillis(requestedIntervalMillis);
    }
    beacons.forEach(beacon -> fields.addBeacons(beacon.toProto()));
    writer.writeProto(fields.build());
  }
}
