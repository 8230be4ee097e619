package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;
import java.util.Arrays;

/**
 * What acknowledgements show of a path, as in draft-ietf-ccwg-bbr: samples of the delivery rate,
 * round trips, the highest recent rate, and the aggregation of acknowledgements. Rates are in bytes
 * per second.
 */
final class PathModel {
  private static final int AGGREGATION_ROUND_COUNT = 10;

  /** A shorter round, on a LAN or a slow link, would be too small a sample of rate and loss. */
  private static final int MIN_ROUND_BYTES = 8 * Packet.BASE_BYTES;

  long inFlightBytes;
  long deliveredBytes;

  // The sample of the latest acknowledgement.
  long sampleRate;
  long sampleBytes;
  long newlyDeliveredBytes;
  int newlyDeliveredCount;
  boolean isRoundStart;

  private long deliveredMicros;
  private long intervalStartMicros;
  private long sampledBytes;
  private int unsampledCount;

  /** Packets are application-limited until {@link #deliveredBytes} exceeds this. */
  private long applicationLimitBytes;

  private long roundEndBytes;
  private long roundSentBytes;
  private long cycleMaxRate;
  private long previousCycleMaxRate;

  private final long[] roundExtraBytes = new long[AGGREGATION_ROUND_COUNT];
  private int roundIndex;
  private long extraBytes;
  private long aggregationStartMicros;
  private long aggregationBytes;

  long getMaxRate() {
    return Math.max(cycleMaxRate, previousCycleMaxRate);
  }

  /** Returns the most bytes that were lately acknowledged ahead of the rate: extra_acked. */
  long getExtraBytes() {
    return extraBytes;
  }

  void markApplicationLimited() {
    applicationLimitBytes = deliveredBytes + inFlightBytes;
  }

  /** Returns whether {@code packet} ends an idle time. */
  boolean onSent(SentPacket packet) {
    packet.isApplicationLimited = deliveredBytes <= applicationLimitBytes;
    boolean isRestart = inFlightBytes == 0 && packet.isApplicationLimited;
    if (isRestart) {
      intervalStartMicros = packet.sentMicros;
      deliveredMicros = packet.sentMicros;
      aggregationStartMicros = packet.sentMicros;
      aggregationBytes = 0;
    }
    inFlightBytes += packet.byteCount;
    roundSentBytes += packet.byteCount;
    packet.inFlightBytes = inFlightBytes;
    packet.deliveredBytes = deliveredBytes;
    packet.deliveredMicros = deliveredMicros;
    packet.intervalStartMicros = intervalStartMicros;
    return isRestart;
  }

  void onDelivered(SentPacket packet, long nowMicros) {
    inFlightBytes -= packet.byteCount;
    deliveredBytes += packet.byteCount;
    deliveredMicros = nowMicros;
    unsampledCount++;
  }

  /** Takes the sample of an acknowledgement whose highest packet is {@code newest}. */
  void takeSample(SentPacket newest, long rateLimit, long nowMicros) {
    newlyDeliveredBytes = deliveredBytes - sampledBytes;
    sampledBytes = deliveredBytes;
    newlyDeliveredCount = unsampledCount;
    unsampledCount = 0;
    sampleBytes = deliveredBytes - newest.deliveredBytes;
    long intervalMicros =
        Math.max(
            newest.sentMicros - newest.intervalStartMicros, nowMicros - newest.deliveredMicros);
    intervalStartMicros = newest.sentMicros;
    sampleRate = Math.min(rateLimit, sampleBytes * 1_000_000 / Math.max(100, intervalMicros));
    if (sampleRate >= getMaxRate() || !newest.isApplicationLimited) {
      cycleMaxRate = Math.max(cycleMaxRate, sampleRate);
    }
    isRoundStart = newest.deliveredBytes >= roundEndBytes && roundSentBytes >= MIN_ROUND_BYTES;
    if (isRoundStart) {
      startRound();
    }
  }

  void startRound() {
    roundEndBytes = deliveredBytes;
    roundSentBytes = 0;
  }

  /** Forgets the rates from before the last call. */
  void advanceCycle() {
    if (cycleMaxRate > 0) {
      previousCycleMaxRate = cycleMaxRate;
      cycleMaxRate = 0;
    }
  }

  void limitMaxRate(long rate) {
    cycleMaxRate = Math.min(cycleMaxRate, rate);
    previousCycleMaxRate = Math.min(previousCycleMaxRate, rate);
  }

  void updateAggregation(long rate, long windowBytes, long nowMicros) {
    if (isRoundStart) {
      roundIndex = (roundIndex + 1) % AGGREGATION_ROUND_COUNT;
      roundExtraBytes[roundIndex] = 0;
      extraBytes = 0;
      for (long byteCount : roundExtraBytes) {
        extraBytes = Math.max(extraBytes, byteCount);
      }
    }
    long expectedBytes =
        (long) (1e-6 * (double) rate * (double) (nowMicros - aggregationStartMicros));
    if (aggregationBytes <= expectedBytes) {
      aggregationStartMicros = nowMicros;
      aggregationBytes = 0;
      expectedBytes = 0;
    }
    aggregationBytes += newlyDeliveredBytes;
    long excessBytes = Math.min(aggregationBytes - expectedBytes, windowBytes);
    roundExtraBytes[roundIndex] = Math.max(roundExtraBytes[roundIndex], excessBytes);
    extraBytes = Math.max(extraBytes, excessBytes);
  }

  void resetAggregation() {
    Arrays.fill(roundExtraBytes, 0);
    extraBytes = 0;
  }
}
