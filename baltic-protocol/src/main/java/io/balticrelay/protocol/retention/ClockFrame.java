package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;

/**
 * A request for a neighbor's wall clock, or its answer.
 *
 * @param stepMillis the last forward step of that clock which the sender has observed, or 0
 * @param stepEndMillis the wall time after that step
 */
public record ClockFrame(
    boolean isRequest, long wallTimeMillis, long stepMillis, long stepEndMillis) implements Frame {
  public ClockFrame(boolean isRequest, long wallTimeMillis) {
    this(isRequest, wallTimeMillis, 0, 0);
  }

  public static ClockFrame readFrom(WireReader reader) {
    RetentionSchema.Clock fields = reader.readProto(RetentionSchema.Clock.parser());
    return new ClockFrame(
        fields.getIsRequest(),
        MessageHeader.clampTimestamp(fields.getWallTimeMillis()),
        MessageHeader.clampTimestamp(fields.getStepMillis()),
        MessageHeader.clampTimestamp(fields.getStepEndMillis()));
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
            .setStepMillis(stepMillis)
            .setStepEndMillis(stepEndMillis)
            .build());
  }
}
