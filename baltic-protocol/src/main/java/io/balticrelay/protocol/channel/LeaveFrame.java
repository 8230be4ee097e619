package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AntiEntropySchema;

/** Says that the sender does not carry the channel, or no longer does. */
public record LeaveFrame(ChannelId channel) implements ChannelFrame {
  public static LeaveFrame readFrom(ChannelId channel, WireReader reader) {
    reader.readProto(AntiEntropySchema.Leave.parser());
    return new LeaveFrame(channel);
  }

  @Override
  public int getType() {
    return FrameTypes.LEAVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(AntiEntropySchema.Leave.getDefaultInstance());
  }
}
