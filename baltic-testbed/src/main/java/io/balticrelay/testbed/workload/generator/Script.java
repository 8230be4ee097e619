package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/**
 * Runs scheduled actions in time order and turns them into events. An event that the device's state
 * does not allow at that time is left out, so that independent actions compose.
 */
final class Script {
  static final int MESSAGE_BYTES = 1_024;

  private record Action(long timeMicros, long order, Runnable body) {}

  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::timeMicros).thenComparingLong(Action::order));
  private final WorkloadBuilder builder;
  private final Random random;
  private final long durationMicros;
  private long actionCount;
  private long nowMicros;

  Script(WorkloadBuilder builder, long durationMicros, Random random) {
    this.builder = builder;
    this.durationMicros = durationMicros;
    this.random = random;
  }

  /** Runs {@code body} after a delay, rounded to milliseconds, unless the run has ended by then. */
  void scheduleAction(double delaySeconds, Runnable body) {
    long time = nowMicros + Math.round(delaySeconds * 1_000) * 1_000;
    if (time < durationMicros) {
      actions.add(new Action(time, actionCount++, body));
    }
  }

  /** Repeats {@code body} as a Poisson process. */
  void repeatAction(double timesPerSecond, Runnable body) {
    scheduleAction(
        -Math.log(1 - random.nextDouble()) / timesPerSecond,
        () -> {
          body.run();
          repeatAction(timesPerSecond, body);
        });
  }

  void runActions() {
    while (!actions.isEmpty()) {
      Action action = actions.remove();
      nowMicros = action.timeMicros();
      action.body().run();
    }
  }

  long getNowMicros() {
    return nowMicros;
  }

  DeviceState getState(Member member) {
    return builder.getState(member.index);
  }

  boolean isActive(Member member) {
    return getState(member).isActive();
  }

  int resolveChannel(String name) {
    return builder.resolveChannel(name);
  }

  void addEvent(Event event) {
    builder.addEvent(event);
  }

  void addPost(Member author, int channel) {
    addPost(author, channel, MESSAGE_BYTES);
  }

  void addPost(Member author, int channel, int size) {
    DeviceState state = getState(author);
    if (state.isExecuting() && state.channels().contains(channel)) {
      builder.addPost(nowMicros, author.index, channel, size);
    }
  }

  void bringOnline(Member member, Event.Disk disk) {
    DeviceState state = getState(member);
    if (!state.isOnline()) {
      builder.addOnline(nowMicros, member.index, state.isRunning() ? Event.Disk.INTACT : disk);
    }
  }

  void takeOffline(Member member, Event.OfflineMode mode) {
    DeviceState state = getState(member);
    if (mode == Event.OfflineMode.KILL ? state.isRunning() : state.isOnline()) {
      addEvent(new Event.Offline(nowMicros, member.index, mode));
    }
  }

  /** Takes a device offline without notice: by {@code silent} or {@code kill}, at random. */
  void dropDevice(Member member) {
    takeOffline(member, random.nextBoolean() ? Event.OfflineMode.SILENT : Event.OfflineMode.KILL);
  }

  /** Takes an online device offline, and brings it back after {@code absenceSeconds}. */
  void interruptDevice(
      Member member, Event.OfflineMode mode, double absenceSeconds, Event.Disk disk) {
    boolean wasOnline = getState(member).isOnline();
    takeOffline(member, mode);
    if (wasOnline) {
      scheduleAction(absenceSeconds, () -> bringOnline(member, disk));
    }
  }
}
