package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireWriter;

/** Says that the sender does not carry the channel, or no longer does. */
public record LeaveFrame(ChannelId channel) implements ChannelFrame {
  @Override
  public int getType() {
    return FrameTypes.LEAVE;
  }

  @Override
  public void writeFields(WireWriter writer) {}
}
