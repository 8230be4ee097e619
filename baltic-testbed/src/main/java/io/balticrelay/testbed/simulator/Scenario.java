package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds a small workload in code. Times are in seconds, and events may be added in any order. */
public final class Scenario {
  public static final AccessLink LAPTOP_LINK = new AccessLink(100, 20, 10, 0);
  public static final AccessLink PHONE_LINK = new AccessLink(50, 10, 25, 0.1);
  public static final int POST_BYTES = 1024;

  private record Step(long timeMicros, Runnable action) {}

  private final WorkloadBuilder builder;
  private final List<Step> steps = new ArrayList<>();

  public Scenario(String name, long seed, double durationSeconds) {
    builder = new WorkloadBuilder(name, seed, Micros.fromSeconds(durationSeconds));
  }

  /** Returns the index of the channel {@code name}. */
  public int getChannel(String name) {
    return builder.resolveChannel(name);
  }

  /** Adds an online laptop that holds all history, and returns its index. */
  public int addLaptop(NatType natType, String... channels) {
    return addDevice(DeviceClass.LAPTOP, natType, LAPTOP_LINK, true, channels);
  }

  /** Adds an online phone that holds all history, and returns its index. */
  public int addPhone(NatType natType, String... channels) {
    return addDevice(DeviceClass.PHONE, natType, PHONE_LINK, true, channels);
  }

  /** Adds a device, and returns its index. It holds the history only if it starts online. */
  public int addDevice(
      DeviceClass deviceClass,
      NatType natType,
      AccessLink link,
      boolean isOnline,
      String... channels) {
    return addDevice(deviceClass, natType, link, isOnline, LocalNetwork.DEFAULT, channels);
  }

  public int addDevice(
      DeviceClass deviceClass,
      NatType natType,
      AccessLink link,
      boolean isOnline,
      LocalNetwork network,
      String... channels) {
    int index = builder.getDeviceCount();
    builder.addDevice(
        new Device(
            index,
            "d" + index,
            deviceClass,
            natType,
            Arrays.stream(channels).map(this::getChannel).toList(),
            link,
            isOnline,
            isOnline ? 0 : Device.EMPTY_STORE,
            network));
    return index;
  }

  /** Adds {@code countPerAuthor} earlier messages by each of the online {@code authors}. */
  public void addHistory(String channel, List<Integer> authors, int countPerAuthor) {
    builder.addHistory(
        new History(
            getChannel(channel),
            -3600 * Micros.SECOND,
            0,
            POST_BYTES,
            authors.stream()
                .map(author -> new History.AuthorCount(author, countPerAuthor))
                .toList()));
  }

  /** Adds a post, unless the device is then not running, is paused or does not follow it. */
  public void addPost(double seconds, int device, String channel, int size) {
    addStep(
        seconds,
        (workload, timeMicros) -> {
          DeviceState state = workload.getState(device);
          if (state.isExecuting() && state.channels().contains(getChannel(channel))) {
            workload.addPost(timeMicros, device, getChannel(channel), size);
          }
        });
  }

  /** Adds evenly spaced posts, by each of {@code authors} in turn. */
  public void addPosts(
      double fromSeconds,
      double toSeconds,
      double perSecond,
      List<Integer> authors,
      String channel) {
    for (int index = 0; index < (toSeconds - fromSeconds) * perSecond; index++) {
      addPost(
          fromSeconds + index / perSecond,
          authors.get(index % authors.size()),
          channel,
          POST_BYTES);
    }
  }

  public void addOffline(double seconds, int device, Event.OfflineMode mode) {
    addEvent(new Event.Offline(Micros.fromSeconds(seconds), device, mode));
  }

  public void addOnline(double seconds, int device, Event.Disk disk) {
    addStep(seconds, (workload, timeMicros) -> workload.addOnline(timeMicros, device, disk));
  }

  /** Pauses {@code device} from {@code fromSeconds} to {@code toSeconds}. */
  public void addPause(double fromSeconds, double toSeconds, int device) {
    addEvent(new Event.Pause(Micros.fromSeconds(fromSeconds), device));
    addEvent(new Event.Resume(Micros.fromSeconds(toSeconds), device));
  }

  /** Cuts {@code group} off from the others from {@code fromSeconds} to {@code toSeconds}. */
  public void addPartition(double fromSeconds, double toSeconds, List<Integer> group) {
    addEvent(new Event.Partition(Micros.fromSeconds(fromSeconds), List.of(group)));
    addEvent(new Event.Heal(Micros.fromSeconds(toSeconds)));
  }

  public void addEvent(Event event) {
    steps.add(new Step(event.timeMicros(), () -> builder.addEvent(event)));
  }

  /** Adds a step that sees the states which the earlier events have produced. */
  public void addStep(double seconds, BiConsumer<WorkloadBuilder, Long> action) {
    long timeMicros = Micros.fromSeconds(seconds);
    steps.add(new Step(timeMicros, () -> action.accept(builder, timeMicros)));
  }

  /** Returns the workload. Call it once. */
  public Workload build() {
    steps.sort(Comparator.comparingLong(Step::timeMicros));
    steps.forEach(step -> step.action().run());
    return builder.build();
  }
}
