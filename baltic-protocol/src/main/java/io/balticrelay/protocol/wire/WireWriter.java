package io.balticrelay.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the wire format's primitives to a buffer, or only counts their bytes. */
public final class WireWriter {
  private final @Nullable ByteBuffer target;
  private int byteCount;

  private WireWriter(@Nullable ByteBuffer target) {
    this.target = target;
  }

  /** Returns the number of bytes that {@code encoder} writes, without copying any. */
  public static int countBytes(Consumer<WireWriter> encoder) {
    WireWriter counter = new WireWriter(null);
    encoder.accept(counter);
    return counter.byteCount;
  }

  /** Returns the bytes that {@code encoder} writes. It is called twice. */
  public static byte[] encodeValue(Consumer<WireWriter> encoder) {
    ByteBuffer target = ByteBuffer.allocate(countBytes(encoder));
    encoder.accept(new WireWriter(target));
    return target.array();
  }

  /** Returns a writer that appends to {@code target}, which must be large enough. */
  public static WireWriter wrap(ByteBuffer target) {
    return new WireWriter(target);
  }

  /** Returns what {@code encoder} writes, for a protobuf field of type bytes. */
  public static ByteString encodeField(Consumer<WireWriter> encoder) {
    return UnsafeByteOperations.unsafeWrap(encodeValue(encoder));
  }

  /** Concatenates the encodings of {@code items}, for a protobuf field of type bytes. */
  public static <T> ByteString encodePacked(
      Collection<T> items, BiConsumer<T, WireWriter> encoder) {
    return encodeField(writer -> items.forEach(item -> encoder.accept(item, writer)));
  }

  public static ByteString encodeAddresses(Collection<InetSocketAddress> addresses) {
    return encodePacked(addresses, (address, writer) -> writer.writeAddress(address));
  }

  /** Writes the length and the bytes of a protobuf message. */
  public void writeProto(MessageLite message) {
    writeVarint(message.getSerializedSize());
    byteCount += message.getSerializedSize();
    if (target != null) {
      target.put(message.toByteArray());
    }
  }

  /** Writes a zigzag-encoded integer. */
  public void writeSignedVarint(long value) {
    writeVarint(CodedOutputStream.encodeZigZag64(value));
  }

  public void writeByte(int value) {
    byteCount++;
    if (target != null) {
      target.put((byte) value);
    }
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // The order of wire enums is part of the format.
  public static int encodeEnum(Enum<?> value) {
    return value.ordinal();
  }

  public void writeEnum(Enum<?> value) {
    writeByte(encodeEnum(value));
  }

  public void writeInt(int value) {
    byteCount += Integer.BYTES;
    if (target != null) {
      target.putInt(value);
    }
  }

  public void writeLong(long value) {
    byteCount += Long.BYTES;
    if (target != null) {
      target.putLong(value);
    }
  }

  /** Writes a non-negative value as an unsigned LEB128 integer. */
  public void writeVarint(long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      writeByte((int) (rest & 0x7F) | 0x80);
      rest >>>= 7;
    }
    writeByte((int) rest);
  }

  /** Writes {@code bytes} without a length. */
  public void writeBytes(byte[] bytes) {
    byteCount += bytes.length;
    if (target != null) {
      target.put(bytes);
    }
  }

  /** Writes the remaining bytes of {@code bytes}, whose position is unchanged, without a length. */
  public void writeBytes(ByteBuffer bytes) {
    byteCount += bytes.remaining();
    if (target != null && bytes.hasArray()) {
      // A copy between buffers is a native call, unless the second compiler runs.
      target.put(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    } else if (target != null) {
      target.put(bytes.duplicate());
    }
  }

  /** Writes the length and the remaining bytes of {@code bytes}, whose position is unchanged. */
  public void writeBuffer(ByteBuffer bytes) {
    writeVarint(bytes.remaining());
    writeBytes(bytes);
  }

  public void writeAddress(InetSocketAddress address) {
    byte[] host = address.getAddress().getAddress();
    writeByte(host.length);
    writeBytes(host);
    writeVarint(address.getPort());
  }

  public <T> void writeList(Collection<T> items, BiConsumer<T, WireWriter> encoder) {
    writeVarint(items.size());
    for (T item : items) {
      encoder.accept(item, this);
    }
  }

  public <T> void writeOptional(@Nullable T item, BiConsumer<T, WireWriter> encoder) {
    writeBoolean(item != null);
    if (item != null) {
      encoder.accept(item, this);
    }
  }
}
