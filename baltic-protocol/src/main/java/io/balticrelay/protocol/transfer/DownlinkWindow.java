package io.balticrelay.protocol.transfer;

import io.balticrelay.protocol.link.StallMonitor;

/**
 * Limits the bulk bytes that are requested and have not arrived, over all pipelines, to the
 * delivery rate times (round trip + queue time).
 *
 * <p>The queue time covers whatever delays a response besides the path, such as a busy source. It
 * is steered so that the least queueing delay in a round trip stays at a target: the downlink is
 * then never idle, and its queue is short. The process's own stalls never count as a queue.
 * journal/decisions/request-pipelines.md has the measurements behind the constants.
 */
public final class DownlinkWindow {
  static final int MIN_REQUEST_BYTES = 16 * 1024;

  /** A response of this size, with its overhead, fits in one frame. */
  private static final int MAX_REQUEST_BYTES = 210 * 1024;

  private static final int INITIAL_BYTES = 448 * 1024;

  /** Longer paths are mostly slow, and get half the initial window. */
  private static final int LONG_ROUND_TRIP_MILLIS = 150;

  /** With more in flight, the responses for a single long feed overflow the reorder buffer. */
  private static final int MAX_BYTES = 6 * 1024 * 1024;

  private static final int REQUESTS_PER_WINDOW = 6;
  private static final int MIN_ROUND_TRIP_MILLIS = 20;
  private static final int INITIAL_QUEUE_TIME_MILLIS = 100;

  // The limit on the queue time is the sum of these: for busy sources, and for retransmissions.
  private static final int MAX_QUEUE_TIME_MILLIS = 400;
  private static final int MAX_QUEUE_TIME_ROUND_COUNT = 4;

  /** The target queueing delay as a part of the round trip. */
  private static final double TARGET_DELAY_FRACTION = 0.33;

  /** On a slow, lossy path single packets cause much delay. This stays below congestion's 200. */
  private static final int LONG_PATH_DELAY_MILLIS = 180;

  /** The queue time is at most this part of the remaining time, so all pipelines end together. */
  private static final double REMAINING_FRACTION = 0.25;

  /**
   * The number of samples that an average covers, and of rounds for a factor of e in queue time.
   */
  private static final int SMOOTHING_COUNT = 8;

  /** One sample may include a retransmission, as on a path over TCP. */
  private static final int MIN_ROUND_SAMPLE_COUNT = 4;

  /** A smaller increase of the rate is noise. */
  public static final double MIN_RATE_GAIN = 1.1;

  final DeliveryRate rate = new DeliveryRate();

  /** The bulk bytes of the open requests, which the pipelines maintain. */
  long requestedBytes;

  private final StallMonitor stalls;
  private long dueBytes;
  private long inFlightBytes;
  private long deliveredBytes;
  private long arrivedBytes;
  private boolean hasFrame;
  private long backlogStartMillis = -1;
  private long backlogStartBytes;
  private long busySinceMillis;

  /** The shortest path of the sources. The others may have been measured behind the queue. */
  private double roundTripMillis = MIN_ROUND_TRIP_MILLIS;

  private double queueTimeMillis = INITIAL_QUEUE_TIME_MILLIS;
  private double meanDelayMillis;
  private long roundStartMillis;
  private double roundStartBytesPerMilli;
  private int roundSampleCount;
  private int roundDelayMillis = Integer.MAX_VALUE;

  DownlinkWindow(StallMonitor stalls) {
    this.stalls = stalls;
  }

  /** Precedes a request for {@code byteCount} bytes on a path of {@code pathMillis}. */
  void recordRequest(int byteCount, int pathMillis, long nowMillis) {
    inFlightBytes += byteCount;
    if (backlogStartMillis < 0) {
      backlogStartMillis = nowMillis;
      backlogStartBytes = arrivedBytes;
    }
    if (requestedBytes == 0) {
      busySinceMillis = nowMillis + pathMillis;
      roundStartMillis = busySinceMillis;
      roundTripMillis = Math.max(MIN_ROUND_TRIP_MILLIS, pathMillis);
    }
  }

