package io.balticrelay.transport.packet;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.balticrelay.protocol.wire.MalformedDataException;
import java.io.IOException;

/**
 * The packet numbers that an end has received recently.
 *
 * @param delayMicros the time since the highest ack-eliciting packet arrived
 * @param arrivalMillis the low 16 bits of the receiver's clock at that arrival
 * @param sourceCount the connections from which the receiver is taking bulk data, from 1 to 8
 * @param queueMillis the standing queue of the receiver's own bulk data on this path; without such
 *     data -1, or {@link #STALLED_RECEIVER}
 * @param ranges the highest and the lowest number of each range, in descending order
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record Acknowledgement(
    long delayMicros, short arrivalMillis, int sourceCount, int queueMillis, long[] ranges) {
  public static final int MAX_RANGE_COUNT = 32;
  public static final int MAX_SOURCE_COUNT = 8;

  /**
   * Says that the receiver's process has just stalled, so that {@code arrivalMillis} may be late.
   * Release 0.2.0 reads it as an upper bound of a queue, which is too high to have an effect.
   */
  public static final int STALLED_RECEIVER = 16_383;

  int getByteCount() {
    int byteCount = CodedOutputStream.computeUInt64SizeNoTag(delayMicros << 1) + Short.BYTES + 1;
    byteCount += queueMillis < 0 ? 0 : CodedOutputStream.computeUInt32SizeNoTag(queueMillis);
    for (int index = 0; index < ranges.length; index++) {
      byteCount += CodedOutputStream.computeUInt64SizeNoTag(getDifference(index));
    }
    return byteCount;
  }

  void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt64NoTag(delayMicros << 1 | (queueMillis < 0 ? 0 : 1));
    if (queueMillis >= 0) {
      output.writeUInt32NoTag(queueMillis);
    }
    output.write((byte) (arrivalMillis >> 8));
    output.write((byte) arrivalMillis);
    output.write((byte) ((sourceCount - 1) * MAX_RANGE_COUNT + ranges.length / 2 - 1));
    for (int index = 0; index < ranges.length; index++) {
      output.writeUInt64NoTag(getDifference(index));
    }
  }

  private long getDifference(int index) {
    return index == 0 ? ranges[0] : ranges[index - 1] - ranges[index];
  }

  static Acknowledgement readFrom(CodedInputStream input) throws IOException {
    long delayField = input.readUInt64();
    int queueMillis = (delayField & 1) == 0 ? -1 : input.readUInt32();
    short arrivalMillis = (short) ((input.readRawByte() << 8) | (input.readRawByte() & 0xFF));
    int counts = input.readRawByte() & 0xFF;
    long[] ranges = new long[2 * (counts % MAX_RANGE_COUNT + 1)];
    for (int index = 0; index < ranges.length; index++) {
      long difference = input.readUInt64();
      ranges[index] = index == 0 ? difference : ranges[index - 1] - difference;
      if (difference < 0 || ranges[index] < 0) {
        throw new MalformedDataException("an acknowledgement has a negative packet number");
      }
    }
    return new Acknowledgement(
        delayField >>> 1, arrivalMillis, counts / MAX_RANGE_COUNT + 1, queueMillis, ranges);
  }
}
