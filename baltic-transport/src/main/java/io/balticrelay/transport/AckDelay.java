package io.balticrelay.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the codecs may wait with their acknowledgements. Left alone they acknowledge every
 * batch of packets, and each acknowledgement wakes the sender (journal/transport-cpu.md).
 *
 * <p>Only a run of full packets waits. Anything else, such as an acknowledgement that opens this
 * side's window or a frame to send, ends the wait for all connections.
 */
final class AckDelay {
  private static final int MIN_FULL_PACKET_BYTES = 1200;
  private static final int MAX_PACKET_COUNT = 48;
  private static final int MIN_DELAY_MILLIS = 2;

  /** Below the max_ack_delay of 25 ms that peers allow for. */
  private static final int MAX_DELAY_MILLIS = 10;

  private static final int ROUND_TRIP_DIVISOR = 8;

  private final Runnable onTimeout;
  private @Nullable Future<?> timer;
  private int packetCount;
  private int delayMillis = MAX_DELAY_MILLIS;

  AckDelay(Runnable onTimeout) {
    this.onTimeout = onTimeout;
  }

  void recordPacket(int packetBytes, int roundTripMillis) {
    packetCount++;
    int allowedMillis =
        packetBytes < MIN_FULL_PACKET_BYTES ? 0 : roundTripMillis / ROUND_TRIP_DIVISOR;
    delayMillis = Math.min(delayMillis, allowedMillis);
  }

  void endWait() {
    delayMillis = 0;
  }

  /** Returns true if the codecs are to wait; otherwise starts a new run. */
  boolean tryWait(EventExecutor executor) {
    if (packetCount > 0 && packetCount < MAX_PACKET_COUNT && delayMillis >= MIN_DELAY_MILLIS) {
      if (timer == null) {
        timer = executor.schedule(this::expireWait, delayMillis, TimeUnit.MILLISECONDS);
      }
      return true;
    }
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    packetCount = 0;
    delayMillis = MAX_DELAY_MILLIS;
    return false;
  }

  private void expireWait() {
    timer = null;
    endWait();
    onTimeout.run();
  }
}
