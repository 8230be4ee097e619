package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * What the workload has made of a device from {@code startMicros} on.
 *
 * @param diskGeneration the number of times that the store has been emptied or restored
 * @param channels the indexes of the followed channels
 */
public record DeviceState(
    long startMicros,
    boolean isRunning,
    boolean isOnline,
    boolean isPaused,
    boolean isSuspended,
    int diskGeneration,
    List<Integer> channels,
    AccessLink link) {
  static DeviceState createInitial(Device device) {
    return new DeviceState(
        Long.MIN_VALUE,
        device.isOnline(),
        device.isOnline(),
        false,
        false,
        0,
        device.channels(),
        device.link());
  }

  /** Returns whether the device can exchange packets: it is online and not paused. */
  public boolean isActive() {
    return isOnline && !isPaused;
  }

  /** Returns whether the process exists and executes nothing. */
  public boolean isFrozen() {
    return isPaused || isSuspended;
  }

  /** Returns whether the app can make calls. */
  public boolean isExecuting() {
    return isRunning && !isFrozen();
  }

  /** Returns the state after {@code event}, or this object if the event changes no state. */
  DeviceState applyEvent(Event.DeviceEvent event) {
    long time = event.timeMicros();
    if (event instanceof Event.Offline offline) {
      boolean survives = offline.mode() != Event.OfflineMode.KILL;
      return new DeviceState(
          time,
          survives,
          false,
          isPaused && survives,
          offline.mode() == Event.OfflineMode.SUSPEND,
          diskGeneration,
          channels,
          link);
    } else if (event instanceof Event.Online online) {
      int generation = diskGeneration + (online.disk() == Event.Disk.INTACT ? 0 : 1);
      return new DeviceState(time, true, true, isPaused, false, generation, channels, link);
    } else if (event instanceof Event.Pause || event instanceof Event.Resume) {
      return new DeviceState(
          time,
          isRunning,
          isOnline,
          event instanceof Event.Pause,
          isSuspended,
          diskGeneration,
          channels,
          link);
    } else if (event instanceof Event.LinkChange change) {
      return new DeviceState(
          time,
          isRunning,
          isOnline,
          isPaused,
          isSuspended,
          diskGeneration,
          channels,
          change.link());
    } else if (event instanceof Event.Follow follow) {
      return setFollowed(time, follow.channel(), true);
    } else if (event instanceof Event.Unfollow unfollow) {
      return setFollowed(time, unfollow.channel(), false);
    }
    return this;
  }

  private DeviceState setFollowed(long time, Integer channel, boolean isFollowed) {
    List<Integer> followed = new ArrayList<>(channels);
    followed.remove(channel);
    if (isFollowed) {
      followed.add(channel);
    }
    return new DeviceState(
        time,
        isRunning,
        isOnline,
        isPaused,
        isSuspended,
        diskGeneration,
        List.copyOf(followed),
        link);
  }
}
