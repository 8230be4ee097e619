package io.balticrelay.transport.recovery;

/**
 * The round-trip time of a path (RFC 9002, section 5), and its queueing delay in each direction.
 *
 * <p>Acknowledgements carry the peer's clock. Its offset from the local clock is taken whenever the
 * round trip shows no queue, so drift and suspension do not accumulate.
 */
public final class RoundTripEstimator {
  static final long MAX_ACK_DELAY_MICROS = 25_000;

  private static final long GRANULARITY_MICROS = 1000;
  private static final long MINIMUM_PERIOD_MICROS = 30_000_000;

  private long smoothedMicros;
  private long variationMicros;
  private long latestMicros;
  private boolean hasSample;
  private long sampleTimeMicros;

  // The minimum covers the current period and the previous one.
  private long periodStartMicros;
  private long periodMinMicros;
  private long minMicros;

  private short clockOffsetMillis;
  private boolean isCalibrated;
  private long latestOutboundMicros;
  private long untakenOutboundMicros = Long.MAX_VALUE;
  private final StandingQueue outboundQueue = new StandingQueue();
  private final StandingQueue inboundQueue = new StandingQueue();

  /**
   * The lowest delay of the last 100 to 200 ms. Wi-Fi's batches and a stall of either process delay
   * only some packets, whereas a queue delays all.
   */
  private static final class StandingQueue {
    private static final long PERIOD_MICROS = 100_000;

    private long sampleMicros;
    private long periodMinMicros;
    long minMicros;

    void addSample(long delayMicros, long nowMicros) {
      if (nowMicros / PERIOD_MICROS != sampleMicros / PERIOD_MICROS) {
        minMicros = nowMicros - sampleMicros < PERIOD_MICROS ? periodMinMicros : delayMicros;
        periodMinMicros = delayMicros;
      }
      sampleMicros = nowMicros;
      periodMinMicros = Math.min(periodMinMicros, delayMicros);
      minMicros = Math.min(minMicros, delayMicros);
    }
  }

  /** Uses {@code initialMicros} until the first sample. */
  RoundTripEstimator(long initialMicros) {
    resetEstimate(initialMicros);
  }

  private void resetEstimate(long micros) {
    smoothedMicros = micros;
    variationMicros = micros / 2;
    latestMicros = micros;
    periodMinMicros = micros;
    minMicros = micros;
  }

  /**
   * Adds a sample.
   *
   * @param sampleMicros the round trip without the peer's acknowledgement delay
   * @param transitMillis the peer's clock at the arrival minus the local clock at the departure
   */
  void addSample(long sampleMicros, short transitMillis, long nowMicros) {
    if (!hasSample) {
      hasSample = true;
      periodStartMicros = nowMicros;
      resetEstimate(sampleMicros);
    } else if (nowMicros - periodStartMicros > MINIMUM_PERIOD_MICROS) {
      periodStartMicros = nowMicros;
      // A longer path is assumed to have grown equally in both directions.
      clockOffsetMillis = (short) (clockOffsetMillis + (periodMinMicros - minMicros) / 2000);
      minMicros = periodMinMicros;
      periodMinMicros = sampleMicros;
    }
    latestMicros = sampleMicros;
    periodMinMicros = Math.min(periodMinMicros, sampleMicros);
    minMicros = Math.min(minMicros, sampleMicros);
    variationMicros += (Math.abs(smoothedMicros - sampleMicros) - variationMicros) / 4;
    smoothedMicros += (sampleMicros - smoothedMicros) / 8;

    long queueMicros = sampleMicros - minMicros;
    if (queueMicros <= 2 * GRANULARITY_MICROS || (short) (transitMillis - clockOffsetMillis) < 0) {
      clockOffsetMillis = transitMillis;
    }
    latestOutboundMicros = 1000L * (short) (transitMillis - clockOffsetMillis);
    if (latestOutboundMicros > queueMicros) {
      latestOutboundMicros = queueMicros;
      clockOffsetMillis = (short) (transitMillis - (queueMicros + 999) / 1000);
    }
    untakenOutboundMicros = Math.min(untakenOutboundMicros, latestOutboundMicros);
    outboundQueue.addSample(latestOutboundMicros, nowMicros);
    inboundQueue.addSample(queueMicros - latestOutboundMicros, nowMicros);
    sampleTimeMicros = nowMicros;
  }

  /** A receiver of bulk data has few samples, and all of them may have waited for a batch. */
  void limitInboundQueue(long peerMeasuredMicros) {
    inboundQueue.minMicros = Math.min(inboundQueue.minMicros, peerMeasuredMicros);
  }

  /** Assumes {@code oneWayMicros} more in each direction, until a lower sample refutes that. */
  public void lengthenPath(long oneWayMicros, long nowMicros) {
    clockOffsetMillis = (short) (clockOffsetMillis + oneWayMicros / 1000);
    minMicros += 2 * oneWayMicros;
    periodMinMicros = minMicros;
    periodStartMicros = nowMicros;
    untakenOutboundMicros = Long.MAX_VALUE;
    outboundQueue.addSample(0, nowMicros);
    inboundQueue.addSample(0, nowMicros);
  }

  public long getSmoothedMicros() {
    return smoothedMicros;
  }

  public long getMinMicros() {
    return minMicros;
  }

  public long getOutboundQueueMicros() {
    return outboundQueue.minMicros;
  }

  /** Returns the lowest outbound queueing delay since the last call, or {@link Long#MAX_VALUE}. */
  public long takeMinOutboundQueueMicros() {
    long micros = untakenOutboundMicros;
    untakenOutboundMicros = Long.MAX_VALUE;
    return micros;
  }

  /** Records that the path has been measured while the device's uplink had no queue. */
  public void markCalibrated() {
    isCalibrated = true;
  }

  /** Returns false if the minimum may include the uplink's queue, which the path then misses. */
  public boolean isCalibrated() {
    return isCalibrated;
  }

  public long getInboundQueueMicros() {
    return inboundQueue.minMicros;
  }

  public boolean hasSampleSince(long timeMicros) {
    return hasSample && sampleTimeMicros >= timeMicros;
  }

  public long getProbeTimeoutMicros() {
    return smoothedMicros
        + Math.max(4 * variationMicros, GRANULARITY_MICROS)
        + MAX_ACK_DELAY_MICROS;
  }

  long getLatestMicros() {
    return latestMicros;
  }

  long getLatestOutboundQueueMicros() {
    return latestOutboundMicros;
  }

  /** Returns the age at which a packet that a later one has overtaken is lost. */
  long getLossDelayMicros() {
    long micros = Math.max(smoothedMicros, latestMicros);
    return micros + Math.max(micros / 8, GRANULARITY_MICROS);
  }
}
