package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** One step of the exchange of an application's {@link Digest}. */
@SuppressWarnings("ArrayRecordComponent") // Frames are not compared.
public record DigestFrame(ChannelId channel, Step step, byte[] body) implements ChannelFrame {
  /** What the body is. The order is part of the wire format. */
  public enum Step {
    SUMMARY,
    /** A summary that asks for the receiver's summary in return. */
    SUMMARY_QUERY,
    REQUEST,
    DELTA
  }

  public static DigestFrame readFrom(ChannelId channel, WireReader reader) {
    return new DigestFrame(
        channel,
        reader.readEnum(Step.values()),
        reader.readBytes(reader.readCount(Digest.MAX_BYTES)));
  }

  @Override
  public int getType() {
    return FrameTypes.APPLICATION_DIGEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeEnum(step);
    writer.writeVarint(body.length);
    writer.writeBytes(body);
  }
}
