package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.BroadcastSchema;

/**
 * An eager push.
 *
 * @param end the position of the last message, so that a duplicate is recognized without
 *     verification
 * @param hopCount the links that the range has crossed, this one included
 */
public record GossipFrame(ChannelId channel, MessageRange range, FeedPosition end, int hopCount)
    implements ChannelFrame {
  static final int MAX_HOP_COUNT = 255;

  public static GossipFrame readFrom(ChannelId channel, WireReader reader) {
    BroadcastSchema.Gossip fields = reader.readProto(BroadcastSchema.Gossip.parser());
    MessageRange range = MessageRange.readFrom(reader);
    FeedPosition end =
        new FeedPosition(
            range.author(), range.getLastSequence(), fields.getHashHigh(), fields.getHashLow());
    return new GossipFrame(
        channel,
        range,
        end,
        WireReader.requireCount("hop_count", fields.getHopCount(), MAX_HOP_COUNT));
  }

  @Override
  public boolean isRedundant() {
    return true;
  }

  @Override
  public int getType() {
    return FrameTypes.GOSSIP;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        BroadcastSchema.Gossip.newBuilder()
            .setHashHigh(end.hashHigh())
            .setHashLow(end.hashLow())
            .setHopCount(hopCount)
            .build());
    range.writeTo(writer);
  }

  @Override
  public int getPayloadBytes() {
    return range.getPayloadBytes();
  }

  @Override
  public int getPayloadCount() {
    return range.posts().size();
  }
}
