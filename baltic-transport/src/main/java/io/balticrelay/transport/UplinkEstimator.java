package io.balticrelay.transport;

import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.recovery.ReliableSender;
import io.balticrelay.transport.recovery.RoundTripEstimator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Detects that the device's own uplink is the bottleneck, and measures it.
 *
 * <p>A queue at one peer delays one connection, and a queue in the uplink delays all. So the
 * uplink's queue is a low quantile of the connections' outbound queueing delays. It is not their
 * minimum, because a path that was first measured behind a queue does not show it. While the busy
 * connections show a queue, an idle one is pinged to confirm it. Rates are IP bytes per second.
 *
 * <p>A shortage of CPU time also delays all connections. The recent stall of this process is
 * therefore subtracted from the queue, and a capacity that was measured in a stall expires soon.
 * Stalls are sampled from the first sign of a queue, because no other timer may be running.
 */
final class UplinkEstimator {
  private static final long SAMPLE_MICROS = 200_000;
  private static final int RATE_SAMPLE_COUNT = 5;
  private static final int REQUIRED_CONNECTION_COUNT = 3;
  private static final long SATURATED_QUEUE_MICROS = 20_000;
  private static final long TARGET_QUEUE_MICROS = 35_000;

  /** The rate limit removes the queue's excess over the target in about this time. */
  private static final double DRAIN_MICROS = 500_000;

  private static final double MIN_GAIN = 0.75;
  private static final double PROBE_GAIN = 1.1;
  private static final long MIN_RATE_LIMIT = 8000;

  /** Less traffic than this cannot explain a queue, which is then jitter or another program's. */
  private static final long MIN_LOAD_BYTES = 6 * Packet.BASE_BYTES;

  /** Below this rate, a delay on relayed links is more likely the relay's than this uplink's. */
  private static final long MIN_RELAYED_RATE = 25_000;

  private static final int LOSS_SAMPLE_COUNT = 32;

  private static final long LIMIT_EXPIRY_MICROS = 1_000_000;

  /**
   * No pacer follows a relay's scheduler. Without a limit, the queues of all its links overflow the
   * modem at once, and the capacity that is then measured is far too low.
   */
  private static final long RELAY_LIMIT_EXPIRY_MICROS = 4_000_000;

  /** A relay's links take any excess at once, so its limit rises slowly at first, as in CUBIC. */
  private static final double RELAY_DOUBLING_MICROS = 3_000_000;

  /** A relay's rate samples are exact only in the sum, since the measured queue rises in steps. */
  private static final int RELAY_FIRST_SAMPLE_COUNT = 3;

  static final long CAPACITY_EXPIRY_MICROS = 60_000_000;
  private static final long STALLED_CAPACITY_EXPIRY_MICROS = 3_000_000;
  private static final long DRAIN_CHECK_MICROS = 1_500_000;

  /**
   * An uplink that carries this multiple of its saturated rate without a queue was not full. Stalls
   * of the peers cause such a measurement, which also expires soon.
   */
  private static final int REFUTING_FACTOR = 2;

  private static final long STALL_SAMPLING_MICROS = 1_000_000;

  /** A process that sends little has few timers, and so notices only some of its stalls. */
  private static final long STALL_MEMORY_MICROS = 10_000_000;

  /** An uplink that has had a queue of the target's length within this time needs no probes. */
  private static final long DEEP_QUEUE_MEMORY_MICROS = 10_000_000;

  /** A loss of one in this many delivered bytes starts the probes for a policer. */
  private static final int SUSPECTED_LOSS_DIVISOR = 16;

  final PolicerDetector policer;
  private final Collection<PacedConnection> connections;
  private final StallMeter stalls;
  private final long[] rates = new long[RATE_SAMPLE_COUNT];
  private final DepartureCounter departures = new DepartureCounter();
  private long sampleCount;
  private long sampleStartMicros;
  private long untrackedBytes;
  private int saturatedCount;
  private long saturatedMicros;
  private long busyMicros;
  private long relayedMicros = Long.MIN_VALUE;
  private long deepQueueMicros = Long.MIN_VALUE / 2;
  private long saturatedRate;
  private long capacity;
  private long capacityExpiryMicros;
  private long rateLimit;

