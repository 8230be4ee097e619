package io.balticrelay.protocol.transfer;

/** A moving average of the delivery rate. Only the time in which a response was due counts. */
final class DeliveryRate {
  /** The rate to assume before the first sample: 1 Mbit/s. */
  private static final int DEFAULT_BYTES_PER_MILLI = 125;

  private double recentBytes;
  private double recentMillis;
  private double bytesPerMilli = DEFAULT_BYTES_PER_MILLI;
  private long lastSampleMillis;

  /**
   * Adds {@code byteCount} bytes, none of which could arrive before {@code earliestMillis}. The
   * average covers {@code latencyCount} times {@code latencyMillis}.
   */
  void addSample(
      long byteCount, long earliestMillis, long nowMillis, double latencyMillis, int latencyCount) {
    long elapsedMillis = Math.max(0, nowMillis - Math.max(lastSampleMillis, earliestMillis));
    double periodMillis = latencyCount * latencyMillis;
    double decay = StrictMath.exp(-elapsedMillis / periodMillis);
    // A stall weighs as one period, so that the next samples replace it.
    double weight = periodMillis / Math.max(periodMillis, (double) elapsedMillis);
    recentBytes = recentBytes * decay + weight * byteCount;
    recentMillis = recentMillis * decay + weight * elapsedMillis;
    // The first burst says little about the sustained rate.
    bytesPerMilli = recentBytes / Math.max(recentMillis, latencyMillis / 8);
    lastSampleMillis = nowMillis;
  }

  void reset() {
    recentBytes = 0;
    recentMillis = 0;
    bytesPerMilli = DEFAULT_BYTES_PER_MILLI;
  }

  boolean isKnown() {
    return recentBytes > 0;
  }

  double getBytesPerMilli() {
    return bytesPerMilli;
  }

  double estimateMillis(long byteCount) {
    return byteCount / bytesPerMilli;
  }
}
