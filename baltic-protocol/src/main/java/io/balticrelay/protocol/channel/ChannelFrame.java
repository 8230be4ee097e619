package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;

/** A frame of one channel. On the wire, the channel id precedes the other fields. */
public interface ChannelFrame extends Frame {
  /** The limit on a retry hint. */
  int MAX_RETRY_MILLIS = 60_000;

  ChannelId channel();

  /** Writes the fields that follow the channel id. */
  void writeFields(WireWriter writer);

  @Override
  default Lane getLane() {
    return Lane.LIVE;
  }

  @Override
  default void writeTo(WireWriter writer) {
    channel().writeTo(writer);
    writeFields(writer);
  }
}