  /** The number of rate samples, up to all, that were taken under the current limit. */
  private int limitedCount;

  private long queueMicros;
  private long feedbackMicros;
  private double lossPercent;
  private UplinkStatus status = UplinkStatus.IDLE;

  private long drainStartMicros;
  private long drainStartQueueMicros;
  private long drainStartCapacity;
  private boolean hasRelaySlowedDown;

  /** What the connections report for one interval. */
  private static final class Sample {
    final List<PacedConnection> idleConnections = new ArrayList<>();
    long deliveredBytes;
    long lostBytes;
    long inFlightBytes;
    long urgentBytes;
    long queueMicros = Long.MAX_VALUE;
    long minRoundTripMicros = Long.MAX_VALUE;
    int measuredCount;
    int lossyCount;
    int stalledPeerCount;
  }

  /** {@code connections} is a live view. */
  UplinkEstimator(Collection<PacedConnection> connections, StallMeter stalls) {
    this.connections = connections;
    this.stalls = stalls;
    policer = new PolicerDetector(connections);
  }

  /** Counts bytes whose delivery no peer reports: headers, acknowledgements and relayed packets. */
  void addUntrackedBytes(int byteCount) {
    untrackedBytes += byteCount;
  }

  /** Returns the rate that keeps the uplink's queue short, or 0 if no limit is needed. */
  long getRateLimit() {
    return selectLowerRate(rateLimit, policer.getRateLimit());
  }

  /** Returns the lower of two rates, of which 0 means unknown. */
  private static long selectLowerRate(long first, long second) {
    return first == 0 || second == 0 ? first + second : Math.min(first, second);
  }

  void recordRelayedPacket() {
    relayedMicros = sampleStartMicros;
  }

  private boolean isRelay() {
    return relayedMicros > sampleStartMicros - RELAY_LIMIT_EXPIRY_MICROS;
  }

  boolean isSaturatedRelay() {
    return getRateLimit() > 0 && isRelay();
  }

  UplinkStatus getStatus() {
    return status;
  }

