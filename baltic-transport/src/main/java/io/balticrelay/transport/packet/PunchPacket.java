package io.balticrelay.transport.packet;

/** Opens the sender's NAT, and shows its receiver a path. It is not authenticated. */
public record PunchPacket(long receiverId) implements Packet {
  @Override
  public int getByteCount() {
    return 1 + Long.BYTES;
  }
}
