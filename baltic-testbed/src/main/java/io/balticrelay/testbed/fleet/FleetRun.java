package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.fleet.child.RunClock;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One shard's run of a workload on real processes: preparation, execution and summary. */
public final class FleetRun implements Closeable {
  /** The start of the port range of a sharded run, on which all shards must agree. */
  public static final int DEFAULT_FIRST_PORT = 10_000;

  private static final int SHARDED_WARM_UP_SECONDS = 60;
  private static final int MIN_WARM_UP_SECONDS = 16;
  private static final int WARM_UP_SECONDS_PER_NODE_AND_CORE = 3;

  private final Path workloadFile;
  private final FleetOptions options;
  private final PrintWriter log;
  private final ShardPlan plan;
  private final Path dataPath;
  private @Nullable PortReservation reservation;

  /** Follows a run as it happens. */
  public interface Monitor {
    /** Called once the devices are prepared, before the warm-up. */
    void onScheduled(RunClock clock);

    /** Returns the receiver of a device's observations, which any thread may call. */
    DeviceObserver getObserver(int device);
  }

  /** Reads and validates the workload. {@code log} receives progress lines. */
  public FleetRun(Path workloadFile, FleetOptions options, PrintWriter log) throws IOException {
    this.workloadFile = workloadFile;
    this.options = options;
    this.log = log;
    plan = createPlan(WorkloadReader.readWorkload(workloadFile), options);
    dataPath =
        Objects.requireNonNullElse(
            options.dataDirectory(),
            options.outputDirectory().resolve("data-" + plan.shardIndex()));
  }

  private ShardPlan createPlan(Workload workload, FleetOptions options) throws IOException {
    FleetOptions.Sharding sharding = options.sharding();
    Integer firstPort = options.firstPort();
    if (sharding == null) {
      if (firstPort == null) {
        reservation = PortReservation.reservePorts(FleetLayout.countPorts(workload), new Random());
        firstPort = reservation.getFirstPort();
      }
      return new ShardPlan(
          workload,
          new FleetLayout(workload, List.of(InetAddress.getLoopbackAddress()), firstPort),
          0,
          options.mtuBytes());
    }
    int port = Objects.requireNonNullElse(firstPort, DEFAULT_FIRST_PORT);
    return new ShardPlan(
        workload,
        new FleetLayout(workload, sharding.hosts(), port),
        sharding.shardIndex(),
        options.mtuBytes());
  }

  /** Writes the devices' identities and history, which a later run then finds ready. */
  public void prepareDevices() throws IOException {
    try (DataDirectory data = new DataDirectory(dataPath)) {
      prepareDevices(data);
    }
  }

  private void prepareDevices(DataDirectory data) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(Files.readAllBytes(workloadFile));
    String shardKey =
        "workload %08x, shard %d of %d"
            .formatted(checksum.getValue(), plan.shardIndex(), plan.layout().getShardCount());
    log.println("Preparing " + plan.getRunningDevices().size() + " devices");
    data.prepareDevices(plan.workload(), plan.getRunningDevices(), shardKey);
  }

  /** Runs the shard, or resumes it, and writes its summary to the output directory. */
  public void runShard(@Nullable Monitor monitor) throws IOException, InterruptedException {
    DataDirectory data = new DataDirectory(dataPath);
    boolean isResumable = options.sharding() != null;
    try (data) {
      prepareDevices(data);
      runPrepared(data, monitor);
      isResumable = false;
    } finally {
      if (options.dataDirectory() == null && !isResumable) {
        FileTrees.deleteTree(dataPath);
      }
    }
  }

  private void runPrepared(DataDirectory data, @Nullable Monitor monitor)
      throws IOException, InterruptedException {
    ShardOutput output = new ShardOutput(options.outputDirectory(), plan.shardIndex());
    output.createFiles(workloadFile, describeRunner());
    ObservationDecoder decoder = new ObservationDecoder(plan.workload());
    Path recordFile = Objects.requireNonNullElse(options.recordFile(), dataPath.resolve("record"));
    long warmUpMicros = computeWarmUpMicros();
    FleetOptions.Sharding sharding = options.sharding();
    RunClock clock =
        new RunClock(
            sharding == null
                ? RunClock.readEpochMicros() + warmUpMicros
                : sharding.startEpochMicros());
    if (clock.getNowMicros() > plan.workload().getDurationMicros() && !Files.exists(recordFile)) {
      throw new IllegalArgumentException(
          "the start time is %.0f s ago, so the workload has already ended"
              .formatted(Micros.toSeconds(clock.getNowMicros())));
    }
    data.bindToRun(clock.getStartEpochMicros(), recordFile);
    if (monitor != null) {
      monitor.onScheduled(clock);
    }
    try (ShardRecording recording =
        new ShardRecording(
            plan, recordFile, clock, decoder, monitor == null ? null : monitor::getObserver, log)) {
      log.printf(
          Locale.ROOT,
          "Running from t = %.0f s to t = %.0f s; the nodes settle until t = 0%n",
          Micros.toSeconds(clock.getNowMicros()),
          Micros.toSeconds(plan.workload().getDurationMicros()));
      new ShardRunner(plan, clock, recording, output.getLogDirectory())
          .runWorkload(data, options.nodesPerProcess(), warmUpMicros, sharding != null);
    }
    output.deleteEmptyLogs();
    RecordEvaluator evaluator = new RecordEvaluator(plan, recordFile, decoder);
    evaluator.writeResults(output);
    if (options.isTraced()) {
      evaluator.writeTrace(output.getFile("trace.tsv"));
    }
  }

  /** Releases the port range of a run on one machine. */
  @Override
  public void close() throws IOException {
    if (reservation != null) {
      reservation.close();
    }
  }

  private long computeWarmUpMicros() {
    Duration warmUp = options.warmUp();
    if (warmUp != null) {
      return TimeUnit.MICROSECONDS.convert(warmUp);
    }
    if (options.sharding() != null) {
      return SHARDED_WARM_UP_SECONDS * Micros.SECOND;
    }
    long onlineCount = plan.workload().getDevices().stream().filter(Device::isOnline).count();
    long nodesPerCore = onlineCount / Runtime.getRuntime().availableProcessors();
    return (MIN_WARM_UP_SECONDS + WARM_UP_SECONDS_PER_NODE_AND_CORE * nodesPerCore) * Micros.SECOND;
  }

  private String describeRunner() {
    return "real processes, %d shard(s), %d node(s) per process"
        .formatted(plan.layout().getShardCount(), options.nodesPerProcess());
  }
}
