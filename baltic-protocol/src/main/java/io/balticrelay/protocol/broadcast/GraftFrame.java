package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireWriter;

/** Makes the link eager, with the sender as the child. It holds unless the receiver refuses. */
public record GraftFrame(ChannelId channel) implements ChannelFrame {
  @Override
  public int getType() {
    return FrameTypes.GRAFT;
  }

  @Override
  public void writeFields(WireWriter writer) {}
}
