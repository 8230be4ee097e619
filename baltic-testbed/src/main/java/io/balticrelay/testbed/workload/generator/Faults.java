package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Faults that scenarios combine. Each starts at the script's current time. */
final class Faults {
  private static final int DEVICES_PER_MACHINE = 20;

  private final Population population;
  private final Script script;
  private final Random random;

  Faults(Population population, Script script, Random random) {
    this.population = population;
    this.script = script;
    this.random = random;
  }

  /** 30% of the contacts and of the other online devices vanish, and as many phones return. */
  void startChurn(double seconds) {
    List<Member> leaving = new ArrayList<>();
    for (boolean isContact : new boolean[] {true, false}) {
      leaving.addAll(
          population.drawMembers(
              0.3, member -> script.isActive(member) && isContact(member) == isContact));
    }
    leaving.forEach(
        member ->
            script.scheduleAction(random.nextDouble(seconds), () -> script.dropDevice(member)));
    returnPhones(leaving.size(), seconds);
  }

  /** Raises the join rate to ten times that of {@code steady}. */
  void startFlashCrowd(double seconds) {
    long phoneCount = population.getMembers().stream().filter(Member::isPhone).count();
    returnPhones(Math.round(9 * phoneCount * seconds / Population.CYCLE_SECONDS), seconds);
  }

  /** Kills 5% of the devices, in blocks of 20 consecutive ones. */
  void cutPower(double seconds) {
    for (Member first :
        population.drawMembers(0.05, member -> member.index % DEVICES_PER_MACHINE == 0)) {
      population.getMembers().stream()
          .skip(first.index)
          .limit(DEVICES_PER_MACHINE)
          .forEach(
              member ->
                  script.interruptDevice(
                      member, Event.OfflineMode.KILL, seconds, Event.Disk.INTACT));
    }
  }

  /** Cuts off the first 30% of the devices. */
  void startPartition(double seconds) {
    List<Integer> group =
        IntStream.range(0, population.getMembers().size() * 3 / 10).boxed().toList();
    script.addEvent(new Event.Partition(script.getNowMicros(), List.of(group)));
    script.scheduleAction(seconds, () -> script.addEvent(new Event.Heal(script.getNowMicros())));
  }

  void killContacts(double seconds) {
    for (Member contact : population.shuffleMembers(Faults::isContact)) {
      script.interruptDevice(contact, Event.OfflineMode.KILL, seconds, Event.Disk.INTACT);
    }
  }

  /** Pauses 5% of the online devices, each for up to {@code seconds}. */
  void pauseDevices(double seconds) {
    for (Member member : population.drawMembers(0.05, script::isActive)) {
      script.addEvent(new Event.Pause(script.getNowMicros(), member.index));
      script.scheduleAction(
          random.nextDouble(seconds),
          () -> {
            if (script.getState(member).isPaused()) {
              script.addEvent(new Event.Resume(script.getNowMicros(), member.index));
            }
          });
    }
  }

  /** Rebinds 10% of the online devices that are behind a NAT. */
  void rebindDevices(double seconds) {
    for (Member member :
        population.drawMembers(0.1, each -> script.isActive(each) && !isContact(each))) {
      script.scheduleAction(
          random.nextDouble(seconds),
          () -> script.addEvent(new Event.Rebind(script.getNowMicros(), member.index)));
    }
  }

  /**
   * After {@code seconds}, 2% of the online devices restart with no store and 2% with the present
   * one.
   */
  void replaceDisks(double seconds) {
    for (Event.Disk disk : List.of(Event.Disk.EMPTY, Event.Disk.SNAPSHOT)) {
      for (Member member : population.drawMembers(0.02, script::isActive)) {
        if (disk == Event.Disk.SNAPSHOT) {
          script.addEvent(new Event.Snapshot(script.getNowMicros(), member.index));
        }
        script.scheduleAction(
            seconds, () -> script.interruptDevice(member, Event.OfflineMode.KILL, 5, disk));
      }
    }
  }

  /** 2% of the online devices disconnect, post five messages meanwhile, and return. */
  void postOffline(double seconds) {
    for (Member member : population.drawMembers(0.02, script::isActive)) {
      int channel = script.getState(member).channels().get(0);
      script.interruptDevice(member, Event.OfflineMode.GRACEFUL, seconds, Event.Disk.INTACT);
      random
          .doubles(5, 0, seconds)
          .forEach(delay -> script.scheduleAction(delay, () -> script.addPost(member, channel)));
    }
  }

  /** 2% of the online devices leave one channel and follow a random one. */
  void switchChannels() {
    List<String> names = population.getChannelNames();
    for (Member member : population.drawMembers(0.02, script::isActive)) {
      long now = script.getNowMicros();
      script.addEvent(
          new Event.Unfollow(now, member.index, script.getState(member).channels().get(0)));
      int channel = script.resolveChannel(names.get(random.nextInt(names.size())));
      if (!script.getState(member).channels().contains(channel)) {
        script.addEvent(new Event.Follow(now, member.index, channel));
      }
    }
  }

  /** Brings back phones early, but none of those that are away overnight. */
  private void returnPhones(long count, double seconds) {
    population
        .shuffleMembers(
            member ->
                !script.getState(member).isOnline()
                    && member.syncedUntilSeconds > -Population.CYCLE_SECONDS)
        .stream()
        .limit(count)
        .forEach(
            member ->
                script.scheduleAction(
                    random.nextDouble(seconds),
                    () -> script.bringOnline(member, Event.Disk.INTACT)));
  }

  private static boolean isContact(Member member) {
    return member.natType == NatType.PUBLIC;
  }
}
