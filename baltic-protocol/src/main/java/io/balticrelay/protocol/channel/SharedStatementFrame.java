package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;

/** Pushes a statement of several channels once for all of them. See {@link SharedStatements}. */
public record SharedStatementFrame(Statement statement) implements Frame {
  @Override
  public int getType() {
    return FrameTypes.SHARED_STATEMENT;
  }

  @Override
  public Lane getLane() {
    return Lane.LIVE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    statement.writeTo(writer);
  }
}
