package io.balticrelay.transport.packet;

import java.util.Arrays;

/** An encrypted {@link DataPacket}: the first {@code length} bytes of a buffer that is reused. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record SealedPacket(long receiverId, byte[] bytes, int length) implements Packet {
  @Override
  public int getByteCount() {
    return length;
  }

  @Override
  public boolean isBulk() {
    return bytes[0] == PacketCodec.BULK_TYPE;
  }

  @Override
  public Packet retainPacket() {
    return new SealedPacket(receiverId, Arrays.copyOf(bytes, length), length);
  }
}
