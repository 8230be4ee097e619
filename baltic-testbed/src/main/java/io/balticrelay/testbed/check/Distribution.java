package io.balticrelay.testbed.check;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/** A mergeable distribution of non-negative values. Percentiles round up; the maximum is exact. */
public final class Distribution {
  private static final int MAX_ENCODED_BYTES = 1 << 20;

  private final Histogram histogram;
  private long max;

  /** Creates a distribution that is accurate to 1%. */
  public Distribution() {
    this(2);
  }

  Distribution(int significantDigitCount) {
    histogram = new Histogram(significantDigitCount);
  }

  /** Adds a value. A negative one, which clock offsets can cause, counts as 0. */
  public void add(long value) {
    histogram.recordValue(Math.max(0, value));
    max = Math.max(max, value);
  }

  public void addAll(Distribution other) {
    histogram.add(other.histogram);
    max = Math.max(max, other.max);
  }

  public long getCount() {
    return histogram.getTotalCount();
  }

  public long getPercentile(double percent) {
    return Math.min(max, histogram.getValueAtPercentile(percent));
  }

  void writeTo(WireWriter writer) {
    ByteBuffer encoded = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    histogram.encodeIntoByteBuffer(encoded);
    writer.writeBuffer(encoded.flip());
    writer.writeVarint(max);
  }

  /** Adds the values that {@link #writeTo} wrote. */
  void addFrom(WireReader reader) {
    histogram.add(Histogram.decodeFromByteBuffer(reader.readBuffer(MAX_ENCODED_BYTES), 0));
    max = Math.max(max, reader.readVarint());
  }
}
