package io.balticrelay.cli.testbed;

import io.balticrelay.cli.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.testbed.bench.CatchUpBenchmark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic bench}. */
@Command(
    name = "bench",
    description = "Measure real processes over loopback. Each benchmark prints one JSON line.",
    subcommands = {BenchCommand.CatchUp.class})
public final class BenchCommand {
  /** The history that a benchmark starts with. */
  static final class HistoryOptions {
    @Option(
        names = "--messages",
        paramLabel = "N",
        description = "The history's message count. Default: ${DEFAULT-VALUE}.")
    int messageCount = 115_200;

    @Option(
        names = "--authors",
        paramLabel = "A",
        description =
            "Its authors, with Zipf-distributed message counts. Default: ${DEFAULT-VALUE}.")
    int authorCount = 1200;

    @Option(
        names = "--jvm-option",
        paramLabel = "OPTION",
        description = "Add a JVM option to the measured processes. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();
  }

  @Command(
      name = "catch-up",
      description = {
        "Time a new process with an empty store, from connecting until all messages are synced.",
        "Payloads have 1,024 bytes. Afterwards the store is reopened and every message is checked."
      },
      footer = {
        "",
        "Example:",
        "  baltic bench catch-up --messages 115200 --authors 1200 --runs 3"
      })
  static final class CatchUp implements Callable<Integer> {
    @Mixin HistoryOptions history = new HistoryOptions();

    @Option(
        names = "--warm",
        description =
            "Time each receiver process's fourth catch-up, with a new identity and store.")
    boolean isWarm;

    @Option(
        names = "--runs",
        paramLabel = "N",
        description =
            "The number of receiver processes; \"seconds\" is their median. Default: ${DEFAULT-VALUE}.")
    int runCount = 1;

    @Override
    public Integer call() throws IOException {
      CatchUpBenchmark benchmark =
          new CatchUpBenchmark(
              history.messageCount, history.authorCount, runCount, isWarm, history.jvmOptions);
      System.out.println(Json.encode(benchmark.runBenchmark()));
      return ExitCodes.SUCCESS;
    }
  }
}
