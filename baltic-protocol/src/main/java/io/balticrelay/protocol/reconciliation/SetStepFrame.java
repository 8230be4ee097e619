package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** A step of the comparison of a channel's version vectors, or of its statements. */
public sealed interface SetStepFrame extends ChannelFrame {
  SetStep<?> step();

  /** A repeated comparison is rarely urgent, and must not delay requests or live messages. */
  @Override
  default Lane getLane() {
    return step().isRepeat() && !step().isOpening() ? Lane.BULK : Lane.LIVE;
  }

  /** Compares version vectors. An opening step also opens the channel on its link. */
  record Heads(ChannelId channel, SetStep<FeedPosition> step) implements SetStepFrame {
    public static Heads readFrom(ChannelId channel, WireReader reader) {
      return new Heads(channel, SetStep.readFrom(reader, FeedPosition::readFrom));
    }

    @Override
    public int getType() {
      return FrameTypes.HEADS;
    }

    @Override
    public void writeFields(WireWriter writer) {
      step.writeTo(writer, FeedPosition::writeTo);
    }
  }

  /** Compares statement sets. */
  record Statements(ChannelId channel, SetStep<Statement> step) implements SetStepFrame {
    public static Statements readFrom(ChannelId channel, WireReader reader) {
      return new Statements(channel, SetStep.readFrom(reader, Statement::readFrom));
    }

    /** Private posts wait for these comparisons, so no catch-up may delay them. */
    @Override
    public Lane getLane() {
      return Lane.LIVE;
    }

    @Override
    public int getType() {
      return FrameTypes.STATEMENTS;
    }

    @Override
    public void writeFields(WireWriter writer) {
      step.writeTo(writer, Statement::writeTo);
    }
  }
}