  /** Takes a frame that came over a path of {@code pathMillis}, behind {@code queueMillis}. */
  void recordFrame(int byteCount, int pathMillis, int queueMillis, long nowMillis) {
    deliveredBytes += byteCount;
    hasFrame = true;
    int delayMillis = Math.max(0, queueMillis - stalls.getStallMillis());
    roundTripMillis = Math.min(roundTripMillis, Math.max(MIN_ROUND_TRIP_MILLIS, pathMillis));
    meanDelayMillis += (delayMillis - meanDelayMillis) / SMOOTHING_COUNT;
    roundDelayMillis = Math.min(roundDelayMillis, delayMillis);
    double roundCount = (nowMillis - roundStartMillis) / roundTripMillis;
    if (++roundSampleCount >= MIN_ROUND_SAMPLE_COUNT && roundCount >= 1) {
      double error = Math.max(-2, 1 - roundDelayMillis / getTargetDelayMillis());
      // While the rate rises the window grows with it, and its queue is yet to show.
      if (rate.getBytesPerMilli()
          > StrictMath.pow(MIN_RATE_GAIN, roundCount) * roundStartBytesPerMilli) {
        error = Math.min(0, error);
      }
      // The least delay lags, so the growth slows down as soon as the mean shows a queue.
      error = Math.min(error, Math.max(0.2, 1 - meanDelayMillis / getTargetDelayMillis()));
      double maxMillis =
          Math.min(
              MAX_QUEUE_TIME_MILLIS + MAX_QUEUE_TIME_ROUND_COUNT * roundTripMillis,
              REMAINING_FRACTION * rate.estimateMillis(dueBytes));
      queueTimeMillis *=
          StrictMath.exp(
              error * Math.min(roundCount, error > 0 ? SMOOTHING_COUNT : 2) / SMOOTHING_COUNT);
      queueTimeMillis = Math.max(0.75 * roundTripMillis, Math.min(queueTimeMillis, maxMillis));
      roundStartMillis = nowMillis;
      roundStartBytesPerMilli = rate.getBytesPerMilli();
      roundDelayMillis = Integer.MAX_VALUE;
      roundSampleCount = 0;
    }
  }

  /**
   * Updates the rate. Counting whole frames only would make the requests come in bursts.
   *
   * @param newDueBytes the bytes that all channels have to fetch, the requested ones included
   * @param pendingBytes the requested bytes that have arrived and complete no frame yet
   * @param newInFlightBytes the requested bytes that are on their way
   */
  void updateRate(long newDueBytes, long pendingBytes, long newInFlightBytes, long nowMillis) {
    dueBytes = newDueBytes;
    inFlightBytes = newInFlightBytes;
    long byteCount = deliveredBytes + pendingBytes - arrivedBytes;
    if (byteCount > 0) {
      arrivedBytes += byteCount;
      // Until there is a queue the rate may be rising, and a long average would hold it back.
      rate.addSample(byteCount, busySinceMillis, nowMillis, getLatencyMillis(), isFull() ? 3 : 1);
    }
    if (dueBytes == 0) {
      backlogStartMillis = -1;
      queueTimeMillis = INITIAL_QUEUE_TIME_MILLIS;
      meanDelayMillis = 0;
      roundStartBytesPerMilli = 0;
      hasFrame = false;
      rate.reset();
    }
  }

  private double getTargetDelayMillis() {
    return Math.max(
        TARGET_DELAY_FRACTION * roundTripMillis,
        roundTripMillis > LONG_ROUND_TRIP_MILLIS ? LONG_PATH_DELAY_MILLIS : 0);
  }

  /** Returns whether the responses pass a queue, which may also be at all of their sources. */
  public boolean isFull() {
    return meanDelayMillis >= 0.75 * getTargetDelayMillis();
  }

  /** Returns whether the downlink has had no queue for so long that the queue time has grown. */
  public boolean isUnderused() {
    return queueTimeMillis > 2 * Math.max(INITIAL_QUEUE_TIME_MILLIS, roundTripMillis);
  }

  /** Returns the round trip without the queue, of a link that has just measured {@code millis}. */
  int estimatePathMillis(int millis) {
    double maxQueueMillis = hasFrame ? Math.max(0, getDrainMillis() - roundTripMillis) : 0;
    return (int) Math.max(Math.min(millis, roundTripMillis), millis - maxQueueMillis);
  }

  public double getRoundTripMillis() {
    return roundTripMillis;
  }

  /** Returns the time that a request is meant to take. */
  double getLatencyMillis() {
    return roundTripMillis + queueTimeMillis + stalls.getStallMillis();
  }

  /** Returns how long the downlink needs for the bytes that are on their way. */
  public double getDrainMillis() {
    return rate.estimateMillis(inFlightBytes);
  }

  /** Returns the delivery rate since the first request of this backlog. */
  public int getMeanBytesPerMilli(long nowMillis) {
    return backlogStartMillis < 0
        ? 0
        : (int) ((arrivedBytes - backlogStartBytes) / (nowMillis - backlogStartMillis + 1));
  }

  public long getRequestedBytes() {
    return requestedBytes;
  }

  public long getDueBytes() {
    return dueBytes;
  }

  public long getArrivedBytes() {
    return arrivedBytes;
  }

  private int getLimitBytes() {
    int initialBytes = roundTripMillis > LONG_ROUND_TRIP_MILLIS ? INITIAL_BYTES / 2 : INITIAL_BYTES;
    double limit = hasFrame ? rate.getBytesPerMilli() * getLatencyMillis() : initialBytes;
    return (int) Math.max(2 * MIN_REQUEST_BYTES, Math.min(MAX_BYTES, limit));
  }

  /** Returns the bytes that must arrive before the next request. Below 0 it can be sent now. */
  long getExcessBytes() {
    return inFlightBytes - getLimitBytes();
  }

  /** Returns a size that shares the window among several sources, and fits in one frame. */
  int getMaxRequestBytes() {
    return Math.min(getLimitBytes() / REQUESTS_PER_WINDOW, MAX_REQUEST_BYTES);
  }
}
