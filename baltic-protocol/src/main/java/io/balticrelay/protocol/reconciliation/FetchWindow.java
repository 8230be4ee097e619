package io.balticrelay.protocol.reconciliation;

/**
 * Limits the bytes that a device has requested over all links, so that its downlink stays busy and
 * the downlink's queue stays short.
 *
 * <p>The limit is the delivery rate times a target latency. That latency includes a slack, which
 * absorbs retransmissions and busy sources. The slack grows while the downlink has no queue,
 * shrinks while it has one, and vanishes towards the end of the backlog.
 */
final class FetchWindow {
  private static final int MIN_BYTES = 32 * 1024;
  private static final int INITIAL_BYTES = 256 * 1024;
  private static final int MAX_BYTES = 8 * 1024 * 1024;

  /** The window exceeds the measured rate while the downlink has no queue, so the rate can grow. */
  private static final int PROBE_GAIN_PERCENT = 150;

  private static final int RATE_PERIOD_MILLIS = 2_000;
  private static final int CAPACITY_PERIOD_MILLIS = 60_000;
  private static final int QUEUEING_DELAY_MILLIS = 30;
  private static final int STEADY_TOLERANCE_MILLIS = 4;
  private static final int INITIAL_SLACK_MILLIS = 150;
  private static final int MAX_SLACK_MILLIS = 2_000;
  private static final int SLACK_HALF_LIFE_MILLIS = 250;

  /** A request may take this fraction of the remaining time without delaying the end. */
  private static final double SLACK_FRACTION = 1.0 / 8;

  private static final int HEDGE_PERCENT = 5;

  private long hedgeCreditBytes = MIN_BYTES;
  private long dueBytes;
  private int requestedBytes;
  private long deliveredBytes;
  private double slackMillis = INITIAL_SLACK_MILLIS;
  private boolean isDownlinkFull;
  private long lastFullMillis = Long.MIN_VALUE / 2;
  private long lastQueueMillis = Long.MIN_VALUE / 2;
  private long busySinceMillis;
  private long lastUpdateMillis;
  private int steadyDelayMillis;
  private long steadySinceMillis;
  private int pathDelayMillis;
  private long lastSampleMillis;

  /** The decaying maximum of the delivery rate, or 0 before the first sample. */
  private double bytesPerMilli;

  /** The same over a longer period. A queue at a far lower rate is at the sources. */
  private double capacityBytesPerMilli;

  void addRequest(RangeRequest request) {
    request.deviceBytesAtStart = deliveredBytes;
    requestedBytes += request.estimatedBytes;
  }

  void removeRequest(RangeRequest request) {
    requestedBytes -= request.estimatedBytes;
  }

  void recordDelivery(int byteCount) {
    deliveredBytes += byteCount;
    addHedgeCredit(byteCount * HEDGE_PERCENT / 100);
  }

  void addHedgeCredit(int byteCount) {
    double limit = Math.max(MIN_BYTES, bytesPerMilli * MAX_SLACK_MILLIS / 2);
    hedgeCreditBytes = (long) Math.min((double) (hedgeCreditBytes + byteCount), limit);
  }

  /** Bounds duplicates, since on an overloaded downlink every request looks slow. */
  boolean tryHedge(int byteCount) {
    if (hedgeCreditBytes <= 0) {
      return false;
    }
    hedgeCreditBytes -= byteCount;
    return true;
  }

  /** Updates the rate after the whole response to the bulk {@code request} has arrived. */
  void sampleRate(RangeRequest request, long nowMillis) {
    long latencyMillis = Math.max(1, nowMillis - request.sentMillis);
    double sample = (double) (deliveredBytes - request.deviceBytesAtStart) / latencyMillis;
    // The rate decays only while there is more to request, so the next backlog starts with it.
    long busyMillis =
        dueBytes > requestedBytes ? Math.min(latencyMillis, nowMillis - lastSampleMillis) : 0;
    bytesPerMilli =
        Math.max(sample, bytesPerMilli * StrictMath.exp(-(double) busyMillis / RATE_PERIOD_MILLIS));
    capacityBytesPerMilli =
        Math.max(
            sample,
            capacityBytesPerMilli * StrictMath.exp(-(double) busyMillis / CAPACITY_PERIOD_MILLIS));
    lastSampleMillis = nowMillis;
  }

