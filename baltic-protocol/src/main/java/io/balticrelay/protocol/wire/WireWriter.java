package io.balticrelay.protocol.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.net.InetSocketAddress;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the wire format's primitives to an array, or only counts their bytes. */
public final class WireWriter {
  // Without the second compiler, each write to a ByteBuffer takes several calls.
  private final byte @Nullable [] target;
  private int position;

  /** Writes to {@code target}, which must be large enough, from the index {@code position}. */
  public WireWriter(byte @Nullable [] target, int position) {
    this.target = target;
    this.position = position;
  }

  /** Returns the number of bytes that {@code encoder} writes, without copying any. */
  public static int countBytes(Consumer<WireWriter> encoder) {
    WireWriter counter = new WireWriter(null, 0);
    encoder.accept(counter);
    return counter.position;
  }

  /** Returns the bytes that {@code encoder} writes. It is called twice. */
  public static byte[] encodeValue(Consumer<WireWriter> encoder) {
    byte[] target = new byte[countBytes(encoder)];
    encoder.accept(new WireWriter(target, 0));
    return target;
  }

  /**
   * Appends the bytes that {@code encoder} writes to {@code target}, which must be large enough.
   */
  public static void appendValue(ByteBuffer target, Consumer<WireWriter> encoder) {
    if (target.hasArray()) {
      WireWriter writer = new WireWriter(target.array(), target.arrayOffset() + target.position());
      encoder.accept(writer);
      ((Buffer) target).position(writer.position - target.arrayOffset());
    } else {
      target.put(encodeValue(encoder));
    }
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

  /** Returns the index of the next byte. */
  public int getPosition() {
    return position;
  }

  /** Writes the length and the bytes of a protobuf message. */
  public void writeProto(MessageLite message) {
    int length = message.getSerializedSize();
    writeVarint(length);
    if (target != null) {
      System.arraycopy(message.toByteArray(), 0, target, position, length);
    }
    position += length;
  }

  /** Writes a zigzag-encoded integer. */
  public void writeSignedVarint(long value) {
    writeVarint(CodedOutputStream.encodeZigZag64(value));
  }

  public void writeByte(int value) {
    if (target != null) {
      target[position] = (byte) value;
    }
    position++;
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
    if (target != null) {
      target[position] = (byte) (value >>> 24);
      target[position + 1] = (byte) (value >>> 16);
      target[position + 2] = (byte) (value >>> 8);
      target[position + 3] = (byte) value;
    }
    position += Integer.BYTES;
  }

  public void writeLong(long value) {
    writeInt((int) (value >>> Integer.SIZE));
    writeInt((int) value);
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
    if (target != null) {
      System.arraycopy(bytes, 0, target, position, bytes.length);
    }
    position += bytes.length;
  }

  /** Writes the remaining bytes of {@code bytes}, whose position is unchanged, without a length. */
  public void writeBytes(ByteBuffer bytes) {
    int length = bytes.remaining();
    if (target != null && bytes.hasArray()) {
      System.arraycopy(
          bytes.array(), bytes.arrayOffset() + bytes.position(), target, position, length);
    } else if (target != null) {
      bytes.duplicate().get(target, position, length);
    }
    position += length;
  }

  /** Writes the length and the bytes of {@code bytes}, like {@link #writeBuffer}. */
  public void writeByteString(ByteString bytes) {
    writeVarint(bytes.size());
    if (target != null) {
      bytes.copyTo(target, position);
    }
    position += bytes.size();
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
