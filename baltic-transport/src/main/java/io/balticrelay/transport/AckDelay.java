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
 * side's window or a frame to send, ends the wait for all connections. Once a download is past its
 * slow start, the wait is longer and nothing ends it early.
 */
final class AckDelay {
  private static final int MIN_FULL_PACKET_BYTES = 1200;
  private static final int MAX_PACKET_COUNT = 48;
  private static final int MIN_DELAY_MILLIS = 2;

  /** Below the max_ack_delay of 25 ms that peers allow for. */
  private static final int MAX_DELAY_MILLIS = 10;

  private static final int ROUND_TRIP_DIVISOR = 8;

  /** This many full packets, with no pause between them, make a sustained download. */
  private static final int SUSTAINED_PACKET_COUNT = 2_000;

  private static final long SUSTAINED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int SUSTAINED_DELAY_FACTOR = 2;

  private final EventExecutor executor;
  private final Runnable onTimeout;
  private @Nullable Future<?> timer;
  private int packetCount;
  private int delayMillis = MAX_DELAY_MILLIS;
  private int downloadPacketCount;
  private long lastFullPacketNanos;

  AckDelay(EventExecutor executor, Runnable onTimeout) {
    this.executor = executor;
    this.onTimeout = onTimeout;
  }

  void recordPacket(int packetBytes, int roundTripMillis) {
    packetCount++;
    if (packetBytes < MIN_FULL_PACKET_BYTES) {
      endWait();
      return;
    }
    delayMillis = Math.min(delayMillis, roundTripMillis / ROUND_TRIP_DIVISOR);
    long nowNanos = executor.ticker().nanoTime();
    if (nowNanos - lastFullPacketNanos > SUSTAINED_PAUSE_NANOS) {
      downloadPacketCount = 0;
    }
    lastFullPacketNanos = nowNanos;
    downloadPacketCount = Math.min(downloadPacketCount + 1, SUSTAINED_PACKET_COUNT);
  }

  void endWait() {
    if (!isSustained()) {
      delayMillis = 0;
    }
  }

  private boolean isSustained() {
    return downloadPacketCount == SUSTAINED_PACKET_COUNT
        && executor.ticker().nanoTime() - lastFullPacketNanos <= SUSTAINED_PAUSE_NANOS;
  }

  /** Returns true if the codecs are to wait; otherwise starts a new run. */
  boolean tryWait() {
    boolean isSustained = isSustained();
    if (packetCount > 0
        && (isSustained || packetCount < MAX_PACKET_COUNT)
        && delayMillis >= MIN_DELAY_MILLIS) {
      if (timer == null) {
        int waitMillis = isSustained ? SUSTAINED_DELAY_FACTOR * delayMillis : delayMillis;
        timer = executor.schedule(this::expireWait, waitMillis, TimeUnit.MILLISECONDS);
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
    delayMillis = 0;
    onTimeout.run();
  }
}
