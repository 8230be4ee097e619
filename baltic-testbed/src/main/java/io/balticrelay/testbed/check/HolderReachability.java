package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Micros;
import java.util.BitSet;
import java.util.stream.LongStream;

/**
 * When a follower could reach a member that had one message.
 *
 * @param seconds bit {@code n} is the sample {@code n} s after {@code startMicros}
 * @param isRouteInterrupted whether in one of the first 60 s the follower had no route at all, or
 *     none to any of the holders that were online
 * @param setupMicros the round trips of the follower's link before it can receive a message
 */
record HolderReachability(
    int messageIndex,
    long startMicros,
    BitSet seconds,
    boolean isRouteInterrupted,
    long setupMicros) {
  long getTotalMicros() {
    return seconds.cardinality() * Micros.SECOND;
  }

  /** Returns the start of each reachable second, in ascending order. */
  LongStream streamTimes() {
    return seconds.stream().mapToLong(second -> startMicros + second * Micros.SECOND);
  }

  /** Returns the time by which the message has been reachable for {@code totalMicros}, or NEVER. */
  long findTimeOfTotal(long totalMicros) {
    return streamTimes()
        .skip(totalMicros / Micros.SECOND - 1)
        .map(time -> time + Micros.SECOND)
        .findFirst()
        .orElse(Micros.NEVER);
  }

  /** Returns the seconds before {@code endMicros}. */
  HolderReachability truncateAt(long endMicros) {
    int secondCount = (int) ((endMicros - startMicros) / Micros.SECOND);
    return new HolderReachability(
        messageIndex, startMicros, seconds.get(0, secondCount), isRouteInterrupted, setupMicros);
  }

  /**
   * Returns promise 2's deadline for the message, or NEVER. A follower that stays connected has 60
   * s, if a holder is reachable in them for long enough to be asked. Otherwise the deadline waits
   * until the message has been reachable for 60 s in total or for 30 consecutive seconds.
   */
  long findDeadline() {
    long totalMicros = 0;
    long consecutiveMicros = 0;
    for (int second = 0; second < seconds.length(); second++) {
      long endMicros = (second + 1) * Micros.SECOND;
      totalMicros += seconds.get(second) ? Micros.SECOND : 0;
      consecutiveMicros = seconds.get(second) ? consecutiveMicros + Micros.SECOND : 0;
      // n consecutive samples span n - 1 seconds.
      boolean isRequestPossible = consecutiveMicros - Micros.SECOND >= setupMicros;
      if ((isRequestPossible && !isRouteInterrupted && endMicros <= Limits.CATCH_UP_MICROS)
          || totalMicros >= Limits.CATCH_UP_MICROS
          || consecutiveMicros >= Limits.ISOLATION_MICROS) {
        return startMicros + Math.max(Limits.CATCH_UP_MICROS, endMicros);
      }
    }
    return Micros.NEVER;
  }
}
