package io.balticrelay.testbed.experiment;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Walk;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.FrameInterceptor;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Repair from the passive view alone: every contact dies, and then 30% of the other members do
 * within a minute. Half of the members are laptops. None is behind a symmetric NAT, where members
 * start no shuffles.
 */
public final class RepairExperiment {
  /** The counters of the links that members have opened, by how they learned of the peer. */
  public static final List<String> ORIGIN_COUNTERS =
      List.of(
          "links_from_contacts",
          "links_from_neighbor_views",
          "links_from_shuffles",
          "links_from_referrals",
          "links_from_forward_joins",
          "links_from_partition_repair");

  private static final double FAILED_SHARE = 0.3;
  private static final double CHURN_SECONDS = 60;
  private static final double DURATION_SECONDS = 100;
  private static final int DEVICES_PER_CHANNEL = 100;

  /**
   * The outcome.
   *
   * @param joinLinkCounts the {@link #ORIGIN_COUNTERS} of the survivors before the failures
   * @param repairLinkCounts their increase since
   * @param minChannelDegree the fewest links that a survivor has in one of its channels at the end
   * @param shuffledOverlay a random graph under the constraints of {@link ShuffledOverlay}
   */
  public record Result(
      List<Long> joinLinkCounts,
      List<Long> repairLinkCounts,
      long minChannelDegree,
      double longestIsolationSeconds,
      RunResult.OverlaySample finalOverlay,
      RunResult.OverlaySample shuffledOverlay,
      List<String> violations) {}

  private RepairExperiment() {}

  /** Runs the experiment. Unless {@code hasShuffles}, the network drops every SHUFFLE. */
  public static Result runExperiment(
      int deviceCount, long seed, int threadCount, boolean hasShuffles) {
    if (deviceCount < DEVICES_PER_CHANNEL) {
      throw new IllegalArgumentException(
          "deviceCount must be at least " + DEVICES_PER_CHANNEL + ", got " + deviceCount);
    }
    Scenario scenario = new Scenario("repair", seed, DURATION_SECONDS);
    Random random = new Random(seed);
    List<Integer> survivors = addDevices(scenario, deviceCount, random);
    SimulationOptions options =
        SimulationOptions.DEFAULT
            .withThreadCount(threadCount)
            .withWarmUpMicros(120 * Micros.SECOND);
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      if (!hasShuffles) {
        simulation.setInterceptor(
            (sender, receiver, frame) ->
                frame instanceof Walk walk && walk.kind() == Walk.Kind.SHUFFLE
                    ? FrameInterceptor.DROP
                    : 0);
      }
      simulation.runUntil(0);
      List<Long> joinCounts = sumCounters(simulation, survivors);
      RunResult run = simulation.finishRun();
      List<Long> finalCounts = sumCounters(simulation, survivors);
      ShuffledOverlay overlay = new ShuffledOverlay(simulation);
      RunResult.OverlaySample finalOverlay = overlay.measureOverlay();
      overlay.shuffleLinks(random);
      return new Result(
          joinCounts,
          IntStream.range(0, joinCounts.size())
              .mapToObj(index -> finalCounts.get(index) - joinCounts.get(index))
              .toList(),
          survivors.stream()
              .mapToLong(device -> findMinChannelDegree(simulation, device))
              .min()
              .orElse(0),
          Micros.toSeconds(
              run.faultIsolations().stream().mapToLong(Interval::getLengthMicros).max().orElse(0)),
          finalOverlay,
          overlay.measureOverlay(),
          Problems.describeViolations(run));
    }
  }

  /** Adds the devices and their failures, and returns the survivors. */
  private static List<Integer> addDevices(Scenario scenario, int deviceCount, Random random) {
    List<Integer> survivors = new ArrayList<>();
    for (int device = 0; device < deviceCount; device++) {
      String[] channels = ChannelDraw.drawChannels(deviceCount / DEVICES_PER_CHANNEL, random);
      boolean isContact = device % 50 == 0;
      if (device % 2 == 0) {
        scenario.addLaptop(isContact ? NatType.PUBLIC : NatType.CONE, channels);
      } else {
        scenario.addPhone(NatType.CONE, channels);
      }
      if (isContact || random.nextDouble() < FAILED_SHARE) {
        scenario.addOffline(
            1 + (isContact ? 0 : random.nextDouble(CHURN_SECONDS)), device, Event.OfflineMode.KILL);
      } else {
        survivors.add(device);
      }
    }
    return survivors;
  }

  private static List<Long> sumCounters(Simulation simulation, List<Integer> devices) {
    List<Map<String, Long>> counters =
        devices.stream().map(device -> simulation.getDevice(device).getCounters()).toList();
    return ORIGIN_COUNTERS.stream()
        .map(name -> counters.stream().mapToLong(values -> values.getOrDefault(name, 0L)).sum())
        .toList();
  }

  private static long findMinChannelDegree(Simulation simulation, int device) {
    Map<ChannelId, Long> degrees =
        simulation.getDevice(device).getMembership().getLinks().stream()
            .flatMap(link -> link.channels().stream())
            .collect(Collectors.groupingBy(channel -> channel, Collectors.counting()));
    return degrees.size() < ChannelDraw.CHANNELS_PER_DEVICE ? 0 : Collections.min(degrees.values());
  }
}
