package io.balticrelay.testbed.bench;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The process that catches up, and measures the time from connecting to the final sync. */
public final class CatchUpReceiver {
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private CatchUpReceiver() {}

  /**
   * Takes the process's start time in epoch milliseconds, the source's port, the final message
   * count, whether to check the status, and data directories. Only the last directory's catch-up is
   * reported; the others warm the JVM up.
   */
  public static void main(String[] arguments) throws IOException {
    Measurements last = new Measurements();
    for (int index = 4; index < arguments.length; index++) {
      last =
          measureCatchUp(
              Path.of(arguments[index]),
              Integer.parseInt(arguments[1]),
              Integer.parseInt(arguments[2]),
              Boolean.parseBoolean(arguments[3]),
              Long.parseLong(arguments[0]));
    }
    last.printLine();
  }

  private static Measurements measureCatchUp(
      Path dataDirectory,
      int sourcePort,
      int messageCount,
      boolean checksStatus,
      long processStartMillis)
      throws IOException {
    try (BalticNode node =
        BenchNodes.configureNode(dataDirectory, Reachability.FIREWALLED)
            .addContact(BenchNodes.getLoopbackAddress(sourcePort))
            .setOffline(true)
            .start()) {
      // A message is readable only when it is synced, together with all earlier ones.
      CompletableFuture<Void> lastMessage =
          node.awaitMessageCount(BenchFixture.CHANNEL, messageCount);
      Duration startCpuTime = getCpuTime();
      long startupMillis = System.currentTimeMillis() - processStartMillis;
      long startNanos = System.nanoTime();
      BenchNodes.awaitResult(node.connect());
      if (checksStatus) {
        BenchNodes.awaitResult(pollUntilCaughtUp(node, messageCount));
      }
      BenchNodes.awaitResult(lastMessage);
      double seconds = Measurements.getSecondsSince(startNanos);
      return new Measurements()
          .addDecimal("seconds", seconds)
          .addDecimal("cpuSeconds", getCpuTime().minus(startCpuTime).toMillis() / 1e3)
          .addPeakRss(ProcessHandle.current())
          .addDecimal("startupSeconds", startupMillis / 1e3);
    }
  }

  /** Fails if the first status that is caught up has fewer than {@code expectedCount} messages. */
  private static CompletableFuture<Void> pollUntilCaughtUp(BalticNode node, int expectedCount) {
    return CompletableFuture.runAsync(
        () -> {
          ChannelProgress progress;
          do {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            progress =
                Objects.requireNonNull(
                    BenchNodes.awaitResult(node.getStatus()).channels().get(BenchFixture.CHANNEL));
          } while (!progress.isCaughtUp());
          if (progress.messageCount() < expectedCount) {
            throw new IllegalStateException(
                "the status is caught up at "
                    + progress.messageCount()
                    + " of "
                    + expectedCount
                    + " messages");
          }
        });
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
