package io.balticrelay.transport;

/**
 * Counts the bytes that have left the uplink's queue, for packets whose delivery no peer reports.
 * The queue is first in, first out, so those are the bytes that were sent at least its delay ago.
 */
final class DepartureCounter {
  /** Covers a queue of 3 s, at one sample in 100 ms. */
  private static final int HISTORY_COUNT = 32;

  private final long[] timesMicros = new long[HISTORY_COUNT];
  private final long[] totalBytes = new long[HISTORY_COUNT];
  private int newestIndex;
  private long departedBytes;

  /**
   * Adds the {@code sentBytes} since the last call, and returns the bytes that have since left a
   * queue whose delay is {@code queueMicros}.
   */
  long takeDepartedBytes(long sentBytes, long queueMicros, long nowMicros) {
    long sentTotal = totalBytes[newestIndex] + sentBytes;
    newestIndex = (newestIndex + 1) % HISTORY_COUNT;
    timesMicros[newestIndex] = nowMicros;
    totalBytes[newestIndex] = sentTotal;
    long byteCount = Math.max(0, interpolateTotal(nowMicros - queueMicros) - departedBytes);
    departedBytes += byteCount;
    return byteCount;
  }

  private long interpolateTotal(long timeMicros) {
    int index = newestIndex;
    for (int age = 1; age < HISTORY_COUNT && timesMicros[index] > timeMicros; age++) {
      int previous = (index + HISTORY_COUNT - 1) % HISTORY_COUNT;
      if (timesMicros[previous] <= timeMicros) {
        return totalBytes[previous]
            + (totalBytes[index] - totalBytes[previous])
                * (timeMicros - timesMicros[previous])
                / (timesMicros[index] - timesMicros[previous]);
      }
      index = previous;
    }
    return totalBytes[index];
  }
}
