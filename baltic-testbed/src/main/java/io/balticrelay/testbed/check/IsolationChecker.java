package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks promise 4 on the graph of working links, four times a second. A member is isolated while
 * it is outside its region's largest component of the membership or of a channel that it follows.
 */
final class IsolationChecker {
  private static final long TICK_MICROS = Micros.SECOND / 4;

  /** The membership or one channel, within one region. */
  private record Scope(int region, int channel) {}

  private record Candidate(Scope scope, int component) {}

  /** An isolation period in progress, with the channel that it concerned last. */
  private record OpenPeriod(long startMicros, int channel, boolean isJoin) {}

  final List<Interval> joinIsolations = new ArrayList<>();
  final List<Interval> faultIsolations = new ArrayList<>();
  final List<Interval> exemptIsolations = new ArrayList<>();
  final List<RunResult.OverlaySample> overlaySamples = new ArrayList<>();

  private final MergedRecord run;
  private final List<LinkGraph.Edge> edges;
  private final Components components;
  private final Routes routes;
  private final DeviceState[] states;
  private final int[] groups;
  private final int[] componentSizes;
  private final BitSet mainComponents = new BitSet();
  private final @Nullable OpenPeriod[] isolations;
  private final @Nullable OpenPeriod[] exemptions;
  private final Map<Integer, BitSet> unroutedTicksByDevice = new HashMap<>();
  private final Map<Integer, List<Interval>> disconnectionsByDevice = new HashMap<>();

  /** The number of correct members in the largest region, at each tick. */
  private final Map<Long, Integer> largestRegionSizes = new TreeMap<>();

  private final Map<Integer, List<Interval>> intervalsByMemberLimit = new HashMap<>();

  IsolationChecker(MergedRecord run) {
    this.run = run;
    edges = LinkGraph.findEdges(run);
    components = new Components(run, edges);
    routes = new Routes(run, components);
    int deviceCount = run.getDevices().size();
    states = new DeviceState[deviceCount];
    groups = new int[deviceCount];
    componentSizes = new int[components.getNodeCount()];
    isolations = new OpenPeriod[deviceCount];
    exemptions = new OpenPeriod[deviceCount];
  }

  void checkRun() {
    long duration = run.workload.getDurationMicros();
    for (long time = 0; time < duration; time += TICK_MICROS) {
      checkTick(time, time % LiveLatency.computeBucketMicros(duration) == 0);
    }
    for (int device = 0; device < states.length; device++) {
      endIsolation(device, duration);
      endExemption(device, duration);
      for (Interval pause :
          run.getTimeline(device).findIntervals(duration, DeviceState::isPaused)) {
        run.getFindings()
            .add(
                Finding.PAUSED_MEMBER,
                pause.startMicros(),
                device,
                Findings.NO_CHANNEL,
                describeLength(pause));
      }
    }
  }

  /** Returns whether an active member was in the largest region of its partition group. */
  boolean hasRoute(int device, long timeMicros) {
    BitSet ticks = unroutedTicksByDevice.get(device);
    return ticks == null || !ticks.get((int) ((timeMicros + TICK_MICROS - 1) / TICK_MICROS));
  }

  /** Returns the periods in which a member was isolated or outside the largest region. */
  List<Interval> getDisconnectedIntervals(int device) {
    return disconnectionsByDevice.getOrDefault(device, List.of());
  }

  /**
   * Returns the ticks in which the largest region had fewer than {@code memberCount} correct
   * members.
   */
  List<Interval> findIntervalsWithFewerMembers(int memberCount) {
    return intervalsByMemberLimit.computeIfAbsent(
        memberCount,
        unused ->
            largestRegionSizes.entrySet().stream()
                .filter(entry -> entry.getValue() < memberCount)
                .map(
                    entry ->
                        new Interval(entry.getKey() - TICK_MICROS, entry.getKey() + TICK_MICROS))
                .toList());
  }

  private void checkTick(long time, boolean isSampled) {
    Arrays.setAll(states, device -> run.getTimeline(device).getState(time));
    Arrays.setAll(groups, device -> run.workload.getPartitions().getGroup(device, time));
    int[] activeDevices =
        IntStream.range(0, states.length).filter(device -> states[device].isActive()).toArray();
    components.updateComponents(time);
    routes.updateRegions(time, activeDevices, states, groups);
    largestRegionSizes.put(
        time,
        (int)
            IntStream.of(activeDevices)
                .filter(
                    device ->
                        routes.isInLargestRegion(device) && !run.faultyDevices.contains(device))
                .count());
    findMainComponents(activeDevices);
    for (int device = 0; device < states.length; device++) {
      updatePeriods(device, time);
    }
    if (isSampled) {
      OverlayMeter meter =
          new OverlayMeter(
              activeDevices,
              states.length,
              edges.stream().filter(edge -> edge.interval().contains(time)));
      overlaySamples.add(
          meter.measureOverlay(time, (int) Stream.of(isolations).filter(Objects::nonNull).count()));
    }
  }

