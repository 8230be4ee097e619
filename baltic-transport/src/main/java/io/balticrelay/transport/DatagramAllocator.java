package io.balticrelay.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The buffers of UDP sockets. Netty's pool runs far more code for each buffer, which a new process
 * must compile, and which one that wakes for a packet finds in no cache
 * (journal/decisions/transport-cpu.md).
 */
final class DatagramAllocator extends AbstractByteBufAllocator {
  /** For a packet, a paced burst, and the largest datagram. */
  private final BufferRing[] rings = {
    new BufferRing(1536, 1024), new BufferRing(24 << 10, 64), new BufferRing(64 << 10, 32)
  };

  DatagramAllocator() {
    super(/* preferDirect= */ true);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    for (BufferRing ring : rings) {
      if (initialCapacity <= ring.bufferBytes) {
        return ring.allocateBuffer();
      }
    }
    return Unpooled.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return Unpooled.buffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
