package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * A part of the sender's version vector.
 *
 * @param bucketCount that of the summary which this answers; 0 if it answers other heads
 * @param bucketIndexes the buckets in which the receiver is to report what the sender lacks
 * @param isLast whether the sender's side of the comparison is complete
 */
public record HeadsFrame(
    ChannelId channel,
    int bucketCount,
    List<Integer> bucketIndexes,
    List<FeedPosition> heads,
    boolean isLast)
    implements ChannelFrame {
  public static HeadsFrame readFrom(ChannelId channel, WireReader reader) {
    int bucketCount = reader.readCount(SummaryFrame.MAX_BUCKET_COUNT);
    return new HeadsFrame(
        channel,
        bucketCount,
        reader.readList(bucketCount, source -> source.readCount(bucketCount - 1)),
        Positions.readList(reader),
        reader.readBoolean());
  }

  @Override
  public int getType() {
    return FrameTypes.HEADS;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(bucketCount);
    writer.writeList(bucketIndexes, (index, target) -> target.writeVarint(index));
    writer.writeList(heads, FeedPosition::writeTo);
    writer.writeBoolean(isLast);
  }
}
