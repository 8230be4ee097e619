package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * An eager push.
 *
 * @param shortHash of the last message, so that a duplicate is recognized without verification
 * @param hopCount the links that the range has crossed, this one included
 */
public record GossipFrame(ChannelId channel, MessageRange range, int shortHash, int hopCount)
    implements ChannelFrame {
  static final int MAX_HOP_COUNT = 255;

  public static GossipFrame readFrom(ChannelId channel, WireReader reader) {
    return new GossipFrame(
        channel, MessageRange.readFrom(reader), reader.readInt(), reader.readByte());
  }

  public FeedPosition getEnd() {
    return new FeedPosition(range.author(), range.getLastSequence(), shortHash);
  }

  @Override
  public int getType() {
    return FrameTypes.GOSSIP;
  }

  @Override
  public void writeFields(WireWriter writer) {
    range.writeTo(writer);
    writer.writeInt(shortHash);
    writer.writeByte(hopCount);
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
