package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.check.RunChecker;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.check.ShardSummary;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.workload.WorkloadReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Merges the summaries of a run's shards into report.json and report.html. */
public final class FleetReport {
  private FleetReport() {}

  /**
   * Writes the report, and prints its main figures to {@code log}.
   *
   * @param directories the output directories of all shards
   * @return whether every promise was kept and no process crashed
   * @throws IllegalArgumentException if a shard is missing or present twice
   */
  public static boolean writeReport(List<Path> directories, Path outputDirectory, PrintWriter log)
      throws IOException {
    List<ShardSummary> summaries = new ArrayList<>();
    for (Path directory : directories) {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.sorted().toList()) {
          if (file.toString().endsWith("." + ShardOutput.SUMMARY_SUFFIX)) {
            summaries.add(ShardSummary.readSummary(file));
          }
        }
      }
    }
    Path firstShard =
        directories.stream()
            .filter(directory -> Files.exists(directory.resolve(ShardOutput.WORKLOAD_FILE)))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "shard 0 is missing: no directory holds " + ShardOutput.WORKLOAD_FILE));
    RunResult result =
        RunChecker.checkRun(
            WorkloadReader.readWorkload(firstShard.resolve(ShardOutput.WORKLOAD_FILE)), summaries);
    Report report =
        Report.fromResult(result, Files.readString(firstShard.resolve(ShardOutput.RUNNER_FILE)));
    report.writeFiles(outputDirectory);
    log.println(report.formatSummary().stripTrailing());
    long crashCount =
        result.loads().stream()
            .mapToLong(load -> load.counters().getOrDefault(RecordEvaluator.CRASH_COUNTER, 0L))
            .sum();
    if (!result.outages().isEmpty()) {
      log.println(result.outages().size() + " device outage(s) while shards were down or late");
    }
    if (crashCount > 0) {
      log.println(crashCount + " process(es) crashed; see the shards' logs");
    }
    return report.getViolationCount() == 0 && crashCount == 0;
  }
}
