package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireWriter;

/** The new address of a contact, passed on by each member that knew it under another one. */
record ContactMove(ContactRecord contact) implements ControlFrame {
  static final int TYPE = 26;

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    contact.writeTo(writer);
  }
}
