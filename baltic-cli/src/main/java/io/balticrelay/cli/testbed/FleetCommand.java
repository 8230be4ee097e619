package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.firewall.Firewall;
import io.balticrelay.testbed.fleet.FleetOptions;
import io.balticrelay.testbed.fleet.FleetReport;
import io.balticrelay.testbed.fleet.FleetRun;
import io.balticrelay.testbed.fleet.HostsFile;
import io.balticrelay.testbed.workload.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baltic fleet}: workloads on real processes. */
@Command(
    name = "fleet",
    description = "Run a workload on real processes, on one machine or many.",
    subcommands = {FleetCommand.RunCommand.class, FleetCommand.ReportCommand.class})
public final class FleetCommand {
  private static int writeReport(List<Path> directories, Path outputDirectory, CommandSpec spec)
      throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    boolean hasPassed = FleetReport.writeReport(directories, outputDirectory, output);
    output.println("Report: " + outputDirectory.resolve("report.html"));
    return hasPassed ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  @Command(
      name = "run",
      description =
          "Run a workload with real sockets and files, behind emulated firewalls and links.",
      sortOptions = false,
      footer = {
        "%nExamples:",
        "  baltic fleet run steady.jsonl --out results",
        "  baltic fleet run steady.jsonl --out results --hosts hosts.txt --shard 3 \\",
        "      --start-at 1800000000"
      })
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class RunCommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The workload.")
    private Path workloadFile;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "DIR",
        description = "Receives the summary, the logs and, without --hosts, the report.")
    private Path outputDirectory;

    @Option(
        names = "--data",
        paramLabel = "DIR",
        description = "Holds the devices' files. Default: below --out, deleted after the run.")
    private @Nullable Path dataDirectory;

    @Option(
        names = "--record",
        paramLabel = "FILE",
        description = "The record from which a restarted shard resumes. Default: in --data.")
    private @Nullable Path recordFile;

    @Option(
        names = "--nodes-per-process",
        paramLabel = "K",
        description = "Packs K devices into each process. Default: 1.")
    private int nodesPerProcess = 1;

    @Option(
        names = "--hosts",
        paramLabel = "FILE",
        description = "One host name or address per line, for a run on several machines.")
    private @Nullable Path hostsFile;

    @Option(
        names = "--shard",
        paramLabel = "INDEX",
        description = "This machine's position in --hosts, from 0.")
    private @Nullable Integer shardIndex;

    @Option(
        names = "--start-at",
        paramLabel = "EPOCH_S",
        description = "The time of t = 0 on every shard. The warm-up precedes it.")
    private @Nullable Double startEpochSeconds;

    @Option(
        names = "--first-port",
        paramLabel = "PORT",
        description =
            "The start of each machine's UDP port range. Default: a free range, or "
                + FleetRun.DEFAULT_FIRST_PORT
                + " with --hosts.")
    private @Nullable Integer firstPort;

    // A higher MTU saves the machines' CPU time (journal/decisions/link-emulation.md), but a
    // network without
    // jumbo frames would fragment or drop the datagrams.
    @Option(
        names = "--mtu",
        paramLabel = "BYTES",
        description =
            "The MTU between the machines. Above the default of ${DEFAULT-VALUE}, bursts of the"
                + " nodes' packets share datagrams.")
    private int mtuBytes = Firewall.DEFAULT_MTU_BYTES;

    @Option(
        names = "--warm-up-s",
        paramLabel = "SECONDS",
        description =
            "From the first process start to t = 0. Default: by size, or 60 with --hosts.")
    private @Nullable Integer warmUpSeconds;

    @Option(
        names = "--prepare-only",
        description = "Only writes the devices' identities and history, for a later run.")
    private boolean isPrepareOnly;

    @Option(names = "--trace", description = "Also writes every observation as text.")
    private boolean isTraced;

    @Override
    public Integer call() throws IOException {
      FleetOptions options =
          new FleetOptions(
              outputDirectory,
              dataDirectory,
              recordFile,
              nodesPerProcess,
              firstPort,
              mtuBytes,
              warmUpSeconds == null ? null : Duration.ofSeconds(warmUpSeconds),
              isTraced,
              readSharding());
      try (FleetRun run = new FleetRun(workloadFile, options, spec.commandLine().getErr())) {
        if (isPrepareOnly) {
          run.prepareDevices();
          return ExitCodes.SUCCESS;
        }
        return InterruptibleTask.runUntilShutdown(
            () -> {
              run.runShard(null);
              return options.sharding() == null
                  ? writeReport(List.of(outputDirectory), outputDirectory, spec)
                  : ExitCodes.SUCCESS;
            });
      }
    }

    private FleetOptions.@Nullable Sharding readSharding() throws IOException {
      if (hostsFile == null && shardIndex == null && startEpochSeconds == null) {
        return null;
      }
      if (hostsFile == null
          || shardIndex == null
          || (startEpochSeconds == null && !isPrepareOnly)) {
        throw new IllegalArgumentException("--hosts, --shard and --start-at must be used together");
      }
      return new FleetOptions.Sharding(
          HostsFile.readHosts(hostsFile),
          shardIndex,
          Micros.fromSeconds(Objects.requireNonNullElse(startEpochSeconds, 0.0)));
    }
  }

  @Command(
      name = "report",
      description = "Merge the shards' summaries into report.json and report.html.",
      footer = {"%nExample:", "  baltic fleet report results/* --out merged"})
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class ReportCommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(
        arity = "1..*",
        paramLabel = "DIR",
        description = "The output directories of all shards.")
    private List<Path> directories;

    @Option(
        names = "--out",
        paramLabel = "DIR",
        description = "Receives the report. Default: the first DIR.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
      return writeReport(
          directories, Objects.requireNonNullElse(outputDirectory, directories.get(0)), spec);
    }
  }
}
