package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A small random fleet under every kind of workload event. After the faults every device is back
 * online, and a quiet period follows that is long enough for the checker to judge each promise.
 */
final class RandomWorkload {
  static final double FAULT_SECONDS = 90;
  private static final double DURATION_SECONDS = FAULT_SECONDS + 80;
  private static final int[] POST_SIZES = {0, 100, 1024, 1024, 1024, 1024, 1024, 20_000, 65_536};
  private static final List<AccessLink> LINKS =
      List.of(
          Scenario.LAPTOP_LINK,
          Scenario.LAPTOP_LINK,
          Scenario.PHONE_LINK,
          Scenario.PHONE_LINK,
          new AccessLink(10, 3, 60, 1),
          new AccessLink(20, 5, 150, 0.5));

  private final Random random;
  private final Scenario scenario;
  private final int deviceCount;
  private final List<String> channels;
  private final BitSet devicesWithSnapshot = new BitSet();

  private RandomWorkload(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    scenario = new Scenario("random-faults", seed, DURATION_SECONDS);
    deviceCount = 5 + random.nextInt(random.nextBoolean() ? 10 : 50);
    channels = IntStream.rangeClosed(0, random.nextInt(6)).mapToObj(index -> "c" + index).toList();
  }

  /** With {@link FaultSet#EXTENDED}, the last device is meant to be faulty, and has no event. */
  static Workload generateWorkload(long seed, FaultSet faultSet) {
    return new RandomWorkload(seed).buildWorkload(faultSet);
  }

  private Workload buildWorkload(FaultSet faultSet) {
    addDevices(faultSet);
    for (int count = 20 + random.nextInt(300); count > 0; count--) {
      // A few authors post most, so that their feeds meet the faults.
      int author = random.nextInt(1 + random.nextInt(deviceCount));
      int size = POST_SIZES[random.nextInt(1 + random.nextInt(POST_SIZES.length))];
      scenario.addPost(random.nextDouble(FAULT_SECONDS + 10), author, pickRandom(channels), size);
    }
    for (int count = 1 + random.nextInt(2 * deviceCount); count > 0; count--) {
      // The first event makes devices open links, and the others strike during those handshakes.
      double seconds = random.nextDouble(FAULT_SECONDS - 10);
      do {
        addFault(seconds, random.nextInt(deviceCount));
        seconds += random.nextDouble(1.2);
      } while (random.nextBoolean() && seconds < FAULT_SECONDS - 5);
    }
    if (faultSet == FaultSet.EXTENDED) {
      addSuspensions();
      addPartialPartitions();
    }
    scenario.addStep(FAULT_SECONDS, this::endFaults);
    return scenario.build();
  }

  private void addDevices(FaultSet faultSet) {
    int publicCount = 1 + random.nextInt(3);
    double symmetricShare = pickRandom(List.of(0.0, 0.2, 0.5));
    double laptopShare = pickRandom(List.of(0.2, 0.5, 0.8));
    Map<String, List<Integer>> authorsByChannel = new TreeMap<>();
    for (int index = 0; index < deviceCount; index++) {
      boolean isPublic = index < publicCount;
      NatType firewalled = random.nextDouble() < symmetricShare ? NatType.SYMMETRIC : NatType.CONE;
      boolean isOnline = isPublic || random.nextInt(5) > 0;
      // Later channels have fewer followers, down to a crew of one or two.
      String[] followed =
          channels.stream()
              .filter(channel -> random.nextInt(2 + 3 * channels.indexOf(channel)) == 0)
              .toArray(String[]::new);
      scenario.addDevice(
          isPublic || random.nextDouble() < laptopShare ? DeviceClass.LAPTOP : DeviceClass.PHONE,
          isPublic ? NatType.PUBLIC : firewalled,
          isPublic ? Scenario.LAPTOP_LINK : pickRandom(LINKS),
          isOnline,
          followed);
      for (String channel : isOnline ? followed : new String[0]) {
        authorsByChannel.computeIfAbsent(channel, key -> new ArrayList<>()).add(index);
      }
    }
    if (faultSet == FaultSet.EXTENDED) {
      scenario.addLaptop(NatType.CONE, channels.toArray(String[]::new));
    }
    authorsByChannel.forEach(
        (channel, authors) -> scenario.addHistory(channel, authors, random.nextInt(40)));
  }

