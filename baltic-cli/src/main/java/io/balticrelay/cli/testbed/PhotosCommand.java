package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.testbed.check.Distribution;
import io.balticrelay.testbed.experiment.PhotoExperiment;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baltic experiment photos}. */
@Command(
    name = "photos",
    description =
        "Simulate a workload in which some posts have an attachment, which some followers open.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PhotosCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "The workload file.")
  private Path workloadFile;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the reports.")
  private Path outputDirectory;

  @Option(names = "--threads", description = "Does not affect the result.")
  private int threadCount = 1;

  @Option(names = "--photo-bytes", description = "The size of each attachment.")
  private int photoBytes = 300_000;

  @Option(names = "--post-fraction", description = "The fraction of the posts that have one.")
  private double postFraction = 0.1;

  @Option(
      names = "--reader-fraction",
      description = "The fraction of the online followers that open each.")
  private double readerFraction = 0.1;

  @Option(
      names = "--open-window-s",
      description = "They do so at a random time within this after the post.")
  private double openWindowSeconds = 30;

  @Override
  public Integer call() throws IOException {
    if (photoBytes < 0 || photoBytes > AttachmentId.MAX_BYTES || !(openWindowSeconds >= 0)) {
      throw new IllegalArgumentException(
          "--photo-bytes must be from 0 to "
              + AttachmentId.MAX_BYTES
              + " and --open-window-s at least 0, got "
              + photoBytes
              + " and "
              + openWindowSeconds);
    }
    Workload workload = WorkloadReader.readWorkload(workloadFile);
    Files.createDirectories(outputDirectory);
    try (Simulation simulation =
        new Simulation(workload, SimulationOptions.DEFAULT.withThreadCount(threadCount))) {
      PhotoExperiment.Result result =
          PhotoExperiment.runExperiment(
              simulation,
              new PhotoExperiment.Options(
                  photoBytes, postFraction, readerFraction, openWindowSeconds));
      Report report = Report.fromResult(result.run(), "simulator");
      report.writeFiles(outputDirectory);
      PrintWriter output = spec.commandLine().getOut();
      output.println(simulation.getFrameStatistics().formatTable());
      output.print(report.formatSummary());
      output.println(
          formatDistribution("photo_save_ms", result.saveMillis(), result.unsavedCount()));
      output.println(
          formatDistribution("photo_open_ms", result.openMillis(), result.unopenedCount()));
      output.flush();
      return report.getViolationCount() == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }
  }

  private static String formatDistribution(String name, Distribution millis, int unfinishedCount) {
    return String.format(
        Locale.ROOT,
        "%s: count %d, p50 %d, p90 %d, p99 %d, max %d, unfinished %d",
        name,
        millis.getCount(),
        millis.getPercentile(50),
        millis.getPercentile(90),
        millis.getPercentile(99),
        millis.getPercentile(100),
        unfinishedCount);
  }
}
