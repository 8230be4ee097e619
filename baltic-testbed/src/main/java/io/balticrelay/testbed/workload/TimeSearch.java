package io.balticrelay.testbed.workload;

/** Binary search in ascending times that may repeat. */
public final class TimeSearch {
  private TimeSearch() {}

  /** Returns the number of {@code times} below {@code limit}. */
  public static int countBefore(long[] times, long limit) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static long findNextTime(long[] times, long time) {
    int index = countBefore(times, time + 1);
    return index < times.length ? times[index] : Micros.NEVER;
  }

  /** Returns the index of the last of {@code times} at or before {@code time}, or -1. */
  public static int findFloorIndex(long[] times, long time) {
    return countBefore(times, time + 1) - 1;
  }
}
