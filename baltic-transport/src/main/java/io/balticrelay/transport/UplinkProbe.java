package io.balticrelay.transport;

import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.transport.recovery.PacketTrain;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures an idle uplink with packet trains to several peers. A peer's downlink, other traffic and
 * a stall within a train all lower a sample, so the highest counts. A policer or a link that
 * delivers in batches raises it, and is found only once it is saturated.
 */
final class UplinkProbe {
  private static final int TRAIN_COUNT = 3;
  private static final long TRAIN_INTERVAL_MICROS = 1_500_000;
  private static final long ROUND_INTERVAL_MICROS = 600_000_000;

  /** The interval after a round in which this process has stalled. */
  private static final long STALLED_ROUND_INTERVAL_MICROS = 30_000_000;

  /** An overload is detected within this time. */
  private static final long PROOF_MICROS = 1_500_000;

  private final Collection<PacedConnection> connections;
  private final StallMeter stalls;
  private final List<PacketTrain> trains = new ArrayList<>(0);
  private long nextMicros = Long.MIN_VALUE;
  private long bytesPerSecond;
  private long provenBytesPerSecond;
  private long periodMinRate;
  private long periodEndMicros = Long.MIN_VALUE;
  private int connectionIndex;

  /** {@code connections} is a live view. */
  UplinkProbe(Collection<PacedConnection> connections, StallMeter stalls) {
    this.connections = connections;
    this.stalls = stalls;
  }

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Sends the next train if it is due. Returns the bytes a second, or 0 while they are unknown. */
  long updateEstimate(UplinkStatus uplink, long nowMicros) {
    if (uplink.capacityBytesPerSecond() > 0) {
      // A saturated uplink measures itself. A new round follows when that measurement expires.
      trains.clear();
      nextMicros = nowMicros;
      provenBytesPerSecond = 0;
    } else if (nowMicros >= nextMicros && trains.size() == TRAIN_COUNT) {
      bytesPerSecond = 0;
      trains.forEach(train -> bytesPerSecond = Math.max(bytesPerSecond, train.getBytesPerSecond()));
      trains.clear();
      nextMicros =
          nowMicros
              + (stalls.hasLongStallSince(nowMicros - TRAIN_COUNT * TRAIN_INTERVAL_MICROS)
                  ? STALLED_ROUND_INTERVAL_MICROS
                  : ROUND_INTERVAL_MICROS);
    } else if (nowMicros >= nextMicros) {
      PacedConnection connection = selectConnection();
      if (connection != null) {
        trains.add(connection.sendTrain());
        nextMicros = nowMicros + TRAIN_INTERVAL_MICROS;
      }
    }
    return bytesPerSecond;
  }

  /**
   * Gives an uplink that has not lately been saturated the estimated capacity. As in a slow start,
   * that is at least twice what it has sustained, so that an estimate that is too low limits
   * nothing for long.
   */
  UplinkStatus addCapacity(UplinkStatus uplink, long nowMicros) {
    if (uplink.capacityBytesPerSecond() > 0 || bytesPerSecond == 0) {
      return uplink;
    }
    periodMinRate = Math.min(periodMinRate, uplink.sendBytesPerSecond());
    if (nowMicros >= periodEndMicros) {
      provenBytesPerSecond = Math.max(provenBytesPerSecond, periodMinRate);
      periodMinRate = uplink.sendBytesPerSecond();
      periodEndMicros = nowMicros + PROOF_MICROS;
    }
    return new UplinkStatus(
        Math.max(bytesPerSecond, 2 * provenBytesPerSecond),
        uplink.sendBytesPerSecond(),
        uplink.queueMillis(),
        uplink.lossPercent());
  }

  private @Nullable PacedConnection selectConnection() {
    List<PacedConnection> candidates = listNearestPeers(connections, TRAIN_COUNT);
    return candidates.isEmpty() ? null : candidates.get(connectionIndex++ % candidates.size());
  }

  /** Returns up to {@code maxCount} direct UDP paths to the nearest peers, rarely phones. */
  static List<PacedConnection> listNearestPeers(
      Collection<PacedConnection> connections, int maxCount) {
    List<PacedConnection> candidates = new ArrayList<>(connections);
    candidates.removeIf(
        connection ->
            !connection.isEstablished()
                || !connection.usesUplink()
                || connection.sender.getTimeoutCount() > 0
                || connection.getPath().isTcp()
                || connection.getPath().isRelayed());
    candidates.sort((first, second) -> first.getRoundTripMillis() - second.getRoundTripMillis());
    return candidates.subList(0, Math.min(maxCount, candidates.size()));
  }
}
