package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A device's state at any time. Immutable. */
public final class DeviceTimeline {
  private final DeviceState[] states;
  private final long[] startTimes;

  DeviceTimeline(List<DeviceState> states) {
    this.states = states.toArray(DeviceState[]::new);
    startTimes = states.stream().mapToLong(DeviceState::startMicros).toArray();
  }

  /** Returns the state after all events up to and including {@code timeMicros}. */
  public DeviceState getState(long timeMicros) {
    return states[TimeSearch.findFloorIndex(startTimes, timeMicros)];
  }

  /** Returns the first time from {@code fromMicros} on with a matching state, or {@code NEVER}. */
  public long findTime(long fromMicros, Predicate<DeviceState> matches) {
    for (int index = TimeSearch.findFloorIndex(startTimes, fromMicros);
        index < states.length;
        index++) {
      if (matches.test(states[index])) {
        return Math.max(fromMicros, startTimes[index]);
      }
    }
    return Micros.NEVER;
  }

  /** Returns the first time from {@code fromMicros} on at which the device is offline or paused. */
  public long findInactiveTime(long fromMicros) {
    return findTime(fromMicros, state -> !state.isActive());
  }

  /** Returns the first time after {@code fromMicros} at which the store is emptied or restored. */
  public long findDiskLossTime(long fromMicros) {
    int generation = getState(fromMicros).diskGeneration();
    return findTime(fromMicros, state -> state.diskGeneration() != generation);
  }

  /** Returns the time of the first change after {@code timeMicros}, or {@code NEVER}. */
  public long findNextChange(long timeMicros) {
    return TimeSearch.findNextTime(startTimes, timeMicros);
  }

  public boolean hasDiskLoss() {
    return states[states.length - 1].diskGeneration() > 0;
  }

  /** Returns whether the device is active throughout, with at least its initial link capacity. */
  public boolean isHealthy(long fromMicros, long toMicros) {
    AccessLink initial = states[0].link();
    for (int index = TimeSearch.findFloorIndex(startTimes, fromMicros);
        index < states.length && startTimes[index] <= toMicros;
        index++) {
      AccessLink link = states[index].link();
      if (!states[index].isActive()
          || link.downMbitPerSecond() < initial.downMbitPerSecond()
          || link.upMbitPerSecond() < initial.upMbitPerSecond()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the maximal intervals from 0 to {@code endMicros} in which the state matches. */
  public List<Interval> findIntervals(long endMicros, Predicate<DeviceState> matches) {
    List<Interval> intervals = new ArrayList<>();
    long start = Micros.NEVER;
    for (DeviceState state : states) {
      if (matches.test(state)) {
        start = Math.min(start, Math.max(0, state.startMicros()));
      } else if (start != Micros.NEVER) {
        intervals.add(new Interval(start, Math.min(endMicros, state.startMicros())));
        start = Micros.NEVER;
      }
    }
    if (start <= endMicros) {
      intervals.add(new Interval(start, endMicros));
    }
    return intervals;
  }

  /** Returns every channel that the device follows at some time, in ascending order. */
  public int[] getChannels() {
    return Stream.of(states)
        .flatMap(state -> state.channels().stream())
        .mapToInt(Integer::intValue)
        .distinct()
        .sorted()
        .toArray();
  }

  /** Returns this timeline with the process dead during {@code outage}. */
  public DeviceTimeline withOutage(Interval outage) {
    List<DeviceState> merged = new ArrayList<>();
    Stream.of(states)
        .filter(state -> state.startMicros() < outage.startMicros())
        .forEach(merged::add);
    merged.add(
        getState(outage.startMicros())
            .applyEvent(new Event.Offline(outage.startMicros(), 0, Event.OfflineMode.KILL)));
    DeviceState next = getState(outage.endMicros());
    merged.add(
        new DeviceState(
            outage.endMicros(),
            next.isRunning(),
            next.isOnline(),
            next.isPaused(),
            next.isSuspended(),
            next.diskGeneration(),
            next.channels(),
            next.link()));
    Stream.of(states)
        .filter(state -> state.startMicros() > outage.endMicros())
        .forEach(merged::add);
    return new DeviceTimeline(merged);
  }
}
