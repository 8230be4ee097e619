package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Says that the sender has synced these positions, with their predecessors, and will serve them.
 */
public record HoldAckFrame(ChannelId channel, List<FeedPosition> positions)
    implements ChannelFrame {
  public static HoldAckFrame readFrom(ChannelId channel, WireReader reader) {
    return new HoldAckFrame(channel, Positions.readList(reader));
  }

  @Override
  public int getType() {
    return FrameTypes.HOLD_ACK;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeList(positions, FeedPosition::writeTo);
  }
}
