package io.balticrelay.transport.packet;

import io.netty.buffer.ByteBuf;

/**
 * The connection ids, by which endpoints and relays route every packet.
 *
 * <p>Bit 63 is set in the acceptor's id and clear in the dialer's; the two ids are otherwise equal.
 * Bit 62 is set for a link. The lowest 38 bits are random: for a link, those of its ticket's nonce.
 * So a relay finds the link and the side in the packet's header, and needs no header of its own.
 * The other bits are clear, and data packets omit them. An id only routes, and names no member.
 */
public final class ConnectionIds {
  /** The result for a packet that is too short for an id. */
  public static final long INVALID = 0;

  private static final long ACCEPTOR_BIT = 1L << 63;
  private static final long LINK_BIT = 1L << 62;
  private static final int RANDOM_BIT_COUNT = 38;
  private static final long RANDOM_MASK = (1L << RANDOM_BIT_COUNT) - 1;
  private static final int LONG_HEADER_BIT = 0x80;
  private static final int DESTINATION_LENGTH_OFFSET = 5;

  private ConnectionIds() {}

  /** Returns the dialer's id of the link with {@code nonce}. */
  public static long fromNonce(long nonce) {
    return (nonce & RANDOM_MASK) | LINK_BIT;
  }

  public static long createSignalingId(long randomBits) {
    return (randomBits & RANDOM_MASK) | 1;
  }

  public static long toDialerId(long id) {
    return id & ~ACCEPTOR_BIT;
  }

  public static long toPeerId(long id) {
    return id ^ ACCEPTOR_BIT;
  }

  public static boolean isAcceptor(long id) {
    return (id & ACCEPTOR_BIT) != 0;
  }

  public static boolean isLink(long id) {
    return (id & LINK_BIT) != 0;
  }

  /** Returns the 40 bits that stand for {@code id} in a short header. */
  public static long compressId(long id) {
    return (id >>> (Long.SIZE - 2)) << RANDOM_BIT_COUNT | (id & RANDOM_MASK);
  }

  /** Returns the id of the end that {@code packet} is meant for, or {@link #INVALID}. */
  public static long readReceiverId(ByteBuf packet) {
    int start = packet.readerIndex();
    if (packet.readableBytes() < 1 + Long.BYTES) {
      return INVALID;
    }
    if ((packet.getByte(start) & LONG_HEADER_BIT) == 0) {
      long bits = packet.getLong(start + 1) >>> (Long.SIZE - 2 - RANDOM_BIT_COUNT);
      return (bits >>> RANDOM_BIT_COUNT) << (Long.SIZE - 2) | (bits & RANDOM_MASK);
    }
    // The source id is used because release 0.1.0 sends a random destination id.
    int lengthIndex = start + DESTINATION_LENGTH_OFFSET;
    lengthIndex += 1 + packet.getUnsignedByte(lengthIndex);
    if (lengthIndex + Long.BYTES >= packet.writerIndex()
        || packet.getByte(lengthIndex) != Long.BYTES) {
      return INVALID;
    }
    return toPeerId(packet.getLong(lengthIndex + 1));
  }
}
