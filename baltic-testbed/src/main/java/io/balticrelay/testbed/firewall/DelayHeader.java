package io.balticrelay.testbed.firewall;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.DatagramPacket;

/**
 * Carries the time that a packet spends on the sender's access link, its queue included, to the
 * receiver's firewall, which waits for the whole path with one timer (journal/link-emulation.md).
 * The header counts as no bytes.
 */
final class DelayHeader {
  /** No packet of the transport starts with this byte. */
  private static final byte MARKER = 0x3F;

  private static final int HEADER_BYTES = 1 + Float.BYTES;

  private DelayHeader() {}

  /** Takes ownership of {@code packet}. */
  static DatagramPacket prepend(
      ByteBufAllocator allocator, DatagramPacket packet, double delayMillis) {
    if (delayMillis == 0) {
      return packet;
    }
    ByteBuf content = allocator.directBuffer(HEADER_BYTES + packet.content().readableBytes());
    content.writeByte(MARKER).writeFloat((float) delayMillis).writeBytes(packet.content());
    DatagramPacket result = packet.replace(content);
    packet.release();
    return result;
  }

  /** Consumes the header and returns its delay, or returns 0 if {@code content} has none. */
  static double readDelayMillis(ByteBuf content) {
    if (content.readableBytes() <= HEADER_BYTES
        || content.getByte(content.readerIndex()) != MARKER) {
      return 0;
    }
    float delayMillis = content.skipBytes(1).readFloat();
    return delayMillis > 0 ? Math.min(delayMillis, 60_000) : 0;
  }
}