  /** Ends the current sample if it is due. */
  void updateEstimate(long nowMicros, UplinkScheduler scheduler) {
    long elapsedMicros = nowMicros - sampleStartMicros;
    // An overload commits bytes until it is detected, so samples are shorter without a limit.
    if (elapsedMicros < (rateLimit == 0 ? SAMPLE_MICROS / 2 : SAMPLE_MICROS)) {
      return;
    }
    stalls.recordOverdueSample(nowMicros);
    // The previous sample's time counts, because a stall may have delayed this one.
    if (sampleStartMicros - saturatedMicros <= STALLED_CAPACITY_EXPIRY_MICROS
        && stalls.hasLongStallSince(saturatedMicros - STALL_MEMORY_MICROS)) {
      capacityExpiryMicros = STALLED_CAPACITY_EXPIRY_MICROS;
    }
    Sample sample = collectSample(nowMicros);
    boolean isLoaded =
        rateLimit > 0
            || sample.inFlightBytes + untrackedBytes * SAMPLE_MICROS / elapsedMicros / 2
                >= MIN_LOAD_BYTES;
    sampleStartMicros = nowMicros;

    int connectionCount = sample.measuredCount + sample.idleConnections.size();
    boolean isConclusive =
        sample.measuredCount >= Math.max(2, Math.min(REQUIRED_CONNECTION_COUNT, connectionCount));
    if (isLoaded && sample.queueMicros >= SATURATED_QUEUE_MICROS) {
      pingIdleConnections(sample, scheduler);
    }
    if (!isLoaded || (connectionCount == 0 && sample.inFlightBytes == 0)) {
      queueMicros = 0;
    } else {
      queueMicros = isConclusive ? sample.queueMicros : Math.min(queueMicros, sample.queueMicros);
    }
    recordRate(sample, elapsedMicros, nowMicros);
    rebaseForeignDelay(nowMicros);
    boolean isPoliced = isLoaded && isConclusive && 2 * sample.lossyCount > sample.measuredCount;
    saturatedCount = queueMicros >= SATURATED_QUEUE_MICROS || isPoliced ? saturatedCount + 1 : 0;
    if (saturatedCount > 0) {
      stalls.sampleUntil(nowMicros + STALL_SAMPLING_MICROS);
    }
    boolean isSaturated = saturatedCount >= (rateLimit > 0 ? 1 : 2);
    updateLimit(isSaturated, nowMicros);
    if (nowMicros - saturatedMicros <= STALLED_CAPACITY_EXPIRY_MICROS
        && 2 * sample.stalledPeerCount > sample.measuredCount) {
      capacityExpiryMicros = STALLED_CAPACITY_EXPIRY_MICROS;
    }
    updatePolicer(sample, nowMicros);

    long knownCapacity = selectLowerRate(capacity, policer.getCapacity());
    long waitMicros =
        getRateLimit() == 0
            ? 0
            : queueMicros
                + scheduler.getLiveWaitMicros(nowMicros)
                + sample.urgentBytes * 1_000_000 / Math.max(knownCapacity, MIN_RATE_LIMIT);
    status =
        new UplinkStatus(
            knownCapacity,
            getAverageRate(RATE_SAMPLE_COUNT),
            (int) Math.min(Integer.MAX_VALUE, waitMicros / 1000),
            (int) lossPercent);
  }

  private void recordRate(Sample sample, long elapsedMicros, long nowMicros) {
    // Most of a relay's bytes are untracked. If they counted when they are sent, its capacity would
    // follow its own limit, and the two would oscillate.
    // The measured queue is that of a round trip ago.
    feedbackMicros = sample.measuredCount == 0 ? feedbackMicros : sample.minRoundTripMicros;
    long departedBytes =
        departures.takeDepartedBytes(
            untrackedBytes, isRelay() ? queueMicros + feedbackMicros : 0, nowMicros);
    untrackedBytes = 0;
    // A full uplink drops the same part of the untracked bytes.
    double deliveredFraction =
        (sample.deliveredBytes + 1.0) / (sample.deliveredBytes + sample.lostBytes + 1.0);
    rates[(int) (++sampleCount % RATE_SAMPLE_COUNT)] =
        (sample.deliveredBytes + (long) (deliveredFraction * (double) departedBytes))
            * 1_000_000
            / elapsedMicros;
  }

  private void updatePolicer(Sample sample, long nowMicros) {
    deepQueueMicros = queueMicros >= TARGET_QUEUE_MICROS ? nowMicros : deepQueueMicros;
    long averageRate = getAverageRate(RATE_SAMPLE_COUNT);
    // Bursts between pauses overflow any queue, at an average far below the capacity.
    boolean hasPaused = false;
    for (long rate : rates) {
      hasPaused |= 4 * rate < averageRate;
    }
    if (hasPaused
        || nowMicros - deepQueueMicros < DEEP_QUEUE_MEMORY_MICROS
        || 2 * sample.stalledPeerCount > sample.measuredCount) {
      policer.discardMeasurement();
    } else if (isRelay() || SUSPECTED_LOSS_DIVISOR * sample.lostBytes > sample.deliveredBytes) {
      policer.suspectLoss(nowMicros);
    }
    policer.updateEstimate(averageRate, isRelay(), nowMicros);
  }

