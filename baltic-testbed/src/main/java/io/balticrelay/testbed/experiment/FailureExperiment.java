package io.balticrelay.testbed.experiment;

import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.TreeMode;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** HyParView's measures: the settled overlay, and broadcasts right after a mass failure. */
public final class FailureExperiment {
  /** The times after the failure at which reliability is measured. */
  public static final List<Integer> CHECK_SECONDS = List.of(1, 6, 10, 30);

  private static final double FAILURE_SECONDS = 1;
  private static final int BROADCAST_COUNT = 20;
  private static final double DURATION_SECONDS = 45;

  /**
   * The outcome of one failure.
   *
   * @param overlay the overlay before the failure
   * @param offersPerLink the tickets that were needed to build it, for each of its links
   * @param unlinkedShare the survivors that lost every neighbor, and so every broker
   * @param reliabilities the share of the deliveries done by each of {@link #CHECK_SECONDS}
   * @param healingSeconds until all survivors that have a route were in one component
   * @param unreachableShare the survivors outside the main component at the end
   */
  public record Row(
      int failedPercent,
      boolean areContactsKilled,
      RunResult.OverlaySample overlay,
      double offersPerLink,
      double unlinkedShare,
      List<Double> reliabilities,
      double healingSeconds,
      double unreachableShare,
      List<String> violations) {}

  private FailureExperiment() {}

  /** Kills a random {@code failedPercent} of the nodes at once, and perhaps all contacts too. */
  public static Row runExperiment(PaperFleet fleet, int failedPercent, boolean areContactsKilled) {
    Scenario scenario = fleet.createScenario(DURATION_SECONDS);
    List<Integer> nodes = fleet.shuffleNodes();
    Set<Integer> survivors =
        new LinkedHashSet<>(nodes.subList(nodes.size() * failedPercent / 100, nodes.size()));
    survivors.removeIf(node -> areContactsKilled && fleet.isContact(node));
    nodes.stream()
        .filter(node -> !survivors.contains(node))
        .forEach(node -> scenario.addOffline(FAILURE_SECONDS, node, Event.OfflineMode.KILL));
    List<Integer> senders = survivors.stream().limit(BROADCAST_COUNT).toList();
    senders.forEach(
        node ->
            scenario.addPost(FAILURE_SECONDS, node, PaperFleet.CHANNEL_NAME, Scenario.POST_BYTES));
    try (Simulation simulation = fleet.createSimulation(scenario, TreeMode.ROOTED)) {
      simulation.runUntil(0);
      long offerCount =
          simulation.getDevices().stream()
              .mapToLong(device -> device.getCounters().get("offers_sent"))
              .sum();
      long unlinkedCount =
          survivors.stream().filter(node -> hasLostAllLinks(simulation, node, survivors)).count();
      List<Double> reliabilities = new ArrayList<>();
      for (int seconds : CHECK_SECONDS) {
        simulation.runUntil(Micros.fromSeconds(FAILURE_SECONDS + seconds));
        reliabilities.add(computeMeanMessageCount(simulation, survivors) / senders.size());
      }
      RunResult result = simulation.finishRun();
      RunResult.OverlaySample overlay = result.overlay().get(0);
      long durationMicros = simulation.getWorkload().getDurationMicros();
      return new Row(
          failedPercent,
          areContactsKilled,
          overlay,
          offerCount / (overlay.meanDegree() * nodes.size() / 2),
          (double) unlinkedCount / survivors.size(),
          reliabilities,
          result.faultIsolations().stream()
              .mapToDouble(interval -> Micros.toSeconds(interval.endMicros()) - FAILURE_SECONDS)
              .max()
              .orElse(0),
          (double)
                  Stream.of(result.faultIsolations(), result.exemptIsolations())
                      .flatMap(List::stream)
                      .mapToLong(Interval::endMicros)
                      .filter(endMicros -> endMicros >= durationMicros)
                      .count()
              / survivors.size(),
          Problems.describeViolations(result));
    }
  }

  private static boolean hasLostAllLinks(Simulation simulation, int node, Set<Integer> survivors) {
    return simulation.getDevice(node).getMembership().getLinks().stream()
        .noneMatch(link -> survivors.contains(simulation.getDirectory().findDevice(link.peer())));
  }

  private static double computeMeanMessageCount(Simulation simulation, Set<Integer> nodes) {
    return nodes.stream()
        .mapToLong(
            node ->
                simulation.getDevice(node).getDisk().getLog(PaperFleet.CHANNEL).getMessageCount())
        .average()
        .orElse(0);
  }
}
