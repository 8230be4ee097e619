package io.balticrelay.testbed.check;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads what {@link SummaryEncoder} writes. */
final class SummaryDecoder {
  private final WireReader reader;
  private long previousTime;
  private int previousIndex;

  SummaryDecoder(WireReader reader) {
    this.reader = reader;
  }

  ShardSummary readSummary() {
    int version = reader.readByte();
    if (version != SummaryEncoder.FORMAT_VERSION) {
      throw new MalformedDataException(
          "the version must be " + SummaryEncoder.FORMAT_VERSION + ", got " + version);
    }
    ShardSummary summary =
        new ShardSummary(
            reader.readLong(),
            readList(this::readNumber).stream().mapToLong(Long::longValue).toArray(),
            readNumber(),
            readList(() -> new Outage(readInt(), readNumber(), readNumber())));
    summary.liveLatency.getDistributions().forEach(distribution -> distribution.addFrom(reader));
    for (Finding finding : Finding.values()) {
      summary.findings.addAll(
          finding,
          readNumber(),
          readList(() -> new Findings.Example(readNumber(), readInt(), readInt(), readText())));
    }
    summary.devices.addAll(readList(this::readDevice));
    return summary;
  }

  private DeviceRecord readDevice() {
    return new DeviceRecord(
        readInt(),
        readList(this::readTime),
        readList(
            () ->
                new DeviceRecord.OwnPost(
                    readInt(), readIndex(), readTime(), readList(this::readInt))),
        readList(this::readSession),
        readList(this::readMessageEvent),
        readList(this::readMessageEvent),
        readList(() -> new DeviceRecord.Inversion(readMessageEvent(), readIndex())),
        readList(this::readMessageEvent),
        readList(() -> new DeviceRecord.Claim(readInt(), readInterval())),
        readList(
            () ->
                new DeviceRecord.Link(
                    readInt(), readTime(), readTime(), readTime(), readList(this::readInt))),
        readList(
            () ->
                new DeviceRecord.AttachmentEvent(
                    reader.readEnum(DeviceRecord.AttachmentEvent.Type.values()),
                    reader.readLong(),
                    readTime(),
                    readList(this::readInt))),
        Traffic.readFrom(reader),
        readCounters());
  }

  private DeviceRecord.MessageEvent readMessageEvent() {
    return new DeviceRecord.MessageEvent(readInt(), readIndex(), readTime());
  }

  private Map<String, Long> readCounters() {
    Map<String, Long> counters = new TreeMap<>();
    readList(this::readText).forEach(name -> counters.put(name, readNumber()));
    return counters;
  }

  private DeviceRecord.Session readSession() {
    return new DeviceRecord.Session(
        readInt(),
        new Interval(readNumber(), readNumber()),
        readNumber(),
        readTime(),
        readTime(),
        readList(this::readDelivery),
        readTime(),
        readMissing(),
        readList(this::readDelivery),
        readBits(),
        readList(this::readInterval),
        readList(this::readDelivery),
        readMissing());
  }

  private DeviceRecord.Delivery readDelivery() {
    return new DeviceRecord.Delivery(readIndex(), readTime());
  }

  private DeviceRecord.Missing readMissing() {
    return new DeviceRecord.Missing(readInt(), readInt(), readNumber(), readBits());
  }

  private Interval readInterval() {
    return new Interval(readTime(), readTime());
  }

  private BitSet readBits() {
    return BitSet.valueOf(reader.readBuffer(Integer.MAX_VALUE));
  }

  private String readText() {
    return StandardCharsets.UTF_8.decode(reader.readBuffer(Integer.MAX_VALUE)).toString();
  }

  private long readTime() {
    long code = readNumber();
    if (code == 0) {
      return Micros.NEVER;
    }
    previousTime += code >> 1;
    return previousTime * SummaryEncoder.TIME_UNIT_MICROS;
  }

  private int readIndex() {
    previousIndex += readInt();
    return previousIndex;
  }

  private int readInt() {
    return Math.toIntExact(readNumber());
  }

  private long readNumber() {
    long code = reader.readVarint();
    return (code >>> 1) ^ -(code & 1);
  }

  private <T> List<T> readList(Supplier<T> decoder) {
    return reader.readList(Integer.MAX_VALUE, unused -> decoder.get());
  }
}
