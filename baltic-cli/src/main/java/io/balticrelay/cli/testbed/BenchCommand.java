package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.testbed.bench.AgedStoreBenchmark;
import io.balticrelay.testbed.bench.ApiBenchmark;
import io.balticrelay.testbed.bench.CatchUpBenchmark;
import io.balticrelay.testbed.bench.StoreBenchmark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic bench}. */
@Command(
    name = "bench",
    description = "Measure real processes over loopback. Each benchmark prints one JSON line.",
    subcommands = {
      BenchCommand.CatchUp.class,
      BenchCommand.Api.class,
      BenchCommand.Store.class,
      BenchCommand.AgedStore.class
    })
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
        "Time a new process from connecting until all messages are synced.",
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
        names = "--held-messages",
        paramLabel = "N",
        description =
            "Add N older messages, of all authors, that the receiver already has. Default: ${DEFAULT-VALUE}.")
    int heldCount;

    @Option(
        names = "--check-status",
        description =
            "Poll the receiver's status until it is caught up, and fail if it then lacks a message.")
    boolean checksStatus;

    @Option(
        names = "--receiver-cpus",
        paramLabel = "LIST",
        description = "Run the receiver on these CPUs, such as 3 or 0-1. Needs taskset.")
    @Nullable String receiverCpus;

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
              history.messageCount,
              heldCount,
              history.authorCount,
              runCount,
              isWarm,
              checksStatus,
              receiverCpus,
              history.jvmOptions);
      return printResult(benchmark.runBenchmark());
    }
  }

  @Command(
      name = "api",
      description = {
        "Read a history and post to it through the library, the HTTP API and the command line.",
        "Three other processes hold the posts, and a post counts when it is saved."
      },
      footer = {
        "",
        "Example:",
        "  baltic bench api --messages 2000 --authors 20 --payload-bytes 65536"
      })
  static final class Api implements Callable<Integer> {
    @Mixin HistoryOptions history = new HistoryOptions();

    @Option(
        names = "--payload-bytes",
        paramLabel = "N",
        description = "The size of every payload. Default: ${DEFAULT-VALUE}.")
    int payloadBytes = 1024;

    @Option(
        names = "--posts",
        paramLabel = "N",
        description = "The posts for each figure. Default: ${DEFAULT-VALUE}.")
    int postCount = 500;

    @Override
    public Integer call() throws IOException {
      return printResult(
          new ApiBenchmark(
                  history.messageCount,
                  history.authorCount,
                  payloadBytes,
                  postCount,
                  history.jvmOptions)
              .runBenchmark());
    }
  }

  @Command(
      name = "store",
      description = "Time the store alone: opening a log, serving it, and ingesting it with syncs.",
      footer = {"", "Example:", "  baltic bench store --messages 345600"})
  static final class Store implements Callable<Integer> {
    @Mixin HistoryOptions history = new HistoryOptions();

    @Override
    public Integer call() throws IOException {
      return printResult(
          StoreBenchmark.runBenchmark(
              history.messageCount, history.authorCount, history.jvmOptions));
    }
  }

  @Command(
      name = "aged-store",
      description = {
        "Time a start, a catch-up and a restart after a kill, on stores with long histories.",
        "Each old message is its own record of about 450 bytes with its indexes."
      },
      footer = {
        "",
        "Example:",
        "  baltic bench aged-store --messages 36000 --old-messages 30000,1000000 --runs 3"
      })
  static final class AgedStore implements Callable<Integer> {
    @Mixin HistoryOptions history = new HistoryOptions();

    @Option(
        names = "--old-messages",
        paramLabel = "N",
        split = ",",
        defaultValue = "30000,1000000",
        description =
            "The numbers of messages that both devices already hold. Default: ${DEFAULT-VALUE}.")
    List<Integer> oldMessageCounts = new ArrayList<>();

    @Option(
        names = "--runs",
        paramLabel = "N",
        description = "The runs for each number. Default: ${DEFAULT-VALUE}.")
    int runCount = 1;

    @Option(
        names = "--cold",
        description = "Add runs that first evict the stores from the page cache. Needs GNU dd.")
    boolean includesColdRuns;

    @Override
    public Integer call() throws IOException {
      return printResult(
          new AgedStoreBenchmark(
                  oldMessageCounts,
                  history.messageCount,
                  history.authorCount,
                  runCount,
                  includesColdRuns,
                  history.jvmOptions)
              .runBenchmark());
    }
  }

  private static int printResult(Map<String, ?> result) {
    System.out.println(Json.encodeValue(result));
    return ExitCodes.SUCCESS;
  }
}