  private Sample collectSample(long nowMicros) {
    Sample sample = new Sample();
    List<Long> delays = new ArrayList<>();
    List<Long> preferredDelays = new ArrayList<>();
    int directCount = 0;
    for (PacedConnection connection : connections) {
      directCount +=
          connection.isEstablished() && connection.usesUplink() && !connection.getPath().isRelayed()
              ? 1
              : 0;
    }
    lossPercent = directCount < REQUIRED_CONNECTION_COUNT ? 0 : lossPercent;
    boolean ignoresRelayed = directCount > 1 || status.sendBytesPerSecond() < MIN_RELAYED_RATE;
    for (PacedConnection connection : connections) {
      ReliableSender sender = connection.sender;
      long deliveredBytes = sender.takeDeliveredBytes();
      long lostBytes = sender.takeLostBytes();
      if (!connection.isEstablished() || !connection.usesUplink()) {
        continue;
      }
      sample.deliveredBytes += deliveredBytes;
      if (directCount >= REQUIRED_CONNECTION_COUNT
          && !connection.getPath().isRelayed()
          && deliveredBytes + lostBytes > 0) {
        lossPercent +=
            (100.0 * lostBytes / (lostBytes + deliveredBytes) - lossPercent) / LOSS_SAMPLE_COUNT;
      }
      RoundTripEstimator roundTrip = sender.getRoundTrip();
      boolean isMeasured = roundTrip.hasSampleSince(nowMicros - 2 * SAMPLE_MICROS);
      long freshMicros = roundTrip.takeMinOutboundQueueMicros();
      // The queue of one relay delays all of its links.
      boolean isIgnored = ignoresRelayed && connection.getPath().isRelayed();
      if (isMeasured && !isIgnored) {
        sample.measuredCount++;
        sample.minRoundTripMicros = Math.min(sample.minRoundTripMicros, roundTrip.getMinMicros());
        sample.lossyCount += 8 * lostBytes > deliveredBytes ? 1 : 0;
        sample.stalledPeerCount += sender.isPeerStalled() ? 1 : 0;
        sample.lostBytes += lostBytes;
        delays.add(roundTrip.getOutboundQueueMicros());
        if (queueMicros < SATURATED_QUEUE_MICROS / 2) {
          roundTrip.markCalibrated();
        }
        // An old measurement of a quiet connection would hide the start of an overload.
        if (rateLimit == 0 ? freshMicros != Long.MAX_VALUE : roundTrip.isCalibrated()) {
          preferredDelays.add(rateLimit == 0 ? freshMicros : roundTrip.getOutboundQueueMicros());
        }
      } else if (!isIgnored && sender.getInFlightBytes() == 0) {
        sample.idleConnections.add(connection);
      }
      if (isMeasured || sender.getTimeoutCount() == 0) {
        sample.inFlightBytes += sender.getInFlightBytes();
        sample.urgentBytes +=
            sender.getQueuedBytes(Lane.CONTROL) + sender.getQueuedBytes(Lane.LIVE);
      }
    }
    if (!delays.isEmpty()) {
      long delayMicros =
          selectQuantile(
              preferredDelays.size() >= REQUIRED_CONNECTION_COUNT ? preferredDelays : delays);
      sample.queueMicros = Math.max(0, delayMicros - stalls.getStallMicros(nowMicros));
    }
    return sample;
  }

  /** Returns the least of up to four {@code delays}, and the lower tercile of many. */
  private static long selectQuantile(List<Long> delays) {
    Collections.sort(delays);
    return delays.get(Math.max(0, delays.size() - 2) / 3);
  }

  private void pingIdleConnections(Sample sample, UplinkScheduler scheduler) {
    List<PacedConnection> idle = sample.idleConnections;
    int pingCount =
        Math.min(idle.size(), Math.max(1, REQUIRED_CONNECTION_COUNT - sample.measuredCount));
    for (int index = 0; index < pingCount; index++) {
      PacedConnection connection = idle.get((int) ((sampleCount + 1 + index) % idle.size()));
      connection.sender.requestPing();
      scheduler.requestTurn(connection);
    }
  }

