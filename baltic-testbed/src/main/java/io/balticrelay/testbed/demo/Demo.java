package io.balticrelay.testbed.demo;

import io.balticrelay.testbed.fleet.FileTrees;
import io.balticrelay.testbed.fleet.FleetOptions;
import io.balticrelay.testbed.fleet.FleetReport;
import io.balticrelay.testbed.fleet.FleetRun;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs the demo's workload as a local fleet, and shows it on the terminal and in a web page. */
public final class Demo {
  private static final int MIN_DURATION_SECONDS = 10;
  private static final int MAX_DURATION_SECONDS = 3_600;
  private static final int MIN_WARM_UP_SECONDS = 8;

  /** The CPU time of starting and joining all processes, and of their replays of the history. */
  private static final int WARM_UP_CORE_SECONDS = 72;

  private final int httpPort;
  private final PrintWriter output;
  private final Workload workload;
  private final CatchUpProgress progress;
  private final FleetView view;
  private final Narrator narrator;

  /**
   * Creates the demo.
   *
   * @param httpPort the loopback port of the live view, or 0 for a free one
   */
  public Demo(int durationSeconds, int httpPort, PrintWriter output) {
    if (durationSeconds < MIN_DURATION_SECONDS || durationSeconds > MAX_DURATION_SECONDS) {
      throw new IllegalArgumentException(
          "the duration must be from %d to %d s, got %d"
              .formatted(MIN_DURATION_SECONDS, MAX_DURATION_SECONDS, durationSeconds));
    }
    this.httpPort = httpPort;
    this.output = output;
    narrator = new Narrator(output);
    workload = DemoWorkload.createWorkload(durationSeconds);
    progress = new CatchUpProgress(workload.getMessages(DemoWorkload.HISTORY_CHANNEL));
    view = new FleetView(workload, progress);
  }

  /**
   * Runs the demo. No process and no temporary file outlives the call, also after an interrupt.
   *
   * @param keptDirectory receives the report and the logs, unless it is null
   * @return whether the phone has caught up and the checker has found no violation
   */
  public boolean runDemo(@Nullable Path keptDirectory) throws IOException, InterruptedException {
    Path temporaryDirectory = Files.createTempDirectory("baltic-demo-");
    try (LiveViewServer server = new LiveViewServer(httpPort, view, narrator)) {
      output.println("Live view: " + server.getUrl());
      Path outputDirectory = Objects.requireNonNullElse(keptDirectory, temporaryDirectory);
      Path workloadFile = temporaryDirectory.resolve("demo.jsonl");
      WorkloadWriter.writeWorkload(workload, workloadFile);
      runFleet(workloadFile, outputDirectory);
      output.println();
      boolean hasPassed =
          FleetReport.writeReport(List.of(outputDirectory), outputDirectory, output);
      FleetView.Snapshot snapshot = Objects.requireNonNull(view.takeSnapshot());
      boolean isSuccess =
          hasPassed && snapshot.catchUpSeconds() != null && progress.getWrongCount() == 0;
      String verdict =
          isSuccess
              ? "Every promise was kept. " + Narrator.describeCatchUp(snapshot)
              : describeFailure(hasPassed, snapshot);
      output.println(verdict);
      server.publishVerdict(new LiveViewServer.Verdict(isSuccess, verdict));
      return isSuccess;
    } finally {
      FileTrees.deleteTree(temporaryDirectory);
    }
  }

  private String describeFailure(boolean hasPassed, FleetView.Snapshot snapshot) {
    return (hasPassed ? "" : "A promise was violated or a process crashed; see the terminal. ")
        + (progress.getWrongCount() == 0 ? "" : progress.getWrongCount() + " messages were wrong. ")
        + Narrator.describeCatchUp(snapshot)
        + " The %d processes need the CPU time of two idle cores. They had %d core(s), at a load average of %.1f."
            .formatted(
                DemoWorkload.PROCESS_COUNT,
                Runtime.getRuntime().availableProcessors(),
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The narration ends with its executor.
  private void runFleet(Path workloadFile, Path outputDirectory)
      throws IOException, InterruptedException {
    Duration warmUp =
        Duration.ofSeconds(
            Math.max(
                MIN_WARM_UP_SECONDS,
                WARM_UP_CORE_SECONDS / Runtime.getRuntime().availableProcessors()));

    Runnable narration =
        () -> Optional.ofNullable(view.takeSnapshot()).ifPresent(narrator::printChanges);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try (FleetRun run =
        new FleetRun(workloadFile, FleetOptions.createLocal(outputDirectory, warmUp), output)) {
      timer.scheduleAtFixedRate(narration, 0, 1, TimeUnit.SECONDS);
      run.runShard(view);
    } finally {
      timer.shutdownNow();
    }
  }
}
