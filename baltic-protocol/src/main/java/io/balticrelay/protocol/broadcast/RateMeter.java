package io.balticrelay.protocol.broadcast;

import java.util.ArrayDeque;

/**
 * The byte rate of the latest messages. Its window spans both a number of messages and a time, so
 * it follows a burst within that time, and one large message in a quiet channel is no burst.
 */
final class RateMeter {
  private static final int WINDOW_SAMPLE_COUNT = 10;
  private static final int WINDOW_MILLIS = 250;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);
  private long windowBytes;

  /** The time of the last sample before the window, so that a stall and its backlog cancel out. */
  private long startMillis = -1;

  private record Sample(long timeMillis, int byteCount) {}

  void addBytes(int byteCount, long nowMillis) {
    if (startMillis < 0) {
      startMillis = nowMillis;
      return;
    }
    samples.add(new Sample(nowMillis, byteCount));
    windowBytes += byteCount;
    while (samples.size() > WINDOW_SAMPLE_COUNT
        && nowMillis - samples.getFirst().timeMillis() > WINDOW_MILLIS) {
      Sample oldest = samples.removeFirst();
      windowBytes -= oldest.byteCount();
      startMillis = oldest.timeMillis();
    }
  }

  double getBytesPerSecond(long nowMillis) {
    return 1_000.0
        * (double) windowBytes
        / (double) Math.max(WINDOW_MILLIS, nowMillis - startMillis);
  }
}
