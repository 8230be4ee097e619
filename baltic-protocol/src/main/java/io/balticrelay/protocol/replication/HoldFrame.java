package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/** Asks the receiver to acknowledge each position once it has synced it, with its predecessors. */
public record HoldFrame(ChannelId channel, List<FeedPosition> positions) implements ChannelFrame {
  public static HoldFrame readFrom(ChannelId channel, WireReader reader) {
    return new HoldFrame(channel, Positions.readList(reader));
  }

  @Override
  public int getType() {
    return FrameTypes.HOLD;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeList(positions, FeedPosition::writeTo);
  }
}
