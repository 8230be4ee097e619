package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Link;

/**
 * The bytes that may be requested from one neighbor at a time. The window is the measured delivery
 * rate times a target latency, so that it fills the path, queues little, and makes all sources
 * finish their last requests at about the same time.
 */
final class SourceWindow {
  /** A message's share of a range's framing and signature, roughly. */
  static final int MESSAGE_OVERHEAD_BYTES = 24;

  private static final int MIN_BYTES = 16 * 1024;
  private static final int MIN_REQUEST_BYTES = 14 * 1024;
  private static final int SLOW_START_BYTES = 512 * 1024;
  private static final int INITIAL_BYTES = 128 * 1024;
  private static final int MAX_BYTES = 4 * 1024 * 1024;
  private static final int QUEUE_ALLOWANCE_MILLIS = 40;
  private static final int REQUESTS_PER_WINDOW = 3;

  private final Link link;
  private int windowBytes = INITIAL_BYTES;
  private int requestedBytes;
  private long deliveredBytes;

  SourceWindow(Link link) {
    this.link = link;
  }

  int getTargetLatencyMillis() {
    return 2 * link.getBaseRoundTripMillis() + QUEUE_ALLOWANCE_MILLIS;
  }

  boolean hasRoom() {
    return requestedBytes < windowBytes;
  }

  /** Returns the size of the next request. */
  int getRequestBytes() {
    return Math.max(
        MIN_REQUEST_BYTES,
        Math.min(windowBytes / REQUESTS_PER_WINDOW, RequestFrame.MAX_BYTES_LIMIT / 2));
  }

  int getRequestedBytes() {
    return requestedBytes;
  }

  long getDeliveredBytes() {
    return deliveredBytes;
  }

  void addRequestedBytes(int byteCount) {
    requestedBytes += byteCount;
  }

  void addDeliveredBytes(int byteCount) {
    deliveredBytes += byteCount;
  }

  /** Adjusts the window after a request that took {@code latencyMillis}. */
  void addSample(long deliveredBytesAtStart, long latencyMillis) {
    // Until the transport's slow start is over, answers are late although the path has room.
    int targetMillis = getTargetLatencyMillis() * (deliveredBytes < SLOW_START_BYTES ? 2 : 1);
    long sampleBytes =
        (deliveredBytes - deliveredBytesAtStart) * targetMillis / Math.max(1, latencyMillis);
    // A fast answer to a small request says nothing against a larger window.
    long newBytes =
        latencyMillis <= targetMillis
            ? Math.max(windowBytes, Math.min(sampleBytes, 2L * windowBytes))
            : (3L * windowBytes + Math.min(sampleBytes, windowBytes)) / 4;
    windowBytes = (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, newBytes));
  }
}
