package io.balticrelay.testbed.firewall;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Estimates when a bundle reached the real socket. While the node pauses its reads that socket is
 * not read either, and the wait must not add to the emulated delay. The sender's clock gives the
 * time. Each host's offset is corrected whenever an estimate falls outside the pause.
 */
final class ArrivalEstimator {
  private static final long NO_PAUSE = Long.MAX_VALUE;

  /** The low 32 bits of the local clock at an arrival, minus the sender's at the departure. */
  private final Map<InetAddress, Integer> offsetsByHost = new HashMap<>();

  private long pauseStartMicros = NO_PAUSE;

  void onReadsPaused(long nowMicros) {
    pauseStartMicros = Math.min(pauseStartMicros, nowMicros);
  }

  void onSocketRead() {
    pauseStartMicros = NO_PAUSE;
  }

  /** Returns the arrival time of a bundle that is read at {@code nowMicros}. */
  long estimateArrivalMicros(InetAddress host, int sentMicros, long nowMicros) {
    Integer offsetMicros = offsetsByHost.get(host);
    int waitMicros = offsetMicros == null ? 0 : (int) nowMicros - sentMicros - offsetMicros;
    long arrivalMicros = Math.min(nowMicros, Math.max(pauseStartMicros, nowMicros - waitMicros));
    offsetsByHost.put(host, (int) arrivalMicros - sentMicros);
    return arrivalMicros;
  }
}
