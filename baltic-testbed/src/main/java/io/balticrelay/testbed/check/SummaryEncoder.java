package io.balticrelay.testbed.check;

import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes a {@link ShardSummary}. Times and indexes are differences, which compress well. */
final class SummaryEncoder {
  static final int FORMAT_VERSION = 4;
  static final long TIME_UNIT_MICROS = 1_000;

  private final WireWriter writer;
  private long previousTime;
  private long previousIndex;

  SummaryEncoder(WireWriter writer) {
    this.writer = writer;
  }

  void writeSummary(ShardSummary summary) {
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(summary.workloadFingerprint);
    writeList(Arrays.stream(summary.phaseStarts).boxed().toList(), this::writeNumber);
    writeNumber(summary.durationMicros);
    writeList(
        summary.outages,
        outage -> writeNumbers(outage.device(), outage.startMicros(), outage.endMicros()));
    summary.liveLatency.getDistributions().forEach(distribution -> distribution.writeTo(writer));
    for (Finding finding : Finding.values()) {
      writeNumber(summary.findings.getCount(finding));
      writeList(
          summary.findings.getExamples(finding),
          example -> {
            writeNumbers(example.timeMicros(), example.device(), example.channel());
            writeText(example.detail());
          });
    }
    writeList(summary.devices, this::writeDevice);
  }

  private void writeDevice(DeviceRecord device) {
    writeNumber(device.device());
    writeList(device.processStartTimes(), this::writeTime);
    writeList(
        device.posts(),
        post -> {
          writeNumber(post.channel());
          writeIndex(post.index());
          writeTime(post.savedMicros());
          writeList(post.holders(), holder -> writeNumber(holder));
        });
    writeList(device.sessions(), this::writeSession);
    writeList(device.skips(), this::writeMessageEvent);
    writeList(device.refetches(), this::writeMessageEvent);
    writeList(
        device.inversions(),
        inversion -> {
          writeMessageEvent(inversion.delivery());
          writeIndex(inversion.laterIndex());
        });
    writeList(device.recoveries(), this::writeMessageEvent);
    writeList(
        device.claims(),
        claim -> {
          writeNumber(claim.channel());
          writeInterval(claim.interval());
        });
    writeList(
        device.links(),
        link -> {
          writeNumber(link.peer());
          writeTime(link.upMicros());
          writeTime(link.downMicros());
          writeTime(link.lastFrameMicros());
          writeList(link.channels(), channel -> writeNumber(channel));
        });
    writeList(
        device.attachmentEvents(),
        event -> {
          writer.writeEnum(event.type());
          writer.writeLong(event.postId());
          writeTime(event.timeMicros());
          writeList(event.holders(), holder -> writeNumber(holder));
        });
    device.traffic().writeTo(writer);
    writeList(device.counters().keySet(), this::writeText);
    device.counters().values().forEach(this::writeNumber);
  }

  private void writeMessageEvent(DeviceRecord.MessageEvent event) {
    writeNumber(event.channel());
    writeIndex(event.index());
    writeTime(event.timeMicros());
  }

  private void writeSession(DeviceRecord.Session session) {
    writeNumbers(
        session.channel(),
        session.interval().startMicros(),
        session.interval().endMicros(),
        session.fetchedBytes());
    writeTime(session.firstMessageMicros());
    writeTime(session.claimMicros());
    writeList(session.lastBacklogPosts(), this::writeDelivery);
    writeTime(session.earlierBacklogMicros());
    writeMissing(session.overdue());
    writeList(session.overdueDeliveries(), this::writeDelivery);
    writeBits(session.latePosts());
    writeList(session.lags(), this::writeInterval);
    writeList(session.recentMessages(), this::writeDelivery);
    writeMissing(session.missingAtEnd());
  }

  private void writeDelivery(DeviceRecord.Delivery delivery) {
    writeIndex(delivery.index());
    writeTime(delivery.timeMicros());
  }

  private void writeInterval(Interval interval) {
    writeTime(interval.startMicros());
    writeTime(interval.endMicros());
  }

  private void writeMissing(DeviceRecord.Missing missing) {
    writeNumbers(missing.firstHistoryIndex(), missing.historyCount(), missing.historyBytes());
    writeBits(missing.posts());
  }

  private void writeBits(BitSet bits) {
    writer.writeBuffer(ByteBuffer.wrap(bits.toByteArray()));
  }

  private void writeText(String text) {
    writer.writeBuffer(StandardCharsets.UTF_8.encode(text));
  }

  /** Writes 0 for NEVER, and otherwise an odd number. */
  private void writeTime(long micros) {
    if (micros == Micros.NEVER) {
      writeNumber(0);
    } else {
      long time = -Math.floorDiv(-micros, TIME_UNIT_MICROS);
      writeNumber(2 * (time - previousTime) + 1);
      previousTime = time;
    }
  }

  private void writeIndex(int index) {
    writeNumber(index - previousIndex);
    previousIndex = index;
  }

  private void writeNumbers(long... values) {
    Arrays.stream(values).forEach(this::writeNumber);
  }

  /** Writes a signed number in zigzag encoding. */
  private void writeNumber(long value) {
    writer.writeVarint((value << 1) ^ (value >> 63));
  }

  private <T> void writeList(Collection<T> items, Consumer<T> encoder) {
    writer.writeList(items, (item, unused) -> encoder.accept(item));
  }
}
