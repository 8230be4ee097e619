package io.balticrelay.protocol.wire;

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
