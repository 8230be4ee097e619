package io.balticrelay.testbed.bench;

import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times new receiver processes against one source process, over loopback.
 *
 * @param messageCount the number of messages that each receiver lacks
 * @param heldCount the number of older messages that each receiver starts with
 * @param runCount the number of receiver processes, one after the other
 * @param isWarm whether each receiver first catches up as other devices, which compiles its code
 * @param checksStatus whether a run fails if its status is caught up before the last message
 * @param receiverCpus the receivers' CPU list for taskset, or null for all CPUs
 * @param jvmOptions added to the default options of the source and the receivers
 */
public record CatchUpBenchmark(
    int messageCount,
    int heldCount,
    int authorCount,
    int runCount,
    boolean isWarm,
    boolean checksStatus,
    @Nullable String receiverCpus,
    List<String> jvmOptions) {
  private static final int PAYLOAD_BYTES = 1024;
  private static final int WARM_UP_COUNT = 3;

  public CatchUpBenchmark {
    if (runCount < 1) {
      throw new IllegalArgumentException("runs must be positive, got " + runCount);
    }
    if (heldCount != 0 && heldCount < authorCount) {
      throw new IllegalArgumentException(
          "held-messages must be 0 or at least authors (" + authorCount + "), got " + heldCount);
    }
  }

  /** Returns the parameters, the figures of the median run, and those of every run. */
  public Map<String, Object> runBenchmark() throws IOException {
    List<Map<String, Number>> runs = new ArrayList<>();
    try (BenchFixture fixture =
        new BenchFixture(heldCount, messageCount, authorCount, PAYLOAD_BYTES, jvmOptions)) {
      Process source = fixture.startProcess(HolderProcess.class, fixture.createHolder());
      Number sourcePort = Measurements.readFrom(source).getValue("port");
      for (int index = 0; index < runCount; index++) {
        runs.add(runReceiver(fixture, sourcePort).getValues());
      }
      source.getOutputStream().close();
      Measurements.awaitExit(source);
    }
    Map<String, Object> result = new LinkedHashMap<>();
    result.put("messages", messageCount);
    result.put("heldMessages", heldCount);
    result.put("authors", authorCount);
    result.put("warm", isWarm);
    result.putAll(
        runs.stream()
            .sorted(
                Comparator.comparingDouble(
                    run -> Objects.requireNonNull(run.get("seconds")).doubleValue()))
            .toList()
            .get(runCount / 2));
    result.put("results", runs);
    return result;
  }

  private Measurements runReceiver(BenchFixture fixture, Number sourcePort) throws IOException {
    List<Path> devices = new ArrayList<>();
    for (int index = 0; index <= (isWarm ? WARM_UP_COUNT : 0); index++) {
      devices.add(fixture.createReceiver());
    }
    Object[] arguments =
        Stream.concat(
                Stream.of(
                    System.currentTimeMillis(), sourcePort, heldCount + messageCount, checksStatus),
                devices.stream())
            .toArray();
    Process receiver = fixture.startPinnedProcess(receiverCpus, CatchUpReceiver.class, arguments);
    Measurements measurements = Measurements.readFrom(receiver);
    Measurements.awaitExit(receiver);
    fixture.verifyStore(devices.get(devices.size() - 1));
    for (Path device : devices) {
      FileTrees.deleteTree(device);
    }
    return measurements.addCount("verifiedCount", heldCount + messageCount);
  }
}
