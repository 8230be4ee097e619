package io.balticrelay.testbed.workload;

/** Conversions of workload time, which is in microseconds since {@code t} = 0. */
public final class Micros {
  public static final long SECOND = 1_000_000;

  /** The time of something that does not happen. */
  public static final long NEVER = Long.MAX_VALUE;

  private Micros() {}

  public static long fromSeconds(double seconds) {
    return Math.round(seconds * SECOND);
  }

  public static double toSeconds(long micros) {
    return (double) micros / SECOND;
  }
}
