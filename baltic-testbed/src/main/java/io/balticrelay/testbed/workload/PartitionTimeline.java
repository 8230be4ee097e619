package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.List;

/** The devices' partition groups at any time. Immutable. */
public final class PartitionTimeline {
  private final long[] startTimes;
  private final List<int[]> groupsByDevice = new ArrayList<>();

  PartitionTimeline(List<Event> events, int deviceCount) {
    int[] healed = new int[deviceCount];
    List<Long> times = new ArrayList<>(List.of(Long.MIN_VALUE));
    groupsByDevice.add(healed);
    for (Event event : events) {
      if (!(event instanceof Event.DeviceEvent)) {
        times.add(event.timeMicros());
        groupsByDevice.add(
            event instanceof Event.Partition partition
                ? partition.getGroupByDevice(deviceCount)
                : healed);
      }
    }
    startTimes = times.stream().mapToLong(Long::longValue).toArray();
  }

  /** Returns the device's group, which is 0 without a partition. */
  public int getGroup(int device, long timeMicros) {
    return groupsByDevice.get(TimeSearch.findFloorIndex(startTimes, timeMicros))[device];
  }

  /** Returns the time of the first change after {@code timeMicros}, or {@code NEVER}. */
  public long findNextChange(long timeMicros) {
    return TimeSearch.findNextTime(startTimes, timeMicros);
  }

  /** Returns whether a partition separates two devices at any time in the closed interval. */
  public boolean areSeparated(int first, int second, long fromMicros, long toMicros) {
    for (int index = TimeSearch.findFloorIndex(startTimes, fromMicros);
        index < startTimes.length && startTimes[index] <= toMicros;
        index++) {
      int[] groups = groupsByDevice.get(index);
      if (groups[first] != groups[second]) {
        return true;
      }
    }
    return false;
  }
}
