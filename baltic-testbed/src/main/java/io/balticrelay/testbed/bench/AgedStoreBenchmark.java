package io.balticrelay.testbed.bench;

import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Times a phone process that holds an old history and lacks the newest messages, against one source
 * over loopback. The runs alternate between the sizes of the history.
 */
public record AgedStoreBenchmark(
    List<Integer> oldMessageCounts,
    int messageCount,
    int authorCount,
    int runCount,
    boolean includesColdRuns,
    List<String> jvmOptions) {
  public AgedStoreBenchmark {
    if (runCount < 1 || oldMessageCounts.stream().anyMatch(count -> count < 0)) {
      throw new IllegalArgumentException(
          "runs must be positive and old-messages not negative, got "
              + runCount
              + " and "
              + oldMessageCounts);
    }
  }

  /** The data directories for one size of the history, and the source's heads. */
  private record Stores(int oldCount, Path template, Path source, SetSummary heads) {}

  /** Returns the figures of every run. */
  public Map<String, Object> runBenchmark() throws IOException {
    List<Map<String, Number>> runs = new ArrayList<>();
    try (BenchFixture fixture = new BenchFixture(authorCount, authorCount, 1024, jvmOptions)) {
      AgedHistory history =
          new AgedHistory(IntStream.range(0, authorCount).mapToObj(fixture::deriveAuthor).toList());
      Path growing = fixture.createDevice(DeviceClass.PHONE);
      List<Stores> sizes = new ArrayList<>();
      for (int oldCount : new TreeSet<>(oldMessageCounts)) {
        history.extendStore(growing, oldCount, true);
        Path source = AgedHistory.cloneStore(growing, fixture.createDevice(DeviceClass.LAPTOP));
        history.extendStore(source, (long) oldCount + messageCount, false);
        Path template = AgedHistory.cloneStore(growing, fixture.createDevice(DeviceClass.PHONE));
        sizes.add(new Stores(oldCount, template, source, history.summarizeHeads(source)));
      }
      for (int run = 0; run < (includesColdRuns ? 2 * runCount : runCount); run++) {
        for (Stores stores : sizes) {
          runs.add(measureRun(fixture, history, stores, run >= runCount).getValues());
        }
      }
    }
    return new TreeMap<>(Map.of("messages", messageCount, "authors", authorCount, "results", runs));
  }

  /**
   * Runs the phone until it is killed. Takes the process's start time in epoch milliseconds, the
   * data directory, the source's port, and the message counts before and after the catch-up.
   */
  public static void main(String[] arguments) throws IOException {
    try (BalticNode node =
        BenchNodes.configureNode(Path.of(arguments[1]), Reachability.FIREWALLED)
            .addContact(BenchNodes.getLoopbackAddress(Integer.parseInt(arguments[2])))
            .setOffline(true)
            .start()) {
      BenchNodes.awaitResult(
          node.awaitMessageCount(BenchFixture.CHANNEL, Long.parseLong(arguments[3])));
      Measurements measurements =
          new Measurements()
              .addSecondsSinceEpochMillis("startSeconds", Long.parseLong(arguments[0]));
      long startNanos = System.nanoTime();
      BenchNodes.awaitResult(node.connect());
      BenchNodes.awaitResult(
          node.awaitMessageCount(BenchFixture.CHANNEL, Long.parseLong(arguments[4])));
      measurements
          .addDecimal("catchUpSeconds", Measurements.getSecondsSince(startNanos))
          .addPeakRss(ProcessHandle.current())
          .printLine();
      System.in.readAllBytes();
    }
  }

  private Measurements measureRun(
      BenchFixture fixture, AgedHistory history, Stores stores, boolean isCold) throws IOException {
    Path phone = AgedHistory.cloneStore(stores.template, fixture.createDevice(DeviceClass.PHONE));
    // Opening the store once creates its remaining files, which an aged store has.
    history.summarizeHeads(phone);
    Process source = fixture.startProcess(HolderProcess.class, stores.source);
    Number port = Measurements.readFrom(source).getValue("port");
    long totalCount = (long) stores.oldCount + messageCount;
    List<Path> coldDirectories = isCold ? List.of(phone, stores.source) : List.of();
    Measurements measurements =
        runPhone(fixture, coldDirectories, phone, port, stores.oldCount, totalCount);
    Number restartSeconds =
        runPhone(fixture, coldDirectories, phone, port, totalCount, totalCount)
            .getValue("startSeconds");
    source.getOutputStream().close();
    Measurements.awaitExit(source);
    int verifiedCount = history.verifyStore(phone, stores.heads, stores.oldCount);
    FileTrees.deleteTree(phone);
    return measurements
        .addDecimal("restartSeconds", restartSeconds.doubleValue())
        .addCount("oldMessages", stores.oldCount)
        .addCount("cold", isCold ? 1 : 0)
        .addCount("verifiedCount", verifiedCount);
  }

  private static Measurements runPhone(
      BenchFixture fixture,
      List<Path> coldDirectories,
      Path phone,
      Number port,
      long heldCount,
      long totalCount)
      throws IOException {
    for (Path directory : coldDirectories) {
      // With these operands, dd drops one file from the page cache.
      Measurements.awaitExit(
          new ProcessBuilder(
                  "find",
                  directory.resolve("store").toString(),
                  "-type",
                  "f",
                  "-exec",
                  "dd",
                  "if={}",
                  "iflag=nocache",
                  "count=0",
                  "status=none",
                  ";")
              .redirectErrorStream(true)
              .start());
    }
    Process process =
        fixture.startProcess(
            AgedStoreBenchmark.class,
            System.currentTimeMillis(),
            phone,
            port,
            heldCount,
            totalCount);
    Measurements measurements = Measurements.readFrom(process);
    process.destroyForcibly().onExit().join();
    return measurements;
  }
}
