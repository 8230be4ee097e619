package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * A sign of life from the leader of one component of an overlay.
 *
 * @param scope a channel, or {@link Scopes#MEMBERSHIP}
 * @param rank drawn at random by the leader; the lowest rank leads
 * @param counter incremented by the leader at each heartbeat
 */
record Beacon(ChannelId scope, MemberId leader, int rank, long counter) {
  static Beacon readFrom(WireReader reader) {
    return new Beacon(
        ChannelId.readFrom(reader),
        MemberId.readFrom(reader),
        reader.readInt(),
        reader.readVarint());
  }

  void writeTo(WireWriter writer) {
    scope.writeTo(writer);
    leader.writeTo(writer);
    writer.writeInt(rank);
    writer.writeVarint(counter);
  }

  /** Returns a negative value if this leader takes precedence, and 0 if it is the same one. */
  int comparePrecedence(Beacon other) {
    return rank != other.rank ? Integer.compare(rank, other.rank) : leader.compareTo(other.leader);
  }
}
