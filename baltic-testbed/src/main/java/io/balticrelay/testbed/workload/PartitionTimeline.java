package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The devices' partition groups at any time. Immutable. */
public final class PartitionTimeline {
  /** The group of the devices that a partition does not list, and of all without a partition. */
  public static final int UNLISTED_GROUP = 0;

  private final long[] startTimes;
  private final List<int[]> groupsByDevice = new ArrayList<>();
  private final BitSet partialIndexes = new BitSet();

  PartitionTimeline(List<Event> events, int deviceCount) {
    int[] healed = new int[deviceCount];
    List<Long> times = new ArrayList<>(List.of(Long.MIN_VALUE));
    groupsByDevice.add(healed);
    for (Event event : events) {
      if (event instanceof Event.Partition partition) {
        boolean hasUnlistedDevice =
            partition.groups().stream().mapToInt(List::size).sum() < deviceCount;
        partialIndexes.set(times.size(), partition.isPartial() && hasUnlistedDevice);
        times.add(event.timeMicros());
        groupsByDevice.add(partition.getGroupByDevice(deviceCount));
      } else if (event instanceof Event.Heal) {
        times.add(event.timeMicros());
        groupsByDevice.add(healed);
      }
    }
    startTimes = times.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns whether a partition drops the packets between two groups. */
  public static boolean areGroupsSeparated(int firstGroup, int secondGroup, boolean isPartial) {
    return firstGroup != secondGroup
        && !(isPartial && (firstGroup == UNLISTED_GROUP || secondGroup == UNLISTED_GROUP));
  }

  public int getGroup(int device, long timeMicros) {
    return groupsByDevice.get(TimeSearch.findFloorIndex(startTimes, timeMicros))[device];
  }

  /** Returns whether a partition is in effect whose unlisted devices reach every group. */
  public boolean isPartial(long timeMicros) {
    return partialIndexes.get(TimeSearch.findFloorIndex(startTimes, timeMicros));
  }

  /** Returns the time of the last change up to {@code timeMicros}. */
  public long findLastChange(long timeMicros) {
    return startTimes[TimeSearch.findFloorIndex(startTimes, timeMicros)];
  }

  /** Returns the time of the first change after {@code timeMicros}, or {@code NEVER}. */
  public long findNextChange(long timeMicros) {
    return TimeSearch.findNextTime(startTimes, timeMicros);
  }

  /** Returns whether two devices lack a direct path at any time in the closed interval. */
  public boolean areSeparated(int first, int second, long fromMicros, long toMicros) {
    for (int index = TimeSearch.findFloorIndex(startTimes, fromMicros);
        index < startTimes.length && startTimes[index] <= toMicros;
        index++) {
      int[] groups = groupsByDevice.get(index);
      if (areGroupsSeparated(groups[first], groups[second], partialIndexes.get(index))) {
        return true;
      }
    }
    return false;
  }
}
