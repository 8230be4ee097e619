package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * HyParView's DISCONNECT: the sender drops the link, and asks for a delay before the next offer.
 */
record Disconnect(int retryAfterMillis) implements ControlFrame {
  static final int TYPE = 18;

  static Disconnect readFrom(WireReader reader) {
    return new Disconnect(reader.readCount(Refusal.MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeVarint(retryAfterMillis);
  }
}
