package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;

/** A request for a neighbor's wall clock, or its answer. */
public record ClockFrame(boolean isRequest, long wallTimeMillis) implements Frame {
  public static ClockFrame readFrom(WireReader reader) {
    RetentionSchema.Clock fields = reader.readProto(RetentionSchema.Clock.parser());
    return new ClockFrame(
        fields.getIsRequest(), MessageHeader.clampTimestamp(fields.getWallTimeMillis()));
  }

  @Override
  public Lane getLane() {
    return Lane.LIVE;
  }

  @Override
  public int getType() {
    return FrameTypes.CLOCK;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        RetentionSchema.Clock.newBuilder()
            .setIsRequest(isRequest)
            .setWallTimeMillis(wallTimeMillis)
            .build());
  }
}
