package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireWriter;

/** Asks a public member to forward the packets of the ticket {@code nonce}. */
public record RelayRequest(long nonce) implements ControlFrame {
  public static final int TYPE = 6;

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(nonce);
  }
}
