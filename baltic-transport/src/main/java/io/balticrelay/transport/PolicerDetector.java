package io.balticrelay.transport;

import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.recovery.LossSample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Measures and limits an uplink that drops packets before it delays them: a policer or a short
 * queue.
 *
 * <p>The connections' own loss cannot show that. It is often random or at the peers' downlinks, and
 * a relay never learns the fate of the packets that it forwards. So while a loss is suspected, a
 * few full-sized probes follow some bursts, to one of the nearest peers. Even a slight overload
 * keeps the policer's bucket empty or the queue full, and then drops far more of these probes than
 * a radio does. That lowers the limit, which recovers along a cubic curve.
 */
final class PolicerDetector {
  private static final int PEER_COUNT = 4;
  private static final int PROBES_PER_BURST = 3;
  private static final long PROBE_SPACING_BYTES = 32 * PROBES_PER_BURST * Packet.MAX_BYTES;
  private static final long MIN_PROBE_INTERVAL_MICROS = 60_000;
  private static final long SUSPICION_MICROS = 2_000_000;

  // The uplink is overloaded if this many probes are lost before this many are delivered.
  private static final int LOST_COUNT = 8;
  private static final int DELIVERED_COUNT = 36;

  /** A relay's uplink is no radio, and its TCP connections suffer from less loss than that. */
  private static final int RELAY_DELIVERED_COUNT = 100;

  private static final long MAX_MEASUREMENT_MICROS = 4_000_000;

  // The fraction by which an overload lowers the limit. It doubles while the overload lasts.
  private static final double MIN_DECREASE = 0.05;
  private static final double MAX_DECREASE = 0.2;

  /** The limit doubles in about this time after an overload, and then ends. */
  private static final long RECOVERY_MICROS = 12_000_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private record Target(PacedConnection connection, LossSample sample) {}

  private final Collection<PacedConnection> connections;
  private final List<Target> targets = new ArrayList<>(0);
  private int targetIndex;
  private long measurementStartMicros;
  private long suspectedMicros = LONG_AGO;
  private long probeMicros = LONG_AGO;
  private long unprobedBytes;
  private boolean isOverloaded;
  private long overloadMicros = LONG_AGO;
  private long overloadRate;
  private double decrease;
  private long capacity;
  private long rateLimit;

  /** {@code connections} is a live view. */
  PolicerDetector(Collection<PacedConnection> connections) {
    this.connections = connections;
  }

  /** Returns the bytes a second that the uplink passes without loss, or 0 without a limit. */
  long getRateLimit() {
    return rateLimit;
  }

  /** Returns the bytes a second at which the uplink has lately dropped the probes, or 0. */
  long getCapacity() {
    return capacity;
  }

  /** Sends probes if they are due after a burst of {@code byteCount} bytes. */
  void onBurstSent(long byteCount, long nowMicros) {
    if (targets.isEmpty()) {
      return;
    }
    unprobedBytes += byteCount;
    if (unprobedBytes >= PROBE_SPACING_BYTES
        && nowMicros - probeMicros >= MIN_PROBE_INTERVAL_MICROS) {
      unprobedBytes = 0;
      probeMicros = nowMicros;
      targetIndex = (targetIndex + 1) % targets.size();
      Target target = targets.get(targetIndex);
      for (int count = 0; count < PROBES_PER_BURST; count++) {
        target.connection().sendLossProbe(target.sample());
      }
    }
  }

  /** Starts or continues the probes. */
  void suspectLoss(long nowMicros) {
    suspectedMicros = nowMicros;
  }

  /**
   * Stops the probes and drops their results, because bursts, a queue or a stall explain any loss.
   */
  void discardMeasurement() {
    suspectedMicros = LONG_AGO;
    targets.clear();
  }

  /** Evaluates the probes. {@code rate} is the bytes a second that were not reported lost. */
  void updateEstimate(long rate, boolean isRelay, long nowMicros) {
    // The rate is an average, which lags the limit.
    long limitedRate = rateLimit == 0 ? rate : Math.min(rate, rateLimit);
    int deliveredCount = 0;
    int lostCount = 0;
    int lossyCount = 0;
    for (Target target : targets) {
      deliveredCount += target.sample().getDeliveredCount();
      lostCount += target.sample().getLostCount();
      lossyCount += target.sample().getLostCount() > 0 ? 1 : 0;
    }
    int maxDeliveredCount = isRelay ? RELAY_DELIVERED_COUNT : DELIVERED_COUNT;
    if (lostCount >= LOST_COUNT
        && lostCount * maxDeliveredCount >= deliveredCount * LOST_COUNT
        && 2 * lossyCount > targets.size()) {
      decrease = isOverloaded ? Math.min(MAX_DECREASE, 2 * decrease) : MIN_DECREASE;
      isOverloaded = true;
      overloadMicros = nowMicros;
      overloadRate = limitedRate;
      capacity = limitedRate;
      startMeasurement(nowMicros);
    } else if (targets.isEmpty() || nowMicros - measurementStartMicros >= MAX_MEASUREMENT_MICROS) {
      isOverloaded = false;
      startMeasurement(nowMicros);
    } else if (deliveredCount >= maxDeliveredCount) {
      isOverloaded = false;
      targets.forEach(target -> target.sample().resetCounts());
    }
    long ageMicros = nowMicros - overloadMicros;
    double growth = (double) ageMicros / RECOVERY_MICROS;
    rateLimit =
        ageMicros < RECOVERY_MICROS
            ? (long) ((1 - decrease + growth * growth * growth) * (double) overloadRate)
            : 0;
    capacity =
        ageMicros < UplinkEstimator.CAPACITY_EXPIRY_MICROS ? Math.max(capacity, limitedRate) : 0;
  }

  private void startMeasurement(long nowMicros) {
    targets.clear();
    measurementStartMicros = nowMicros;
    if (nowMicros - suspectedMicros < SUSPICION_MICROS
        || nowMicros - overloadMicros < RECOVERY_MICROS) {
      List<PacedConnection> nearest = UplinkProbe.listNearestPeers(connections, PEER_COUNT);
      // A sole peer's loss may be at its downlink.
      if (nearest.size() > 1) {
        nearest.forEach(connection -> targets.add(new Target(connection, new LossSample())));
      }
    }
  }
}
