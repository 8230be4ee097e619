package io.balticrelay.protocol.sync;

/**
 * Limits the bytes that are requested or in verification over all links. On a slow downlink, the
 * smallest windows of many sources together would overflow its queue and starve the heartbeats.
 */
final class DeviceWindow {
  private static final int MIN_BYTES = 48 * 1024;
  private static final int MIN_SATURATED_BYTES = 8 * 1024;
  private static final int MAX_BYTES = 8 * 1024 * 1024;
  private static final double GAIN = 2.5;
  private static final int RATE_PERIOD_MILLIS = 1_000;
  private static final int PEAK_PERIOD_MILLIS = 10_000;
  private static final double MIN_BYTES_PER_MILLI = 16;

  /** A request may take this fraction of the remaining time without delaying the end. */
  private static final double SLACK_FRACTION = 1.0 / 8;

  /** By then a dead source has lost its link. */
  private static final int MAX_SLACK_MILLIS = 4_000;

  private static final int MAX_STALL_MILLIS = 15_000;
  private static final int SHORT_CATCH_UP_MILLIS = 4_000;
  private static final int MAX_TOLERATED_MILLIS = 2_000;

  /** With more in flight, the answers for a single long feed overflow {@link HeldRanges}. */
  private static final int MAX_TOLERATED_BYTES = 2 * 1024 * 1024;

  private long dueBytes;
  private int requestedBytes;
  private long startMillis;
  private long lastDeliveryMillis = Long.MIN_VALUE / 2;

  /** The delivered bytes, decayed exponentially up to {@link #lastDeliveryMillis}. */
  private double recentBytes;

  /** The estimate of the downlink's capacity. The recent rate also falls when a source dies. */
  private double peakBytesPerMilli = MIN_BYTES_PER_MILLI;

  void addRequest(int byteCount, long nowMillis) {
    if (requestedBytes == 0 && nowMillis - lastDeliveryMillis > RATE_PERIOD_MILLIS) {
      startMillis = nowMillis;
      lastDeliveryMillis = nowMillis;
      recentBytes = 0;
      peakBytesPerMilli = MIN_BYTES_PER_MILLI;
    }
    requestedBytes += byteCount;
  }

  void removeRequest(int byteCount) {
    requestedBytes -= byteCount;
  }

  void addDeliveredBytes(int byteCount, long nowMillis) {
    long elapsedMillis = nowMillis - lastDeliveryMillis;
    recentBytes = recentBytes * computeDecay(elapsedMillis) + byteCount;
    lastDeliveryMillis = nowMillis;
    double peakDecay = StrictMath.exp(-(double) elapsedMillis / PEAK_PERIOD_MILLIS);
    peakBytesPerMilli = Math.max(getBytesPerMilli(), peakBytesPerMilli * peakDecay);
  }

  int getRequestedBytes() {
    return requestedBytes;
  }

  /** Sets the bytes that all channels still have to fetch, the requested ones included. */
  void setDueBytes(long dueBytes) {
    this.dueBytes = dueBytes;
  }

  /** Returns the fraction of the due bytes that is requested. */
  double getRequestedFraction() {
    return (double) requestedBytes / Math.max(1, dueBytes);
  }

  /** Returns how long a request can stall without delaying the end of the catch-up. */
  int getSlackMillis() {
    return (int) Math.min(MAX_SLACK_MILLIS, SLACK_FRACTION * dueBytes / getBytesPerMilli());
  }

  /**
   * Returns the silence after which other sources get a request's spans. A live source that stalls
   * still delivers them later, so in a long catch-up a second request would only waste the
   * downlink.
   */
  int getStallTimeoutMillis() {
    double remainingMillis = dueBytes / getBytesPerMilli();
    return (int)
        Math.max(
            getSlackMillis(),
            Math.min(MAX_STALL_MILLIS, (remainingMillis - SHORT_CATCH_UP_MILLIS) / 2));
  }

  /** Returns the latency up to which a source's window does not shrink. */
  int getToleratedLatencyMillis() {
    return (int)
        Math.min(
            Math.min(getSlackMillis(), MAX_TOLERATED_MILLIS),
            MAX_TOLERATED_BYTES / getBytesPerMilli());
  }

  /** Returns the limit for a request to {@code source}. */
  int getLimit(Source source, long nowMillis) {
    // Late answers on a path without a queue do not mean that the downlink is full.
    int targetLatencyMillis =
        Math.max(
            source.getLoadedLatencyMillis(),
            source.isQueueing() ? 0 : Math.min(getSlackMillis(), MAX_TOLERATED_MILLIS));
    boolean isStarting = nowMillis - startMillis < 4L * targetLatencyMillis;
    double limit = isStarting ? MAX_BYTES : GAIN * peakBytesPerMilli * targetLatencyMillis;
    return (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, limit));
  }

  /** Returns a limit that keeps the downlink's queue short, at some cost in throughput. */
  int getSaturatedLimit(int targetLatencyMillis) {
    return (int)
        Math.max(
            MIN_SATURATED_BYTES, Math.min(MAX_BYTES, getBytesPerMilli() * targetLatencyMillis));
  }

  /** Returns how long the open requests other than {@code ownBytes} take on the downlink. */
  long getDrainMillis(int ownBytes) {
    return (long) ((requestedBytes - ownBytes) / peakBytesPerMilli);
  }

  private double getBytesPerMilli() {
    double periodMillis =
        RATE_PERIOD_MILLIS * (1 - computeDecay(lastDeliveryMillis - startMillis + 1));
    return Math.max(MIN_BYTES_PER_MILLI, recentBytes / periodMillis);
  }

  private static double computeDecay(long millis) {
    return StrictMath.exp(-(double) millis / RATE_PERIOD_MILLIS);
  }
}
