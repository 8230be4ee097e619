package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.BroadcastSchema;
import java.util.List;

/**
 * A version vector delta: all current heads of each author whose feed has advanced.
 *
 * @param hopCount the one that a push of the single announced message would have; 0 in a batch
 * @param isBacklog whether catch-up has advanced the feeds, so that receivers push none of it
 */
public record IHaveFrame(
    ChannelId channel, List<FeedPosition> heads, int hopCount, boolean isBacklog)
    implements ChannelFrame {
  /** Announces live messages. */
  public IHaveFrame(ChannelId channel, List<FeedPosition> heads, int hopCount) {
    this(channel, heads, hopCount, false);
  }

  public static IHaveFrame readFrom(ChannelId channel, WireReader reader) {
    BroadcastSchema.IHave fields = reader.readProto(BroadcastSchema.IHave.parser());
    return new IHaveFrame(
        channel,
        FeedPosition.decodeList(fields.getHeads(), Positions.MAX_COUNT),
        WireReader.requireCount("hop_count", fields.getHopCount(), GossipFrame.MAX_HOP_COUNT),
        fields.getIsBacklog());
  }

  @Override
  public boolean isRedundant() {
    return true;
  }

  @Override
  public int getType() {
    return FrameTypes.IHAVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        BroadcastSchema.IHave.newBuilder()
            .setHeads(FeedPosition.encodeList(heads))
            .setHopCount(hopCount)
            .setIsBacklog(isBacklog)
            .build());
  }
}
