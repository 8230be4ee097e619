package io.balticrelay.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} writes. Every method throws {@link MalformedDataException} on bad
 * input, and none allocates more than the input's size justifies.
 */
public final class WireReader {
  private static final int MAX_PORT = 65_535;

  // Without the second compiler, each read from a ByteBuffer takes several calls.
  private final byte[] bytes;
  private final int limit;
  private int position;

  /** Wraps {@link #bytes}, from the first call of {@link #createView}. */
  private @Nullable ByteBuffer viewSource;

  /**
   * Reads the remaining bytes of {@code source}, whose position is unchanged. They are copied if it
   * has no accessible array.
   */
  public WireReader(ByteBuffer source) {
    if (source.hasArray()) {
      bytes = source.array();
      position = source.arrayOffset() + source.position();
    } else {
      bytes = new byte[source.remaining()];
      source.duplicate().get(bytes);
    }
    limit = position + source.remaining();
  }

  public WireReader(byte[] bytes) {
    this.bytes = bytes;
    limit = bytes.length;
  }

  /** Decodes all remaining bytes of {@code source} as one value. */
  public static <T> T decodeValue(ByteBuffer source, Function<WireReader, T> decoder) {
    return new WireReader(source).readLastValue(decoder);
  }

  private <T> T readLastValue(Function<WireReader, T> decoder) {
    T value = decoder.apply(this);
    if (hasRemaining()) {
      throw new MalformedDataException((limit - position) + " unexpected trailing bytes");
    }
    return value;
  }

  /** Decodes a protobuf field that {@link WireWriter#encodeField} has encoded. */
  public static <T> T decodeField(ByteString field, Function<WireReader, T> decoder) {
    return new WireReader(field.toByteArray()).readLastValue(decoder);
  }

  /** Decodes a protobuf field that {@link WireWriter#encodePacked} has encoded. */
  public static <T> List<T> decodePacked(
      ByteString field, int maxSize, Function<WireReader, T> decoder) {
    WireReader reader = new WireReader(field.toByteArray());
    List<T> items = new ArrayList<>();
    while (reader.hasRemaining()) {
      requireCount("the size of a list", items.size() + 1L, maxSize);
      items.add(decoder.apply(reader));
    }
    return items;
  }

  /** Converts each element of the repeated protobuf field {@code name}. */
  public static <P, T> List<T> decodeRepeated(
      String name, List<P> field, int maxSize, Function<P, T> decoder) {
    if (field.size() > maxSize) {
      throw new MalformedDataException(
          name + " must have at most " + maxSize + " elements, got " + field.size());
    }
    List<T> items = new ArrayList<>(field.size());
    for (P element : field) {
      items.add(decoder.apply(element));
    }
    return items;
  }

  public static List<InetSocketAddress> decodeAddresses(ByteString field, int maxCount) {
    return decodePacked(field, maxCount, WireReader::readAddress);
  }

  /** Returns the value of the decoded field {@code name}, if it is within the inclusive bounds. */
  public static long requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new MalformedDataException(
          name + " must be from " + min + " to " + max + ", got " + value);
    }
    return value;
  }

  /** Returns the value of the decoded field {@code name}, if it is from 0 to {@code limit}. */
  public static int requireCount(String name, long value, int limit) {
    return (int) requireRange(name, value, 0, limit);
  }

  /** Reads a length-prefixed protobuf message. Fields that the schema lacks are ignored. */
  public <T> T readProto(Parser<T> parser) {
    int length = readCount(Integer.MAX_VALUE);
    try {
      return parser.parseFrom(bytes, skipBytes(length), length);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid protobuf message: " + e);
    }
  }

  /**
   * Returns the constant with {@code index}, or {@code unknown} if a later release has added it.
   */
  public static <T> T decodeEnum(int index, T[] values, T unknown) {
    return index >= 0 && index < values.length ? values[index] : unknown;
  }

  /** Returns the constant with {@code index}, or the first if a later release has added it. */
  public static <T> T decodeEnum(int index, T[] values) {
    return decodeEnum(index, values, values[0]);
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns a value for {@link #getBytesSince}. */
  public int getPosition() {
    return position;
  }

  /** Returns a view of the bytes that were read since {@code startPosition}, without copying. */
  public ByteBuffer getBytesSince(int startPosition) {
    return createView(startPosition, position - startPosition);
  }

  /** Returns a view of all remaining bytes, without copying. */
  public ByteBuffer readRemaining() {
    int length = limit - position;
    return createView(skipBytes(length), length);
  }

  public void skipRemaining() {
    position = limit;
  }

  /** Reads a zigzag-encoded integer whose magnitude is at most 2^55. */
  public long readSignedVarint() {
    return CodedInputStream.decodeZigZag64(readVarint());
  }

  public int readByte() {
    return bytes[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <T> T readEnum(T[] values) {
    int index = readByte();
    if (index >= values.length) {
      throw new MalformedDataException(
          "enum index must be below " + values.length + ", got " + index);
    }
    return values[index];
  }

  public int readInt() {
    return getInt(skipBytes(Integer.BYTES));
  }

  public long readLong() {
    int start = skipBytes(Long.BYTES);
    return ((long) getInt(start) << Integer.SIZE) | (getInt(start + Integer.BYTES) & 0xFFFFFFFFL);
  }

  /** Reads a non-negative integer below 2^56, so that sums of such values cannot overflow. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      if (position == limit) {
        throw createTruncationException(1);
      }
      byte next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 8 bytes");
  }

  /** Reads a varint of at most {@code limit}. */
  public int readCount(int limit) {
    long count = readVarint();
    if (count > limit) {
      throw new MalformedDataException("count must be at most " + limit + ", got " + count);
    }
    return (int) count;
  }

  public byte[] readBytes(int length) {
    int start = skipBytes(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Returns a view of the source, without copying. */
  public ByteBuffer readBuffer(int maxLength) {
    int length = readCount(maxLength);
    return createView(skipBytes(length), length);
  }

  public InetSocketAddress readAddress() {
    byte[] host = readBytes(readByte());
    try {
      return new InetSocketAddress(InetAddress.getByAddress(host), readCount(MAX_PORT));
    } catch (UnknownHostException e) {
      throw new MalformedDataException("an IP address must have 4 or 16 bytes, got " + host.length);
    }
  }

  public <T> List<T> readList(int maxSize, Function<WireReader, T> decoder) {
    int size = readCount(maxSize);
    if (size > limit - position) {
      throw createTruncationException(size);
    }
    List<T> items = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      items.add(decoder.apply(this));
    }
    return items;
  }

  public <T> @Nullable T readOptional(Function<WireReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  /** Returns the index of the first skipped byte. */
  private int skipBytes(int length) {
    if (length > limit - position || length < 0) {
      throw createTruncationException(length);
    }
    position += length;
    return position - length;
  }

  private int getInt(int index) {
    return (bytes[index] << 24)
        | ((bytes[index + 1] & 0xFF) << 16)
        | ((bytes[index + 2] & 0xFF) << 8)
        | (bytes[index + 3] & 0xFF);
  }

  private ByteBuffer createView(int start, int length) {
    if (viewSource == null) {
      viewSource = ByteBuffer.wrap(bytes);
    }
    // Android lacks the covariant overrides of ByteBuffer.
    ((Buffer) viewSource).limit(start + length).position(start);
    return viewSource.slice();
  }

  private MalformedDataException createTruncationException(int length) {
    return new MalformedDataException(
        "truncated input: expected " + length + " bytes, got " + (limit - position));
  }
}
