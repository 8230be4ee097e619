package io.balticrelay.testbed.workload;

import java.util.List;
import java.util.Locale;

/** Something that happens during a run. Devices and channels are given by index. */
public sealed interface Event {
  long timeMicros();

  /** Returns the {@code type} field of the event's record. */
  default String getType() {
    return this instanceof LinkChange
        ? "link"
        : getClass().getSimpleName().toLowerCase(Locale.ROOT);
  }

  /** An event of one device. */
  sealed interface DeviceEvent extends Event {
    int device();
  }

  /** The app posts {@code size} seeded bytes under the id {@code postId}. */
  record Post(long timeMicros, int device, int channel, int size, long postId)
      implements DeviceEvent {}

  /**
   * The app puts {@code size} seeded bytes. The next event, post {@code postId}, has the reference.
   */
  record Put(long timeMicros, int device, int channel, int size, long postId)
      implements DeviceEvent {}

  /** The app gets the attachment of the post {@code postId}, as soon as it has read that post. */
  record Open(long timeMicros, int device, long postId) implements DeviceEvent {}

  /** The device leaves. */
  record Offline(long timeMicros, int device, OfflineMode mode) implements DeviceEvent {}

  /**
   * The device returns.
   *
   * @param startsProcess whether its process was not running
   * @param priorityChannel the channel on the screen, or {@link #BUSIEST_CHANNEL}
   */
  record Online(long timeMicros, int device, Disk disk, boolean startsProcess, int priorityChannel)
      implements DeviceEvent {
    public static final int BUSIEST_CHANNEL = -1;
  }

  /** The device's store is copied, as by a backup. */
  record Snapshot(long timeMicros, int device) implements DeviceEvent {}

  /** The process is frozen. */
  record Pause(long timeMicros, int device) implements DeviceEvent {}

  /** The frozen process continues. */
  record Resume(long timeMicros, int device) implements DeviceEvent {}

  /** The app follows a channel. */
  record Follow(long timeMicros, int device, int channel) implements DeviceEvent {}

  /** The app stops following a channel. */
  record Unfollow(long timeMicros, int device, int channel) implements DeviceEvent {}

  /** The device's external address changes. */
  record Rebind(long timeMicros, int device) implements DeviceEvent {}

  /** The access link changes. {@code link} includes the fields that stay the same. */
  record LinkChange(long timeMicros, int device, AccessLink link) implements DeviceEvent {}

  /**
   * Replaces the last partition.
   *
   * @param isPartial whether unlisted devices reach everybody, instead of forming one more group
   */
  record Partition(long timeMicros, List<List<Integer>> groups, boolean isPartial)
      implements Event {
    public Partition(long timeMicros, List<List<Integer>> groups) {
      this(timeMicros, groups, false);
    }

    /** Returns each device's group number, which is 0 for unlisted devices. */
    public int[] getGroupByDevice(int deviceCount) {
      int[] groupByDevice = new int[deviceCount];
      for (int group = 0; group < groups.size(); group++) {
        for (int device : groups.get(group)) {
          groupByDevice[device] = group + 1;
        }
      }
      return groupByDevice;
    }
  }

  /** Ends the partition. */
  record Heal(long timeMicros) implements Event {}

  /** How a device leaves. */
  enum OfflineMode {
    /** The app disconnects and keeps running. */
    GRACEFUL,
    /** The network vanishes and the app keeps running. */
    SILENT,
    /** The process dies, and unsynced writes may be lost. */
    KILL,
    /** The process freezes, its monotonic clock stops and its packets are lost. */
    SUSPEND
  }

  /** The store with which a device returns. */
  enum Disk {
    INTACT,
    EMPTY,
    SNAPSHOT
  }
}
