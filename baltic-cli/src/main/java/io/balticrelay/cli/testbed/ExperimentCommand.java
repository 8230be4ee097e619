package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.experiment.BroadcastExperiment;
import io.balticrelay.testbed.experiment.FailureExperiment;
import io.balticrelay.testbed.experiment.PaperFleet;
import io.balticrelay.testbed.experiment.RepairExperiment;
import io.balticrelay.testbed.experiment.TurnoverExperiment;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.TreeMode;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baltic experiment}: simulations that build their own workloads, and print table rows. */
@Command(
    name = "experiment",
    description = "Run a built-in simulation.",
    subcommands = RandomFaultsCommand.class)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExperimentCommand {
  @Spec private CommandSpec spec;

  static final class FleetOptions {
    @Option(names = "--devices", description = "Default: ${DEFAULT-VALUE}.")
    int deviceCount = 10_000;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--threads", description = "Default: the core count.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    PaperFleet toPaperFleet() {
      return new PaperFleet(deviceCount, seed, threadCount);
    }
  }

  @Command(name = "plumtree", description = "Measure redundancy and depth for each tree mode.")
  void runPlumtree(@Mixin FleetOptions options) {
    printRow("mode | senders | reliability | redundancy | control frames | last delivery hop");
    for (TreeMode treeMode : TreeMode.values()) {
      for (BroadcastExperiment.Row row :
          BroadcastExperiment.runExperiment(options.toPaperFleet(), treeMode)) {
        printRow(
            "%s | %s | %.2f%% | %.3f | %,d | %.1f",
            row.treeMode(),
            row.senders(),
            100 * row.reliability(),
            row.redundancy(),
            row.controlFrameCount(),
            row.lastDeliveryHop());
      }
    }
  }

  @Command(name = "hyparview", description = "Measure reliability and healing after mass failures.")
  int runHyParView(
      @Mixin FleetOptions options,
      @Option(
              names = "--failed-percent",
              split = ",",
              defaultValue = "10,30,50,70,80,90,95",
              description = "Default: ${DEFAULT-VALUE}.")
          List<Integer> failedPercents,
      @Option(names = "--kill-contacts", description = "Kill every contact as well.")
          boolean areContactsKilled) {
    if (failedPercents.stream().anyMatch(percent -> percent < 0 || percent > 98)) {
      throw new IllegalArgumentException(
          "--failed-percent must be from 0 to 98, got " + failedPercents);
    }
    printRow(
        "failed | lost every link | delivered after %s s | healed after | left out | degree | clustering | mean path | offers per link",
        FailureExperiment.CHECK_SECONDS);
    List<String> violations = new ArrayList<>();
    for (int failedPercent : failedPercents) {
      FailureExperiment.Row row =
          FailureExperiment.runExperiment(options.toPaperFleet(), failedPercent, areContactsKilled);
      printRow(
          "%d%% | %.1f%% | %s | %.1f s | %.1f%% | %.1f | %.5f | %.2f | %.1f",
          failedPercent,
          100 * row.unlinkedShare(),
          row.reliabilities().stream()
              .map(share -> String.format(Locale.ROOT, "%.1f%%", 100 * share))
              .collect(Collectors.joining(", ")),
          row.healingSeconds(),
          100 * row.unreachableShare(),
          row.overlay().meanDegree(),
          row.overlay().clustering(),
          row.overlay().meanPathLength(),
          row.offersPerLink());
      violations.addAll(row.violations());
    }
    return reportViolations(violations);
  }

  @Command(name = "turnover", description = "Measure the overlay through ten turnovers of phones.")
  int runTurnover(@Mixin FleetOptions options) {
    TurnoverExperiment.Result result =
        TurnoverExperiment.runExperiment(options.deviceCount, options.seed, options.threadCount);
    printRow(
        "t | online | degree | clustering | of a random graph | mean path | of a random graph");
    for (RunResult.OverlaySample sample : result.run().overlay()) {
      printRow(
          "%.0f s | %d | %.1f | %.4f | %.4f | %.2f | %.2f",
          Micros.toSeconds(sample.timeMicros()),
          sample.onlineCount(),
          sample.meanDegree(),
          sample.clustering(),
          TurnoverExperiment.computeRandomClustering(sample),
          sample.meanPathLength(),
          TurnoverExperiment.computeRandomPathLength(sample));
    }
    printRow(
        "end, and shuffled with degrees, device kinds and shared channels kept | %d | %.1f | %.4f | %.4f | %.2f | %.2f",
        result.finalOverlay().onlineCount(),
        result.finalOverlay().meanDegree(),
        result.finalOverlay().clustering(),
        result.shuffledOverlay().clustering(),
        result.finalOverlay().meanPathLength(),
        result.shuffledOverlay().meanPathLength());
    return reportViolations(Problems.describeViolations(result.run()));
  }

  @Command(
      name = "repair",
      description = "Measure repair without contacts, with and without shuffles.")
  int runRepair(@Mixin FleetOptions options) {
    printRow(
        "shuffles | links before the failures %s | links since | lowest channel degree | longest isolation | degree | clustering | of a random graph",
        RepairExperiment.ORIGIN_COUNTERS);
    List<String> violations = new ArrayList<>();
    for (boolean hasShuffles : List.of(true, false)) {
      RepairExperiment.Result result =
          RepairExperiment.runExperiment(
              options.deviceCount, options.seed, options.threadCount, hasShuffles);
      printRow(
          "%s | %s | %s | %d | %.1f s | %.1f | %.4f | %.4f",
          hasShuffles,
          result.joinLinkCounts(),
          result.repairLinkCounts(),
          result.minChannelDegree(),
          result.longestIsolationSeconds(),
          result.finalOverlay().meanDegree(),
          result.finalOverlay().clustering(),
          result.shuffledOverlay().clustering());
      violations.addAll(result.violations());
    }
    return reportViolations(violations);
  }

  private int reportViolations(List<String> violations) {
    violations.forEach(spec.commandLine().getErr()::println);
    return violations.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private void printRow(String format, Object... values) {
    spec.commandLine().getOut().printf(Locale.ROOT, "| " + format + " |%n", values);
  }
}
