package io.balticrelay.transport.packet;

/** The content of one datagram. Sockets encode it; the simulator passes it as an object. */
public interface Packet {
  /** The UDP payload that every path must carry (RFC 9000, section 14). */
  int BASE_BYTES = 1200;

  /** The UDP payload of an IPv4 packet at an MTU of 1,500. */
  int MAX_BYTES = 1472;

  /** Returns the connection id of the end that the packet is meant for. */
  long receiverId();

  /** Returns the size of the encoding. */
  int getByteCount();

  /** Tells whether a relay may let the packets of other links pass this one. */
  default boolean isBulk() {
    return false;
  }

  /** Returns an equal packet that stays valid after the call that supplied this one. */
  default Packet retainPacket() {
    return this;
  }
}
