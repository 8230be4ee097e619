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
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} writes. Every method throws {@link MalformedDataException} on bad
 * input, and none allocates more than the input's size justifies.
 */
public final class WireReader {
  private static final int MAX_PORT = 65_535;

  private final ByteBuffer source;

  /** Reads from {@code source} and advances its position. */
  public WireReader(ByteBuffer source) {
    this.source = source;
  }

  /** Decodes all remaining bytes of {@code source} as one value. */
  public static <T> T decodeValue(ByteBuffer source, Function<WireReader, T> decoder) {
    T value = decoder.apply(new WireReader(source));
    if (source.hasRemaining()) {
      throw new MalformedDataException(source.remaining() + " unexpected trailing bytes");
    }
    return value;
  }

  /** Decodes a protobuf field that {@link WireWriter#encodeField} has encoded. */
  public static <T> T decodeField(ByteString field, Function<WireReader, T> decoder) {
    return decodeValue(field.asReadOnlyByteBuffer(), decoder);
  }

  /** Decodes a protobuf field that {@link WireWriter#encodePacked} has encoded. */
  public static <T> List<T> decodePacked(
      ByteString field, int maxSize, Function<WireReader, T> decoder) {
    WireReader reader = new WireReader(field.asReadOnlyByteBuffer());
    List<T> items = new ArrayList<>();
    while (reader.source.hasRemaining()) {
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
    try {
      return parser.parseFrom(readBuffer(Integer.MAX_VALUE));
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
    return source.hasRemaining();
  }

  public int getPosition() {
    return source.position();
  }

  /** Returns a view of the bytes that were read since {@code position}, without copying. */
  public ByteBuffer getBytesSince(int position) {
    ByteBuffer view = source.duplicate();
    ((Buffer) view).limit(source.position()).position(position);
    return view;
  }

  public void skipRemaining() {
    ((Buffer) source).position(source.limit());
  }

  /** Reads a zigzag-encoded integer whose magnitude is at most 2^55. */
  public long readSignedVarint() {
    return CodedInputStream.decodeZigZag64(readVarint());
  }

  public int readByte() {
    requireBytes(1);
    return source.get() & 0xFF;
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
    requireBytes(Integer.BYTES);
    return source.getInt();
  }

  public long readLong() {
    requireBytes(Long.BYTES);
    return source.getLong();
  }

  /** Reads a non-negative integer below 2^56, so that sums of such values cannot overflow. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 56; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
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
    requireBytes(length);
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }

  /** Returns a view of the source, without copying. */
  public ByteBuffer readBuffer(int maxLength) {
    int length = readCount(maxLength);
    requireBytes(length);
    ByteBuffer view = source.slice();
    // Android lacks the covariant overrides of ByteBuffer.
    ((Buffer) view).limit(length);
    ((Buffer) source).position(source.position() + length);
    return view;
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
    requireBytes(size);
    List<T> items = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      items.add(decoder.apply(this));
    }
    return items;
  }

  public <T> @Nullable T readOptional(Function<WireReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  private void requireBytes(int length) {
    if (source.remaining() < length) {
      throw new MalformedDataException(
          "truncated input: expected " + length + " bytes, got " + source.remaining());
    }
  }
}
