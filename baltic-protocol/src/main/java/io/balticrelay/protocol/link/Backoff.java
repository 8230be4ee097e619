package io.balticrelay.protocol.link;

import java.util.Random;

/** Exponential backoff with jitter. The caller counts the failures. */
public record Backoff(int initialMillis, int maxMillis) {
  public Backoff {
    if (initialMillis <= 0 || maxMillis < initialMillis) {
      throw new IllegalArgumentException(
          "initialMillis must be from 1 to maxMillis (" + maxMillis + "), got " + initialMillis);
    }
  }

  /**
   * Returns the delay after {@code failureCount} consecutive failures: {@code initialMillis} up to
   * the first, doubled for each further one up to {@code maxMillis}, plus a random 0 to 50%.
   */
  public int getDelayMillis(int failureCount, Random random) {
    int doublingCount = Math.max(0, Math.min(Integer.SIZE - 1, failureCount - 1));
    int delayMillis = (int) Math.min(maxMillis, (long) initialMillis << doublingCount);
    return delayMillis + random.nextInt(delayMillis / 2 + 1);
  }
}