  /**
   * Adjusts the slack.
   *
   * @param newDueBytes the bytes that all channels have to fetch, the requested ones included
   * @param queueingDelayMillis the least queueing delay among the links that deliver
   */
  void updateSlack(long newDueBytes, int queueingDelayMillis, long nowMillis) {
    long elapsedMillis = nowMillis - lastUpdateMillis;
    // On a slow link, the burst of one small response is no standing queue.
    isDownlinkFull =
        requestedBytes > 0
            && 2 * bytesPerMilli >= capacityBytesPerMilli
            && subtractPathDelay(queueingDelayMillis, nowMillis)
                >= QUEUEING_DELAY_MILLIS + estimateMillis(MIN_BYTES / 2);
    lastFullMillis = isDownlinkFull ? nowMillis : lastFullMillis;
    lastQueueMillis = queueingDelayMillis > 0 ? nowMillis : lastQueueMillis;
    if (dueBytes == 0) {
      slackMillis = INITIAL_SLACK_MILLIS;
      busySinceMillis = nowMillis;
    } else if (isDownlinkFull) {
      slackMillis *= StrictMath.pow(0.5, (double) elapsedMillis / SLACK_HALF_LIFE_MILLIS);
    } else {
      slackMillis = Math.min(MAX_SLACK_MILLIS, slackMillis + elapsedMillis / 4.0);
    }
    dueBytes = newDueBytes;
    lastUpdateMillis = nowMillis;
  }

  /**
   * A queue fluctuates with the requests. A constant delay means that the path has become longer.
   */
  private int subtractPathDelay(int delayMillis, long nowMillis) {
    if (Math.abs(delayMillis - steadyDelayMillis) > STEADY_TOLERANCE_MILLIS) {
      steadyDelayMillis = delayMillis;
      steadySinceMillis = nowMillis;
    } else if (nowMillis - steadySinceMillis > RATE_PERIOD_MILLIS) {
      pathDelayMillis = steadyDelayMillis;
    }
    pathDelayMillis = Math.max(0, Math.min(pathDelayMillis, delayMillis));
    return delayMillis - pathDelayMillis;
  }

  boolean isDownlinkFull() {
    return isDownlinkFull;
  }

  /** Returns whether the downlink has had no queue of late, so that the sources limit the rate. */
  boolean isLimitedBySources(long nowMillis) {
    return nowMillis - lastFullMillis > RATE_PERIOD_MILLIS;
  }

  /** Returns whether not even a short queue has formed since the backlog began. */
  boolean hasNeverQueued() {
    return lastQueueMillis < busySinceMillis;
  }

  double getCapacityBytesPerMilli() {
    return capacityBytesPerMilli;
  }

  double getBytesPerMilli() {
    return bytesPerMilli;
  }

  long getBusyMillis(long nowMillis) {
    return nowMillis - busySinceMillis;
  }

  long getDueBytes() {
    return dueBytes;
  }

  int getRequestedBytes() {
    return requestedBytes;
  }

  /** Returns how long {@code byteCount} bytes take at the delivery rate, or 0 if it is unknown. */
  long estimateMillis(long byteCount) {
    return bytesPerMilli == 0 ? 0 : (long) (byteCount / bytesPerMilli);
  }

  int getSlackMillis() {
    // With more in flight, the responses for a single long feed overflow the reorder buffer.
    return (int)
        Math.min(
            slackMillis,
            (double) estimateMillis(Math.min(MAX_BYTES / 4, (long) (SLACK_FRACTION * dueBytes))));
  }

  /** Returns the limit that applies to a request to {@code source}. */
  int getLimitBytes(Source source) {
    if (bytesPerMilli == 0) {
      return INITIAL_BYTES;
    }
    double limit =
        (isDownlinkFull ? 1 : PROBE_GAIN_PERCENT / 100.0)
            * bytesPerMilli
            * (source.getBaseLatencyMillis() + getSlackMillis());
    return (int) Math.max(MIN_BYTES, Math.min(MAX_BYTES, limit));
  }
}
