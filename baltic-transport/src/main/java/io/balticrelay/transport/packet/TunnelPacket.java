package io.balticrelay.transport.packet;

/** A link's packet on the path of the connection {@code receiverId}. Only the content is sealed. */
public record TunnelPacket(long receiverId, Packet content) implements Packet {
  /** The type byte and the receiver's id. */
  public static final int HEADER_BYTES = 6;

  @Override
  public int getByteCount() {
    return HEADER_BYTES + content.getByteCount();
  }

  @Override
  public boolean isBulk() {
    return content.isBulk();
  }

  @Override
  public Packet retainPacket() {
    return new TunnelPacket(receiverId, content.retainPacket());
  }
}
