package io.balticrelay.testbed.workload;

/** One direction of an access link: a first-in, first-out queue with tail drop. */
public final class LinkQueue {
  public static final long DROPPED = Long.MIN_VALUE;

  private static final long MAX_DELAY_MICROS = 100_000;

  /** A slow link still queues this much. */
  private static final int MIN_CAPACITY_BYTES = 8 * 1500;

  private double microsPerByte;
  private double busyUntilMicros = Double.NEGATIVE_INFINITY;
  private long byteCount;

  public void setBytesPerSecond(double bytesPerSecond) {
    microsPerByte = 1e6 / bytesPerSecond;
  }

  public double getMicrosPerByte() {
    return microsPerByte;
  }

  /** Returns the time at which {@code ipBytes} will have left the queue, or {@link #DROPPED}. */
  public long enqueuePacket(long nowMicros, int ipBytes) {
    double startMicros = Math.max((double) nowMicros, busyUntilMicros);
    if (startMicros - nowMicros > Math.max(MAX_DELAY_MICROS, MIN_CAPACITY_BYTES * microsPerByte)) {
      return DROPPED;
    }
    byteCount += ipBytes;
    busyUntilMicros = startMicros + ipBytes * microsPerByte;
    return (long) Math.ceil(busyUntilMicros);
  }

  public boolean isIdle(long nowMicros) {
    return busyUntilMicros + 1 < nowMicros;
  }

  public long getByteCount() {
    return byteCount;
  }
}
