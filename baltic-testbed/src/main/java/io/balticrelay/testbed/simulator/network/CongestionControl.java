package io.balticrelay.testbed.simulator.network;

/**
 * A round-trip estimate and a congestion window with BBR's visible behavior: it doubles each round
 * trip until the rate stops growing, ignores random loss, and then keeps a standing queue at the
 * bottleneck.
 */
final class CongestionControl {
  private static final int INITIAL_WINDOW_BYTES = 10 * Packet.MAX_IP_BYTES;
  private static final int MIN_WINDOW_BYTES = 4 * Packet.MAX_IP_BYTES;
  private static final long TARGET_QUEUE_MICROS = 50_000;
  private static final double STARTUP_GROWTH = 1.25;
  private static final long MAX_ACK_DELAY_MICROS = 25_000;

  private double windowBytes = INITIAL_WINDOW_BYTES;
  private long minRoundTripMicros = Long.MAX_VALUE;
  private long smoothedRoundTripMicros;

  /** Start-up lasts while each doubling of the window raises the delivery rate. */
  private boolean isInStartup = true;

  private double checkedWindowBytes;
  private double checkedBytesPerMicrosecond;

  double getWindowBytes() {
    return windowBytes;
  }

  long getMinRoundTripMicros() {
    return minRoundTripMicros;
  }

  long getRoundTripMicros() {
    return smoothedRoundTripMicros;
  }

  long getProbeTimeoutMicros() {
    return smoothedRoundTripMicros * 3 / 2 + MAX_ACK_DELAY_MICROS;
  }

  void onRoundTrip(long sampleMicros) {
    smoothedRoundTripMicros =
        smoothedRoundTripMicros == 0
            ? sampleMicros
            : (7 * smoothedRoundTripMicros + sampleMicros) / 8;
    minRoundTripMicros = Math.min(minRoundTripMicros, sampleMicros);
  }

  /** Follows a path whose delay has grown, as BBR does when its minimum round trip expires. */
  void raiseMinRoundTrip(long baseRoundTripMicros) {
    minRoundTripMicros = Math.max(minRoundTripMicros, baseRoundTripMicros);
  }

  /** Reacts to consecutive lost datagrams, which indicate a full queue and not random loss. */
  void onBurstLost(int byteCount) {
    isInStartup = false;
    windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - byteCount);
  }

  /** Adjusts the window, unless {@code inFlightBytes} left most of it unused. */
  void onAcknowledged(int byteCount, long sampleMicros, long inFlightBytes) {
    onRoundTrip(sampleMicros);
    if (2 * inFlightBytes < windowBytes) {
      return;
    }
    if (isInStartup && windowBytes >= 2 * checkedWindowBytes) {
      double rate = windowBytes / sampleMicros;
      isInStartup = rate > STARTUP_GROWTH * checkedBytesPerMicrosecond;
      checkedWindowBytes = windowBytes;
      checkedBytesPerMicrosecond = rate;
    }
    // The additive term makes competing connections converge to equal shares.
    double growthPerRoundTrip =
        (double) (minRoundTripMicros + TARGET_QUEUE_MICROS) / sampleMicros
            - 1
            + MIN_WINDOW_BYTES / windowBytes;
    boolean isDoubling =
        isInStartup && sampleMicros - minRoundTripMicros < 3 * TARGET_QUEUE_MICROS / 2;
    windowBytes =
        Math.max(MIN_WINDOW_BYTES, windowBytes + byteCount * (isDoubling ? 1 : growthPerRoundTrip));
  }
}
