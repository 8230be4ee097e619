package io.balticrelay.transport;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Random;

/** A frame of arbitrary bytes on any lane. */
record TestFrame(Lane lane, ByteBuffer payload) implements Frame {
  static TestFrame createRandom(Lane lane, int byteCount, long seed) {
    byte[] bytes = new byte[byteCount];
    new Random(seed).nextBytes(bytes);
    return new TestFrame(lane, ByteBuffer.wrap(bytes));
  }

  static Frame decode(ByteBuffer bytes) {
    return WireReader.decodeValue(
        bytes,
        reader -> new TestFrame(reader.readEnum(Lane.values()), reader.readBuffer(MAX_BYTES)));
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public int getType() {
    return lane.ordinal();
  }

  @Override
  public Lane getLane() {
    return lane;
  }

  /** An empty frame stands for a broadcast. */
  @Override
  public boolean isRedundant() {
    return !payload.hasRemaining();
  }

  /** An empty control frame stands for a heartbeat. */
  @Override
  public boolean isPeriodic() {
    return lane == Lane.CONTROL && !payload.hasRemaining();
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeBuffer(payload);
  }
}