  private void addFault(double seconds, int device) {
    double endSeconds = drawEndSeconds(seconds);
    long timeMicros = Micros.fromSeconds(seconds);
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3, 4 -> {
        scenario.addStep(seconds, (workload, time) -> toggleOnline(workload, time, device));
        scenario.addStep(endSeconds, (workload, time) -> bringOnline(workload, time, device));
      }
      case 5 -> {
        scenario.addStep(seconds, (workload, time) -> setPaused(workload, time, device, true));
        scenario.addStep(endSeconds, (workload, time) -> setPaused(workload, time, device, false));
      }
      case 6 ->
          scenario.addPartition(
              seconds,
              endSeconds,
              IntStream.range(0, deviceCount)
                  .filter(index -> index == device || random.nextInt(3) == 0)
                  .boxed()
                  .toList());
      case 7 -> scenario.addStep(seconds, (workload, time) -> rebindDevice(workload, time, device));
      case 8 -> scenario.addEvent(new Event.LinkChange(timeMicros, device, pickRandom(LINKS)));
      case 9 ->
          scenario.addStep(
              seconds / 2,
              (workload, time) -> {
                workload.addEvent(new Event.Snapshot(time, device));
                devicesWithSnapshot.set(device);
              });
      default ->
          scenario.addStep(seconds, (workload, time) -> toggleFollow(workload, time, device));
    }
  }

  private void addSuspensions() {
    for (int count = random.nextInt(1 + deviceCount / 2); count > 0; count--) {
      int device = random.nextInt(deviceCount);
      double seconds = random.nextDouble(FAULT_SECONDS - 5);
      scenario.addStep(
          seconds,
          (workload, time) -> {
            if (workload.getState(device).isOnline()) {
              workload.addEvent(new Event.Offline(time, device, Event.OfflineMode.SUSPEND));
            }
          });
      scenario.addStep(
          drawEndSeconds(seconds), (workload, time) -> bringOnline(workload, time, device));
    }
  }

  /** Separates two random groups, which both still reach the first contact. */
  private void addPartialPartitions() {
    for (int count = random.nextInt(3); count > 0; count--) {
      List<List<Integer>> groups = List.of(new ArrayList<>(), new ArrayList<>());
      IntStream.range(1, deviceCount)
          .filter(device -> random.nextInt(5) > 0)
          .forEach(device -> pickRandom(groups).add(device));
      double seconds = random.nextDouble(FAULT_SECONDS - 5);
      scenario.addEvent(new Event.Partition(Micros.fromSeconds(seconds), groups, true));
      scenario.addEvent(
          new Event.Heal(Micros.fromSeconds(random.nextDouble(seconds, FAULT_SECONDS))));
    }
  }

  private double drawEndSeconds(double startSeconds) {
    return Math.min(
        FAULT_SECONDS, startSeconds + random.nextDouble(pickRandom(List.of(1.0, 6.0, 45.0))));
  }

  private void toggleOnline(WorkloadBuilder workload, long timeMicros, int device) {
    if (workload.getState(device).isOnline()) {
      Event.OfflineMode mode =
          random.nextBoolean()
              ? Event.OfflineMode.KILL
              : pickRandom(
                  List.of(
                      Event.OfflineMode.GRACEFUL,
                      Event.OfflineMode.SILENT,
                      Event.OfflineMode.KILL));
      workload.addEvent(new Event.Offline(timeMicros, device, mode));
    } else {
      bringOnline(workload, timeMicros, device);
    }
  }

  private void bringOnline(WorkloadBuilder workload, long timeMicros, int device) {
    DeviceState state = workload.getState(device);
    if (state.isOnline()) {
      return;
    }
    Event.Disk disk = Event.Disk.INTACT;
    if (!state.isRunning() && devicesWithSnapshot.get(device) && random.nextBoolean()) {
      disk = Event.Disk.SNAPSHOT;
    } else if (!state.isRunning() && random.nextInt(5) == 0) {
      disk = Event.Disk.EMPTY;
    }
    workload.addOnline(timeMicros, device, disk);
  }

  private static void setPaused(
      WorkloadBuilder workload, long timeMicros, int device, boolean isPaused) {
    DeviceState state = workload.getState(device);
    if (isPaused ? state.isExecuting() : state.isPaused()) {
      workload.addEvent(
          isPaused ? new Event.Pause(timeMicros, device) : new Event.Resume(timeMicros, device));
    }
  }

  /** Spares the first contact: with every configured address stale, nobody could join. */
  private static void rebindDevice(WorkloadBuilder workload, long timeMicros, int device) {
    if (device > 0) {
      workload.addEvent(new Event.Rebind(timeMicros, device));
    }
  }

  private void toggleFollow(WorkloadBuilder workload, long timeMicros, int device) {
    DeviceState state = workload.getState(device);
    int channel = scenario.getChannel(pickRandom(channels));
    if (state.isExecuting()) {
      workload.addEvent(
          state.channels().contains(channel)
              ? new Event.Unfollow(timeMicros, device, channel)
              : new Event.Follow(timeMicros, device, channel));
    }
  }

  private void endFaults(WorkloadBuilder workload, long timeMicros) {
    for (int device = 0; device < deviceCount; device++) {
      setPaused(workload, timeMicros, device, false);
      bringOnline(workload, timeMicros, device);
    }
  }

  private <T> T pickRandom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
