package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;

/** A frame of the data plane, which the test network passes without encoding. */
record DataFrame() implements Frame {
  @Override
  public int getType() {
    return FrameTypes.CONTROL_LIMIT;
  }

  @Override
  public Lane getLane() {
    return Lane.LIVE;
  }

  @Override
  public void writeTo(WireWriter writer) {}
}