  /**
   * A delay that sending less has not removed is a longer path or another program's upload. It must
   * not lower the limit without end, nor count as a queue on any connection.
   */
  private void rebaseForeignDelay(long nowMicros) {
    boolean isDraining = rateLimit > 0 && queueMicros > TARGET_QUEUE_MICROS;
    if (isDraining && nowMicros - drainStartMicros < DRAIN_CHECK_MICROS + 2 * queueMicros) {
      return;
    }
    boolean isPersistent = isDraining && queueMicros > drainStartQueueMicros * 9 / 10;
    boolean hasSlowedDown = capacity < drainStartCapacity * 9 / 10;
    if (isPersistent && hasSlowedDown && isRelay() && !hasRelaySlowedDown) {
      // A relay's first capacity includes the forwarded packets that the uplink has dropped.
      hasRelaySlowedDown = true;
      drainStartCapacity = capacity;
    } else if (isPersistent && hasSlowedDown) {
      for (PacedConnection connection : connections) {
        if (connection.isEstablished() && connection.usesUplink()) {
          connection.sender.getRoundTrip().lengthenPath(queueMicros, nowMicros);
        }
      }
      queueMicros = 0;
      capacity = 0;
      rateLimit = 0;
    } else if (!isPersistent) {
      hasRelaySlowedDown = false;
      drainStartCapacity = capacity;
    }
    drainStartMicros = nowMicros;
    drainStartQueueMicros = queueMicros;
  }

  private void updateLimit(boolean isSaturated, long nowMicros) {
    if (isSaturated) {
      saturatedMicros = nowMicros;
      capacityExpiryMicros = CAPACITY_EXPIRY_MICROS;
      int firstCount = isRelay() ? RELAY_FIRST_SAMPLE_COUNT : 1;
      limitedCount = rateLimit == 0 ? firstCount : Math.min(limitedCount + 1, RATE_SAMPLE_COUNT);
      capacity = getAverageRate(limitedCount);
      saturatedRate = capacity;
      drainStartCapacity = Math.max(drainStartCapacity, capacity);
      double gain =
          Math.max(MIN_GAIN, 1 + (double) (TARGET_QUEUE_MICROS - queueMicros) / DRAIN_MICROS);
      rateLimit = Math.max(MIN_RATE_LIMIT, (long) (gain * (double) capacity));
      return;
    }
    long ageMicros = nowMicros - saturatedMicros;
    if (capacity > REFUTING_FACTOR * saturatedRate) {
      capacityExpiryMicros = STALLED_CAPACITY_EXPIRY_MICROS;
    }
    capacity =
        capacity == 0 || ageMicros > capacityExpiryMicros
            ? 0
            : Math.max(capacity, getAverageRate(2));
    // The senders back off after an overload, and keep a relay just below its capacity for long.
    busyMicros = 3 * getAverageRate(2) > 2 * capacity ? nowMicros : busyMicros;
    boolean isExpired =
        isRelay()
            ? nowMicros - Math.max(saturatedMicros, busyMicros) > RELAY_LIMIT_EXPIRY_MICROS
            : ageMicros > LIMIT_EXPIRY_MICROS;
    if (rateLimit == 0 || isExpired) {
      rateLimit = 0;
    } else if (isRelay()) {
      double growth = Math.min(ageMicros, RELAY_LIMIT_EXPIRY_MICROS) / RELAY_DOUBLING_MICROS;
      rateLimit = (long) ((1 + growth * growth) * (double) capacity);
    } else {
      rateLimit = (long) (PROBE_GAIN * (double) Math.max(rateLimit, capacity));
    }
  }

  private long getAverageRate(int count) {
    long sum = 0;
    for (int age = 0; age < count; age++) {
      sum += rates[(int) ((sampleCount + RATE_SAMPLE_COUNT - age) % RATE_SAMPLE_COUNT)];
    }
    return sum / count;
  }
}
