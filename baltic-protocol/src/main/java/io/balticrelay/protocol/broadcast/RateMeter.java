package io.balticrelay.protocol.broadcast;

/**
 * The byte rate of the latest messages. Its window is a number of messages and not a time, so it
 * follows a burst within a fraction of a second, and one large message in a quiet channel is no
 * burst.
 */
final class RateMeter {
  private static final double DECAY_FACTOR = 1 - 1.0 / 16;

  private double decayedBytes;
  private double decayedMillis = 1_000;
  private long updateMillis = -1;

  void addBytes(int byteCount, long nowMillis) {
    decayedBytes = decayedBytes * DECAY_FACTOR + byteCount;
    decayedMillis =
        decayedMillis * DECAY_FACTOR + (updateMillis < 0 ? 0 : (double) (nowMillis - updateMillis));
    updateMillis = nowMillis;
  }

  double getBytesPerSecond(long nowMillis) {
    return 1_000 * decayedBytes / Math.max(1, decayedMillis + (double) (nowMillis - updateMillis));
  }
}
