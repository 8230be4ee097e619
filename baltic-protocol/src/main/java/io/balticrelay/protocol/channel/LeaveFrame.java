package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * Closes the channel on a link.
 *
 * @param retryMillis 0 if the sender does not carry the channel; otherwise it is saturated, and the
 *     receiver reopens the channel only after this delay
 */
public record LeaveFrame(ChannelId channel, int retryMillis) implements ChannelFrame {
  public static LeaveFrame readFrom(ChannelId channel, WireReader reader) {
    return new LeaveFrame(channel, reader.readCount(MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return FrameTypes.LEAVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(retryMillis);
  }
}
