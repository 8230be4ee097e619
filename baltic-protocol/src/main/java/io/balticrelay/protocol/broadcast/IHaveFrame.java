package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/** A version vector delta: all current heads of each author whose feed has advanced. */
public record IHaveFrame(ChannelId channel, List<FeedPosition> heads) implements ChannelFrame {
  public static IHaveFrame readFrom(ChannelId channel, WireReader reader) {
    return new IHaveFrame(channel, Positions.readList(reader));
  }

  @Override
  public int getType() {
    return FrameTypes.IHAVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeList(heads, FeedPosition::writeTo);
  }
}
