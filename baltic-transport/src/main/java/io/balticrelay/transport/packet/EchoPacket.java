package io.balticrelay.transport.packet;

/**
 * Tests a TCP connection, whose TLS authenticates it. A REQUEST is answered by {@code
 * requestedCount} PADDING packets and a RESPONSE.
 */
public record EchoPacket(Step step, int requestedCount) implements Packet {
  static final int HEADER_BYTES = 1 + Byte.BYTES + Short.BYTES;

  /** The order is part of the format. */
  public enum Step {
    REQUEST,
    PADDING,
    RESPONSE
  }

  @Override
  public long receiverId() {
    return 0;
  }

  @Override
  public int getByteCount() {
    return step == Step.PADDING ? BASE_BYTES : HEADER_BYTES;
  }
}
