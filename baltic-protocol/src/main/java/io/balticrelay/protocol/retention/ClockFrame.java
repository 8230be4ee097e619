package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;

/** A request for a neighbor's wall clock, or its answer. It concerns no particular channel. */
public record ClockFrame(boolean isRequest, long wallTimeMillis) implements ChannelFrame {
  public static ClockFrame readFrom(WireReader reader) {
    RetentionSchema.Clock fields = reader.readProto(RetentionSchema.Clock.parser());
    return new ClockFrame(
        fields.getIsRequest(), MessageHeader.clampTimestamp(fields.getWallTimeMillis()));
  }

  @Override
  public ChannelId channel() {
    return new ChannelId(0);
  }

  @Override
  public int getType() {
    return FrameTypes.CLOCK;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        RetentionSchema.Clock.newBuilder()
            .setIsRequest(isRequest)
            .setWallTimeMillis(wallTimeMillis)
            .build());
  }
}