  /** Replicas connect a channel's component, but only followers count towards its size. */
  private void findMainComponents(int[] activeDevices) {
    Arrays.fill(componentSizes, 0);
    List<Candidate> candidates = new ArrayList<>();
    for (int device : activeDevices) {
      countMember(device, Findings.NO_CHANNEL, candidates);
      for (int channel : states[device].channels()) {
        countMember(device, channel, candidates);
      }
    }
    Map<Scope, Integer> largest = new HashMap<>();
    for (Candidate candidate : candidates) {
      largest.merge(
          candidate.scope(),
          candidate.component(),
          (first, second) -> componentSizes[second] > componentSizes[first] ? second : first);
    }
    mainComponents.clear();
    largest.values().forEach(mainComponents::set);
  }

  private void countMember(int device, int channel, List<Candidate> candidates) {
    int component = components.findComponent(device, channel);
    if (componentSizes[component]++ == 0) {
      candidates.add(new Candidate(new Scope(routes.getRegion(device), channel), component));
    }
  }

  private void updatePeriods(int device, long time) {
    boolean isActive = states[device].isActive();
    Integer channel = isActive ? findIsolatedChannel(device) : null;
    if (channel == null) {
      endIsolation(device, time);
    } else if (isolations[device] == null) {
      isolations[device] = startPeriod(device, channel, time);
    } else {
      OpenPeriod period = Objects.requireNonNull(isolations[device]);
      isolations[device] = new OpenPeriod(period.startMicros(), channel, period.isJoin());
    }
    if (!isActive || routes.isInLargestRegion(device)) {
      endExemption(device, time);
    } else if (exemptions[device] == null) {
      exemptions[device] = startPeriod(device, Findings.NO_CHANNEL, time);
    }
    if (isActive && !routes.isInLargestRegionOfGroup(device, groups[device])) {
      unroutedTicksByDevice
          .computeIfAbsent(device, unused -> new BitSet())
          .set((int) (time / TICK_MICROS));
    }
  }

  /** Returns NO_CHANNEL for the membership, and null if the member is not isolated. */
  private @Nullable Integer findIsolatedChannel(int device) {
    if (!mainComponents.get(components.findComponent(device, Findings.NO_CHANNEL))) {
      return Findings.NO_CHANNEL;
    }
    for (Integer channel : states[device].channels()) {
      if (!mainComponents.get(components.findComponent(device, channel))) {
        return channel;
      }
    }
    return null;
  }

  /** A period starts at the previous tick, so that it is never too short. */
  private OpenPeriod startPeriod(int device, int channel, long time) {
    long previousTick = Math.max(0, time - TICK_MICROS);
    long start = run.getTimeline(device).findTime(previousTick, DeviceState::isActive);
    return new OpenPeriod(start, channel, start > previousTick);
  }

  private Interval endPeriod(int device, OpenPeriod period, long time) {
    Interval interval =
        new Interval(
            period.startMicros(),
            Math.min(
                time, run.getTimeline(device).findInactiveTime(Math.max(0, time - TICK_MICROS))));
    disconnectionsByDevice.computeIfAbsent(device, unused -> new ArrayList<>()).add(interval);
    return interval;
  }

  private void endIsolation(int device, long time) {
    OpenPeriod period = isolations[device];
    if (period != null) {
      isolations[device] = null;
      Interval interval = endPeriod(device, period, time);
      (period.isJoin() ? joinIsolations : faultIsolations).add(interval);
      if (interval.getLengthMicros() > Limits.ISOLATION_MICROS) {
        run.getFindings()
            .add(
                Finding.ISOLATED_OVER_30_S,
                interval.startMicros(),
                device,
                period.channel(),
                describeLength(interval));
      }
    }
  }

  private void endExemption(int device, long time) {
    OpenPeriod period = exemptions[device];
    if (period != null) {
      exemptions[device] = null;
      Interval interval = endPeriod(device, period, time);
      exemptIsolations.add(interval);
      run.getFindings()
          .add(
              Finding.NO_ROUTE,
              interval.startMicros(),
              device,
              period.channel(),
              describeLength(interval));
    }
  }

  private static String describeLength(Interval interval) {
    return "for " + Micros.toSeconds(interval.getLengthMicros()) + " s";
  }
}
