package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request for a neighbor's clocks, or its answer.
 *
 * @param steps forward steps of the wall clock which the sender has observed
 * @param bootTime null in a request, and from release 0.2.0
 */
public record ClockFrame(
    boolean isRequest, long wallTimeMillis, List<Step> steps, @Nullable BootTime bootTime)
    implements Frame {
  static final int MAX_STEP_COUNT = 64;

  /** A forward step, and the wall time after it. */
  public record Step(long sizeMillis, long endMillis) {}

  public ClockFrame(boolean isRequest, long wallTimeMillis) {
    this(isRequest, wallTimeMillis, List.of(), null);
  }

  public static ClockFrame readFrom(WireReader reader) {
    RetentionSchema.Clock fields = reader.readProto(RetentionSchema.Clock.parser());
    WireReader.requireCount("stepCount", fields.getStepsCount(), MAX_STEP_COUNT);
    List<Step> steps = new ArrayList<>();
    for (RetentionSchema.Clock.Step step : fields.getStepsList()) {
      steps.add(
          new Step(
              MessageHeader.clampTimestamp(step.getSizeMillis()),
              MessageHeader.clampTimestamp(step.getEndMillis())));
    }
    return new ClockFrame(
        fields.getIsRequest(),
        MessageHeader.clampTimestamp(fields.getWallTimeMillis()),
        steps,
        fields.hasBootTimeMillis()
            ? new BootTime(
                fields.getBootId(), MessageHeader.clampTimestamp(fields.getBootTimeMillis()))
            : null);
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
    RetentionSchema.Clock.Builder fields =
        RetentionSchema.Clock.newBuilder()
            .setIsRequest(isRequest)
            .setWallTimeMillis(wallTimeMillis);
    for (Step step : steps) {
      fields.addSteps(
          RetentionSchema.Clock.Step.newBuilder()
              .setSizeMillis(step.sizeMillis())
              .setEndMillis(step.endMillis()));
    }
    if (bootTime != null) {
      fields.setBootId(bootTime.bootId()).setBootTimeMillis(bootTime.elapsedMillis());
    }
    writer.writeProto(fields.build());
  }
}
