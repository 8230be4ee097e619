package io.balticrelay.transport.packet;

/**
 * Evidence of another version of the transport.
 *
 * @param isRefusal true for a version negotiation packet (RFC 8999, section 6), and false for a
 *     dialer's first packet in another version
 */
public record VersionPacket(long receiverId, boolean isRefusal) implements Packet {
  @Override
  public int getByteCount() {
    return PacketCodec.LONG_HEADER_BYTES + Integer.BYTES;
  }
}
