package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Acknowledgement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The packet numbers that have arrived, for acknowledgements and against replays. */
final class ReceivedNumbers {
  private static final int MAX_RANGE_COUNT = 128;

  /** If this many acknowledgements in a row are lost, the peer retransmits needlessly. */
  private static final int REPORT_COUNT = 4;

  private static final class Range {
    long lowest;
    long highest;
    int reportCount;
  }

  /** Disjoint and not adjacent, in ascending order. */
  private final List<Range> ranges = new ArrayList<>(1);

  /** Numbers below this have been forgotten, and count as received. */
  private long floor;

  long getNextNumber() {
    return ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).highest + 1;
  }

  boolean containsNumber(long number) {
    int index = findRangeAtOrBelow(number);
    return number < floor || (index >= 0 && number <= ranges.get(index).highest);
  }

  private int findRangeAtOrBelow(long number) {
    int index = ranges.size() - 1;
    while (index >= 0 && ranges.get(index).lowest > number) {
      index--;
    }
    return index;
  }

  /** Adds a number that is not contained. */
  void addNumber(long number) {
    int index = findRangeAtOrBelow(number);
    if (index < 0 || ranges.get(index).highest + 1 < number) {
      ranges.add(++index, new Range());
      ranges.get(index).lowest = number;
    }
    Range range = ranges.get(index);
    range.reportCount = 0;
    boolean closesGap = index + 1 < ranges.size() && ranges.get(index + 1).lowest == number + 1;
    range.highest = closesGap ? ranges.remove(index + 1).highest : number;
    if (ranges.size() > MAX_RANGE_COUNT) {
      floor = ranges.remove(0).highest + 1;
    }
  }

  /** Returns the highest range and those that changed recently, in descending order. */
  long[] reportRanges() {
    long[] bounds = new long[2 * Math.min(ranges.size(), Acknowledgement.MAX_RANGE_COUNT)];
    int length = 0;
    for (int index = ranges.size() - 1; index >= 0 && length < bounds.length; index--) {
      Range range = ranges.get(index);
      if (length == 0 || range.reportCount < REPORT_COUNT) {
        range.reportCount += length == 0 ? 0 : 1;
        bounds[length++] = range.highest;
        bounds[length++] = range.lowest;
      }
    }
    return length == bounds.length ? bounds : Arrays.copyOf(bounds, length);
  }
}
