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
 * @param ranges the highest and the lowest number of each range, in descending order
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record Acknowledgement(
    long delayMicros, short arrivalMillis, int sourceCount, long[] ranges) {
  public static final int MAX_RANGE_COUNT = 32;
  public static final int MAX_SOURCE_COUNT = 8;

  int getByteCount() {
    int byteCount = CodedOutputStream.computeUInt64SizeNoTag(delayMicros) + Short.BYTES + 1;
    for (int index = 0; index < ranges.length; index++) {
      byteCount += CodedOutputStream.computeUInt64SizeNoTag(getDifference(index));
    }
    return byteCount;
  }

  void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt64NoTag(delayMicros);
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
    long delayMicros = input.readUInt64();
    short arrivalMillis = (short) ((input.readRawByte() << 8) | (input.readRawByte() & 0xFF));
    int counts = input.readRawByte() & 0xFF;
    if (delayMicros < 0) {
      throw new MalformedDataException("an acknowledgement has delayMicros " + delayMicros);
    }
    long[] ranges = new long[2 * (counts % MAX_RANGE_COUNT + 1)];
    for (int index = 0; index < ranges.length; index++) {
      long difference = input.readUInt64();
      ranges[index] = index == 0 ? difference : ranges[index - 1] - difference;
      if (difference < 0 || ranges[index] < 0) {
        throw new MalformedDataException("an acknowledgement has a negative packet number");
      }
    }
    return new Acknowledgement(delayMicros, arrivalMillis, counts / MAX_RANGE_COUNT + 1, ranges);
  }
}
