package io.balticrelay.testbed.bench;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * Opens an interleaved log, serves it feed by feed, and appends the ranges to an empty store, in
 * one process without a network. Only the store's calls are timed, and the page cache is warm.
 */
public final class StoreBenchmark {
  private static final int PAYLOAD_BYTES = 1024;
  private static final int BYTES_PER_SYNC = 1 << 20;

  private StoreBenchmark() {}

  /** Runs {@link #main} in a JVM with a node's options, and returns its figures. */
  public static Map<String, Number> runBenchmark(
      int messageCount, int authorCount, List<String> jvmOptions) throws IOException {
    try (BenchFixture fixture =
        new BenchFixture(messageCount, authorCount, PAYLOAD_BYTES, jvmOptions)) {
      Path target = fixture.createDevice(DeviceClass.PHONE);
      Process process = fixture.startProcess(StoreBenchmark.class, fixture.createHolder(), target);
      Measurements measurements = Measurements.readFrom(process);
      Measurements.awaitExit(process);
      fixture.verifyStore(target);
      return measurements.addCount("verifiedCount", messageCount).getValues();
    }
  }

  /** Takes the data directories of the source and of the target. */
  public static void main(String[] arguments) throws IOException {
    ChannelId channel = ChannelId.fromName(BenchFixture.CHANNEL);
    DeviceIdentity identity = DeviceIdentity.loadIdentity(Path.of(arguments[1]));
    Queue<Runnable> tasks = new ArrayDeque<>();
    Measurements measurements = new Measurements();
    long emptyHeapBytes = measureLiveHeapBytes();
    long startNanos = System.nanoTime();
    try (DiskStore source = openStore(arguments[0], identity, tasks)) {
      ChannelLog log = source.openLog(channel);
      measurements.addDecimal("openSeconds", Measurements.getSecondsSince(startNanos));
      measurements.addDecimal(
          "indexMiB", (double) (measureLiveHeapBytes() - emptyHeapBytes) / (1 << 20));
      double serveSeconds = 0;
      double ingestSeconds = 0;
      try (DiskStore target = openStore(arguments[1], identity, tasks)) {
        int unsyncedBytes = 0;
        for (FeedPosition head : log.getHeads()) {
          Credential author = Objects.requireNonNull(log.getCredential(head.author()));
          for (long next = 1; next <= head.sequence(); ) {
            startNanos = System.nanoTime();
            MessageRange range =
                Objects.requireNonNull(
                    log.readRange(head, next, head.sequence(), MessageRange.MAX_PAYLOAD_BYTES));
            serveSeconds += Measurements.getSecondsSince(startNanos);
            VerifiedRange verified =
                Objects.requireNonNull(identity.verifyRange(channel, range, author));
            next = range.getLastSequence() + 1;
            unsyncedBytes += range.getPayloadBytes();
            startNanos = System.nanoTime();
            target.openLog(channel).appendRange(verified);
            if (unsyncedBytes >= BYTES_PER_SYNC
                || target.openLog(channel).getMessageCount() == log.getMessageCount()) {
              syncStore(target, tasks);
              unsyncedBytes = 0;
            }
            ingestSeconds += Measurements.getSecondsSince(startNanos);
          }
        }
      }
      measurements
          .addRate("servedPerSecond", log.getMessageCount(), serveSeconds)
          .addRate("ingestedPerSecond", log.getMessageCount(), ingestSeconds)
          .printLine();
    }
  }

  private static DiskStore openStore(
      String dataDirectory, DeviceIdentity identity, Queue<Runnable> tasks) throws IOException {
    return DiskStore.open(
        Path.of(dataDirectory, "store"), identity.getMemberId(), tasks::add, tasks::add);
  }

  static void syncStore(DiskStore store, Queue<Runnable> tasks) {
    store.syncWrites(
        failure -> {
          if (failure != null) {
            throw failure;
          }
        });
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static long measureLiveHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
