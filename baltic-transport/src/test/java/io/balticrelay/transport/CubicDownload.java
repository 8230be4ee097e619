package io.balticrelay.transport;

/** An endless TCP download with CUBIC (RFC 9438) and selective acknowledgements, over one link. */
final class CubicDownload {
  private static final int SEGMENT_BYTES = 1448;
  private static final double DECREASE = 0.7;
  private static final double CUBIC_SCALE = 0.4;

  long receivedBytes;
  private final VirtualClock clock;
  private final VirtualLink link;
  private final long remainingDelayMicros;
  private double window = 10;
  private double peakWindow;
  private double renoWindow;
  private long lossMicros;
  private long lastAckMicros;
  private long sentCount;
  private long resolvedCount;
  private long recoveryEndCount;

  /** {@code remainingDelayMicros} is the part of the round trip outside {@code link}. */
  CubicDownload(VirtualClock clock, VirtualLink link, long remainingDelayMicros) {
    this.clock = clock;
    this.link = link;
    this.remainingDelayMicros = remainingDelayMicros;
    fillWindow();
    long[] previousCount = {-1};
    clock.repeatTask(
        1000,
        () -> {
          if (resolvedCount == previousCount[0]) { // The retransmission timeout.
            reduceWindow();
            resolvedCount = sentCount;
            fillWindow();
          }
          previousCount[0] = resolvedCount;
        });
  }

  private void fillWindow() {
    while ((double) (sentCount - resolvedCount) < window) {
      long index = sentCount++;
      link.carryPacket(
          clock,
          1500,
          () -> {
            receivedBytes += SEGMENT_BYTES;
            // The jitter keeps the flow from locking onto the phase of a full queue.
            lastAckMicros =
                Math.max(
                    lastAckMicros,
                    clock.nowMicros + remainingDelayMicros + clock.random.nextInt(1000));
            clock.scheduleTask(lastAckMicros - clock.nowMicros, () -> onAcknowledgement(index));
          });
    }
  }

  private void onAcknowledgement(long index) {
    if (index > resolvedCount && index > recoveryEndCount) {
      reduceWindow();
    } else if (peakWindow == 0) {
      window++;
    } else {
      double offsetSeconds =
          (double) (clock.nowMicros - lossMicros) / 1e6
              - Math.cbrt(peakWindow * (1 - DECREASE) / CUBIC_SCALE);
      double target = peakWindow + CUBIC_SCALE * Math.pow(offsetSeconds, 3);
      renoWindow += 3 * (1 - DECREASE) / (1 + DECREASE) / window;
      window = Math.max(renoWindow, window + Math.min(0.5, Math.max(0, target / window - 1)));
    }
    resolvedCount = Math.max(resolvedCount, index + 1);
    fillWindow();
  }

  private void reduceWindow() {
    peakWindow = window;
    window = Math.max(2, DECREASE * window);
    renoWindow = window;
    lossMicros = clock.nowMicros;
    recoveryEndCount = sentCount;
  }
}
