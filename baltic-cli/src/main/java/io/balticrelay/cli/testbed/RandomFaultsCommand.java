package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.simulator.faults.FaultSet;
import io.balticrelay.testbed.simulator.faults.RandomFaultRun;
import io.balticrelay.testbed.workload.Event;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baltic experiment random-faults}: the seeded random-fault simulation. */
@Command(
    name = "random-faults",
    description = "Simulate small fleets under random faults, and print the seeds that fail.",
    showDefaultValues = true,
    footer = {
      "",
      "Examples:",
      "  baltic experiment random-faults --count 2000",
      "  baltic experiment random-faults --seed 417 --count 1 --trace d3,d5 > trace.txt"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RandomFaultsCommand implements Callable<Integer> {
  private static final int PRINTED_PROBLEM_COUNT = 5;

  @Spec private CommandSpec spec;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  private int seedCount = 100;

  @Option(
      names = "--extended",
      description = "Add suspensions, partial partitions and a faulty member.")
  private boolean isExtended;

  @Option(
      names = "--trace",
      paramLabel = "DEVICE",
      split = ",",
      description = "Print these devices' frames and events. Needs --count 1.")
  private @Nullable List<String> tracedIds;

  @Override
  public Integer call() {
    if (seedCount < 1 || (tracedIds != null && seedCount != 1)) {
      throw new IllegalArgumentException(
          "--count must be positive, and 1 with --trace, got " + seedCount);
    }
    long failureCount =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .filter(this::isFailing)
            .count();
    spec.commandLine().getOut().println(failureCount + " of " + seedCount + " seeds failed");
    return failureCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private boolean isFailing(long seed) {
    PrintWriter output = spec.commandLine().getOut();
    RandomFaultRun run = new RandomFaultRun(seed, isExtended ? FaultSet.EXTENDED : FaultSet.BASIC);
    List<String> problems;
    if (tracedIds == null) {
      problems = run.findProblems();
    } else {
      run.getWorkload().getDevices().forEach(output::println);
      run.getWorkload().getEvents().stream()
          .filter(event -> !(event instanceof Event.Post))
          .forEach(output::println);
      problems =
          run.findProblems(
              SimulateCommand.resolveDevices(run.getWorkload(), tracedIds), output::println);
    }
    problems.stream()
        .limit(PRINTED_PROBLEM_COUNT)
        .forEach(problem -> output.println("seed " + seed + ": " + problem));
    return !problems.isEmpty();
  }
}
