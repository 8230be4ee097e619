package io.balticrelay.protocol.link;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;

/** A frame of the control lane. */
public interface ControlFrame extends Frame {
  @Override
  default Lane getLane() {
    return Lane.CONTROL;
  }
}
