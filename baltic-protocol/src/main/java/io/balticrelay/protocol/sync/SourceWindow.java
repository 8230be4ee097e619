package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Link;

/**
 * The bytes that may be requested from one neighbor at a time. The window is the measured delivery
 * rate times a target latency, so that it fills the path, queues little, and makes all sources
 * finish their last requests at about the same time. Far from the end of a backlog it is scaled up,
 * because retransmissions or a starved process can delay every answer beyond that latency.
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

  /** The window at the target latency. */
  private double unscaledBytes = INITIAL_BYTES;

  private int toleratedMillis;
  private int requestedBytes;
  private long deliveredBytes;

  SourceWindow(Link link) {
    this.link = link;
  }

  int getTargetLatencyMillis() {
    return 2 * link.getBaseRoundTripMillis() + QUEUE_ALLOWANCE_MILLIS;
  }

  /** Scales the window to {@code latencyMillis}, if that exceeds the target latency. */
  void setToleratedLatency(int latencyMillis) {
    toleratedMillis = latencyMillis;
  }

  private double getScale() {
    return deliveredBytes == 0
        ? 1
        : Math.max(1.0, (double) toleratedMillis / getTargetLatencyMillis());
  }

  private int getWindowBytes() {
    return (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, unscaledBytes * getScale()));
  }

  /** Returns the delivery rate that the window stands for. */
  double getBytesPerMilli() {
    return unscaledBytes / getTargetLatencyMillis();
  }

  boolean hasRoom() {
    return requestedBytes < getWindowBytes();
  }

  /** Returns the size of the next request. */
  int getRequestBytes() {
    return Math.max(
        MIN_REQUEST_BYTES,
        Math.min(getWindowBytes() / REQUESTS_PER_WINDOW, RequestFrame.MAX_BYTES_LIMIT / 2));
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
    double sampleBytes =
        (double) (deliveredBytes - deliveredBytesAtStart)
            * targetMillis
            / Math.max(1, latencyMillis);
    // A fast answer to a small request says nothing against a larger window.
    double newBytes =
        latencyMillis <= Math.max(targetMillis, toleratedMillis)
            ? Math.max(unscaledBytes, Math.min(sampleBytes, 2 * unscaledBytes))
            : (3 * unscaledBytes + Math.min(sampleBytes, unscaledBytes)) / 4;
    unscaledBytes = Math.max(MIN_BYTES / getScale(), Math.min(MAX_BYTES, newBytes));
  }
}
