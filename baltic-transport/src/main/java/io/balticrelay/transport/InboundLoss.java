package io.balticrelay.transport;

import java.util.Collection;

/** The packets of one connection that have arrived and that are missing, since the last sample. */
final class InboundLoss {
  /** Loss on fewer connections is at their other ends. */
  private static final int MIN_LOSSY_CONNECTION_COUNT = 3;

  private long receivedCount;
  private long missingCount;

  /** Counts a packet whose number exceeds the expected one by {@code skippedCount}. */
  void recordPacket(long skippedCount) {
    receivedCount++;
    missingCount += Math.max(-1, skippedCount);
  }

  /** Ends the sample, and returns the mean loss of the connections that have received a packet. */
  static int takePercent(Collection<PacedConnection> connections) {
    int activeCount = 0;
    int lossyCount = 0;
    double lossSum = 0;
    for (PacedConnection connection : connections) {
      InboundLoss loss = connection.inboundLoss;
      activeCount += loss.receivedCount > 0 ? 1 : 0;
      if (loss.missingCount > 0) {
        lossyCount++;
        lossSum += (double) loss.missingCount / (double) (loss.missingCount + loss.receivedCount);
      }
      loss.receivedCount = 0;
      loss.missingCount = 0;
    }
    return lossyCount < MIN_LOSSY_CONNECTION_COUNT ? 0 : (int) (100 * lossSum / activeCount);
  }
}
