package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;

/**
 * The 8-byte connection ids, by which endpoints and relays route every packet.
 *
 * <p>Bit 63 is set in the acceptor's id and clear in the dialer's; the two ids are otherwise equal.
 * Bit 62 is set for a link, whose other 62 bits are those of its ticket's nonce. So a relay finds
 * the nonce and the side in the packet's header, and needs no header of its own.
 */
public final class ConnectionIds {
  /** The result for a packet that is too short for an id. */
  public static final long INVALID = 0;

  private static final long ACCEPTOR_BIT = 1L << 63;
  private static final long LINK_BIT = 1L << 62;
  private static final int LONG_HEADER_BIT = 0x80;
  private static final int DESTINATION_LENGTH_OFFSET = 5;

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

  public static long toPeerId(long id) {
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
    if (packet.readableBytes() < 1 + Long.BYTES) {
      return INVALID;
    }
    if ((packet.getByte(start) & LONG_HEADER_BIT) == 0) {
      return packet.getLong(start + 1);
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
