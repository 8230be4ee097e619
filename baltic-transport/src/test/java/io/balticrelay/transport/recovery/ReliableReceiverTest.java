package io.balticrelay.transport.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.FrameChunk;
import io.balticrelay.transport.packet.QueuedFrame;
import org.junit.jupiter.api.Test;

class ReliableReceiverTest {
  private final Downlink budget = new Downlink();

  /** Returns the bytes that {@code receiver} accepts behind a gap. */
  private static long fillReceiver(ReliableReceiver receiver) {
    for (long number = 1; ; number++) {
      DataPacket packet = new DataPacket(1, number);
      packet.chunks.add(
          new FrameChunk(0, 1000 * number, 1000, new QueuedFrame(null, 1000, 1000 * number)));
      if (!receiver.acceptPacket(packet, 0)) {
        return 1000 * number;
      }
      receiver.deliverChunks(packet);
    }
  }

  private ReliableReceiver createReceiver() {
    return new ReliableReceiver(budget, FrameCodec::decodeFrame, frame -> {});
  }

  @Test
  void boundsBufferedBytesOfEachConnectionAndOfDevice() {
    ReliableReceiver first = createReceiver();
    assertThat(fillReceiver(first)).isBetween(8L << 20, 16L << 20);
    fillReceiver(createReceiver());
    fillReceiver(createReceiver());
    assertThat(fillReceiver(createReceiver())).isBetween(16L << 10, 32L << 10);

    first.releaseBuffers();

    assertThat(fillReceiver(createReceiver())).isGreaterThan(8L << 20);
  }
}
