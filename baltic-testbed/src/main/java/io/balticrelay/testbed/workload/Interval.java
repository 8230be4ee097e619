package io.balticrelay.testbed.workload;

/** The time from {@code startMicros} to before {@code endMicros}. */
public record Interval(long startMicros, long endMicros) {
  public long getLengthMicros() {
    return endMicros - startMicros;
  }

  public boolean contains(long timeMicros) {
    return startMicros <= timeMicros && timeMicros < endMicros;
  }
}
