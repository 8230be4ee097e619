package io.balticrelay.testbed.check;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.workload.Phase;
import io.balticrelay.testbed.workload.Workload;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A shard's findings and latencies, and the facts about its devices that the merge judges. */
public final class ShardSummary {
  /** Identifies the workload, so that summaries of another one are refused. */
  final long workloadFingerprint;

  final long[] phaseStarts;
  final long durationMicros;
  final List<Outage> outages;
  final LiveLatency liveLatency;
  final Findings findings = new Findings();
  final List<DeviceRecord> devices = new ArrayList<>();

  ShardSummary(
      long workloadFingerprint, long[] phaseStarts, long durationMicros, List<Outage> outages) {
    this.workloadFingerprint = workloadFingerprint;
    this.phaseStarts = phaseStarts;
    this.durationMicros = durationMicros;
    this.outages = List.copyOf(outages);
    liveLatency = new LiveLatency(phaseStarts, durationMicros);
  }

  static ShardSummary createEmpty(Workload workload, List<Outage> outages) {
    int fingerprint =
        Objects.hash(
            workload.getName(),
            workload.getSeed(),
            workload.getDurationMicros(),
            workload.getPhases().size(),
            workload.getDevices().size(),
            workload.getEvents().size());
    long[] phaseStarts = workload.getPhases().stream().mapToLong(Phase::startMicros).toArray();
    return new ShardSummary(fingerprint, phaseStarts, workload.getDurationMicros(), outages);
  }

  /**
   * Reads what {@link #writeSummary} wrote.
   *
   * @throws IllegalArgumentException if the file is damaged
   */
  public static ShardSummary readSummary(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(raw)) {
      return WireReader.decodeValue(
          ByteBuffer.wrap(input.readAllBytes()),
          reader -> new SummaryDecoder(reader).readSummary());
    } catch (EOFException | ZipException | MalformedDataException e) {
      throw new IllegalArgumentException(
          file + " is not a valid shard summary: " + e.getMessage(), e);
    }
  }

  /** Writes the summary, with observed times rounded up to milliseconds. */
  public void writeSummary(Path file) throws IOException {
    try (OutputStream raw = Files.newOutputStream(file);
        OutputStream output = new GZIPOutputStream(raw)) {
      output.write(WireWriter.encodeValue(writer -> new SummaryEncoder(writer).writeSummary(this)));
    }
  }
}
