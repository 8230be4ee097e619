package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * The 8-byte QUIC connection ids, by which endpoints and relays route every packet.
 *
 * <p>Bit 63 is set in the acceptor's id and clear in the dialer's; the two ids are otherwise equal.
 * Bit 62 is set for a link, whose other 62 bits are those of its ticket's nonce. So a relay finds
 * the nonce and the side in the QUIC header, and needs no header of its own.
 */
public final class ConnectionIds {
  /** The result for a packet that is neither a punch nor a QUIC packet with such ids. */
  public static final long INVALID = 0;

  static final int ID_BYTES = Long.BYTES;

  private static final long ACCEPTOR_BIT = 1L << 63;
  private static final long LINK_BIT = 1L << 62;
  private static final int LONG_HEADER_BIT = 0x80;
  private static final int QUIC_FIXED_BIT = 0x40;
  private static final int PACKET_TYPE_MASK = 0xF0;
  private static final int DESTINATION_LENGTH_OFFSET = 5;
  private static final int MIN_INITIAL_BYTES = 1200;
  private static final byte PUNCH_VERSION = 1;

  private ConnectionIds() {}

  /** Returns the dialer's id of the link with {@code nonce}. */
  public static long fromNonce(long nonce) {
    return toDialerId(nonce | LINK_BIT);
  }

  static long createSignalingId(long randomBits) {
    return toDialerId(randomBits & ~LINK_BIT) | 1;
  }

  public static long toDialerId(long id) {
    return id & ~ACCEPTOR_BIT;
  }

  static long toPeerId(long id) {
    return id ^ ACCEPTOR_BIT;
  }

  public static boolean isAcceptor(long id) {
    return (id & ACCEPTOR_BIT) != 0;
  }

  public static boolean isLink(long id) {
    return (id & LINK_BIT) != 0;
  }

  /** Returns the id of the end that {@code packet} is meant for, or {@link #INVALID}. */
  public static long readReceiverId(ByteBuf packet) {
    int start = packet.readerIndex();
    if (packet.readableBytes() < 1 + ID_BYTES) {
      return INVALID;
    }
    if (!hasLongHeader(packet)) {
      boolean isKnownType = isPunch(packet) || (packet.getByte(start) & QUIC_FIXED_BIT) != 0;
      return isKnownType ? packet.getLong(start + 1) : INVALID;
    }
    // The destination id of the first Initial is random, but the source id never is.
    int lengthIndex = start + DESTINATION_LENGTH_OFFSET;
    lengthIndex += 1 + packet.getUnsignedByte(lengthIndex);
    if (lengthIndex + ID_BYTES >= packet.writerIndex() || packet.getByte(lengthIndex) != ID_BYTES) {
      return INVALID;
    }
    return toPeerId(packet.getLong(lengthIndex + 1));
  }

  static boolean hasLongHeader(ByteBuf packet) {
    return (packet.getByte(packet.readerIndex()) & LONG_HEADER_BIT) != 0;
  }

  static boolean isInitial(ByteBuf packet) {
    int type = packet.getByte(packet.readerIndex()) & PACKET_TYPE_MASK;
    return type == (LONG_HEADER_BIT | QUIC_FIXED_BIT)
        && packet.readableBytes() >= MIN_INITIAL_BYTES;
  }

  static boolean isPunch(ByteBuf packet) {
    return packet.getByte(packet.readerIndex()) == PUNCH_VERSION;
  }

  static ByteBuf createPunch(ByteBufAllocator allocator, long receiverId) {
    return allocator.directBuffer(1 + ID_BYTES).writeByte(PUNCH_VERSION).writeLong(receiverId);
  }

  /** Returns a 1-RTT packet that reaches the connection {@code receiverId} and fails to decrypt. */
  static ByteBuf createEmptyPacket(ByteBufAllocator allocator, long receiverId) {
    return allocator.directBuffer(1 + ID_BYTES).writeByte(QUIC_FIXED_BIT).writeLong(receiverId);
  }
}
