package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireWriter;

/** Consumes the ticket {@code nonce} and turns the connection that carries it into the link. */
public record LinkOpen(long nonce) implements ControlFrame {
  public static final int TYPE = 5;

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(nonce);
  }
}
