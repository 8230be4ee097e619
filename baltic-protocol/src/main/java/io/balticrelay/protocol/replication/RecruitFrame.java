package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;

/**
 * Asks the receiver to become a replica. It accepts by opening the channel on the link.
 *
 * @param payloadBytes the size of the channel's history, for the receiver's quota
 */
public record RecruitFrame(ChannelId channel, long payloadBytes) implements ChannelFrame {
  public static RecruitFrame readFrom(ChannelId channel, WireReader reader) {
    long payloadBytes = reader.readProto(ReplicationSchema.Recruit.parser()).getPayloadBytes();
    return new RecruitFrame(
        channel, WireReader.requireRange("payloadBytes", payloadBytes, 0, Long.MAX_VALUE));
  }

  @Override
  public int getType() {
    return FrameTypes.RECRUIT;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(ReplicationSchema.Recruit.newBuilder().setPayloadBytes(payloadBytes).build());
  }
}
