package io.balticrelay.testbed.workload;

import java.nio.ByteBuffer;

/**
 * One direction of an access link: a first-in, first-out queue with tail drop, or a policer, which
 * delays nothing and drops what exceeds its rate and burst.
 */
public final class LinkQueue {
  public static final long DROPPED = Long.MIN_VALUE;

  /** A slow link still queues this much. */
  private static final int MIN_CAPACITY_BYTES = 8 * 1500;

  private static final int POLICER_BURST_BYTES = 32_000;

  /** One double: the time until which the link is busy. */
  private final ByteBuffer state;

  private double microsPerByte;
  private double maxDelayMicros = AccessLink.DEFAULT_QUEUE_MILLIS * 1_000;

  public LinkQueue() {
    this(ByteBuffer.allocate(Double.BYTES).putDouble(0, Double.NEGATIVE_INFINITY));
  }

  /**
   * Creates a queue whose state other processes may share. A race between them leaves one packet
   * uncounted.
   */
  public LinkQueue(ByteBuffer state) {
    this.state = state;
  }

  public void setBytesPerSecond(double bytesPerSecond) {
    microsPerByte = 1e6 / bytesPerSecond;
  }

  /** Sets the longest wait; 0 selects the policer. */
  public void setQueueMillis(double queueMillis) {
    maxDelayMicros = queueMillis * 1_000;
  }

  /** Returns the time that {@code ipBytes} take through the empty queue. */
  public long getTransmissionMicros(int ipBytes) {
    return isPolicer() ? 0 : (long) (ipBytes * microsPerByte);
  }

  /** Returns the time at which {@code ipBytes} will have left the queue, or {@link #DROPPED}. */
  public long enqueuePacket(long nowMicros, int ipBytes) {
    double startMicros = Math.max((double) nowMicros, state.getDouble(0));
    double limitMicros =
        isPolicer()
            ? (POLICER_BURST_BYTES - ipBytes) * microsPerByte
            : Math.max(maxDelayMicros, MIN_CAPACITY_BYTES * microsPerByte);
    if (startMicros - nowMicros > limitMicros) {
      return DROPPED;
    }

    double busyUntilMicros = startMicros + ipBytes * microsPerByte;
    state.putDouble(0, busyUntilMicros);
    return isPolicer() ? nowMicros : (long) Math.ceil(busyUntilMicros);
  }

  public boolean isIdle(long nowMicros) {
    return state.getDouble(0) + 1 < nowMicros;
  }

  private boolean isPolicer() {
    return maxDelayMicros == 0;
  }
}
