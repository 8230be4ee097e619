package io.balticrelay.testbed.fleet;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.check.Outage;
import io.balticrelay.testbed.check.ShardRecorder;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Replays a finished record into the checker and into the shard's tables. */
final class RecordEvaluator {
  static final String CRASH_COUNTER = "process_crashes";

  private static final long MICROS_PER_MILLI = 1_000;

  private final ShardPlan plan;
  private final Path recordFile;
  private final ObservationDecoder decoder;
  private final List<Outage> outages = new ArrayList<>();
  private final List<String> machineLines =
      new ArrayList<>(List.of("t_s,cpu_percent,process_count,lateness_ms"));
  private final LongSummaryStatistics cpuPercents = new LongSummaryStatistics();
  private long maxLatenessMicros;
  private long crashCount;

  /** A shard that first starts after {@code t} = 0 has been down from then on. */
  private long previousEntryMicros;

  RecordEvaluator(ShardPlan plan, Path recordFile, ObservationDecoder decoder) throws IOException {
    this.plan = plan;
    this.recordFile = recordFile;
    this.decoder = decoder;
    RunRecord.readEntries(recordFile, this::visitShardEntry);
  }

  private void visitShardEntry(RunRecord.Kind kind, long timeMicros, ByteBuffer body) {
    switch (kind) {
      case MACHINE_SAMPLE ->
          addSample(timeMicros, WireReader.decodeValue(body, MachineSample::readFrom));
      case RESTART -> {
        if (previousEntryMicros < plan.workload().getDurationMicros()) {
          for (int device : plan.getRunningDevices()) {
            outages.add(new Outage(device, previousEntryMicros, timeMicros));
          }
        }
      }
      case CRASH -> crashCount++;
      case OBSERVATIONS -> {}
    }
    previousEntryMicros = timeMicros;
  }

  private void addSample(long timeMicros, MachineSample sample) {
    machineLines.add(
        "%d,%d,%d,%d"
            .formatted(
                Math.floorDiv(timeMicros, Micros.SECOND),
                sample.cpuPercent(),
                sample.processCount(),
                sample.latenessMicros() / MICROS_PER_MILLI));
    if (timeMicros >= 0) {
      cpuPercents.accept(sample.cpuPercent());
      maxLatenessMicros = Math.max(maxLatenessMicros, sample.latenessMicros());
    }
  }

  /** Writes the tables of the machine's and the nodes' load, and last the mergeable summary. */
  void writeResults(ShardOutput output) throws IOException {
    Files.write(output.getFile("machine.csv"), machineLines);
    writeNodeTable(output.getFile("nodes.csv"));
    ShardRecorder recorder = new ShardRecorder(plan.workload(), plan.getDevices(), outages);
    replayObservations(recorder::getObserver);
    if (!plan.getDevices().isEmpty()) {
      DeviceObserver observer = recorder.getObserver(plan.getDevices().get(0));
      observer.onCounter(CRASH_COUNTER, crashCount);
      observer.onCounter("max_machine_mean_cpu_percent", Math.round(cpuPercents.getAverage()));
      observer.onCounter("max_runner_lateness_ms", maxLatenessMicros / MICROS_PER_MILLI);
    }
    recorder.finishSummary().writeSummary(output.getFile(ShardOutput.SUMMARY_SUFFIX));
  }

  private void writeNodeTable(Path file) throws IOException {
    Map<Integer, ProcessTotals> totals = new TreeMap<>();
    replayObservations(device -> totals.computeIfAbsent(device, unused -> new ProcessTotals()));
    List<String> lines = new ArrayList<>(List.of("device,class,nat," + ProcessTotals.CSV_HEADER));
    totals.forEach(
        (index, total) -> {
          Device device = plan.workload().getDevices().get(index);
          String line =
              index + "," + device.deviceClass() + "," + device.natType() + "," + total.formatCsv();
          lines.add(line.toLowerCase(Locale.ROOT));
        });
    Files.write(file, lines);
  }

  void writeTrace(Path file) throws IOException {
    try (PrintWriter output = new PrintWriter(Files.newBufferedWriter(file))) {
      Map<Integer, TraceWriter> writers = new TreeMap<>();
      replayObservations(
          device -> writers.computeIfAbsent(device, unused -> new TraceWriter(output, device)));
      writers.values().forEach(TraceWriter::flushDeliveries);
      if (output.checkError()) {
        throw new IOException("cannot write " + file);
      }
    }
  }

  private void replayObservations(IntFunction<DeviceObserver> observers) throws IOException {
    RunRecord.readEntries(
        recordFile,
        (kind, timeMicros, body) -> {
          if (kind == RunRecord.Kind.OBSERVATIONS) {
            decoder.decodeBatch(body, observers, device -> {});
          }
        });
  }
}
