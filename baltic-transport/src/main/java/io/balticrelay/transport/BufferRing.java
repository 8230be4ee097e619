package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;

/**
 * Each thread's direct buffers of one size, for users that release them in about the order of their
 * allocation. The ring keeps one reference to each buffer, and reuses those that have no other.
 */
final class BufferRing extends FastThreadLocal<ArrayDeque<ByteBuf>> {
  final int bufferBytes;
  private final int maxBufferCount;

  BufferRing(int bufferBytes, int maxBufferCount) {
    this.bufferBytes = bufferBytes;
    this.maxBufferCount = maxBufferCount;
  }

  @Override
  protected ArrayDeque<ByteBuf> initialValue() {
    return new ArrayDeque<>();
  }

  @Override
  protected void onRemoval(ArrayDeque<ByteBuf> buffers) {
    buffers.forEach(ByteBuf::release);
  }

  /** Returns an empty buffer, which the caller must release. */
  ByteBuf allocateBuffer() {
    ArrayDeque<ByteBuf> buffers = get();
    if (!buffers.isEmpty() && buffers.getFirst().refCnt() == 1) {
      buffers.add(buffers.remove());
    } else {
      if (buffers.size() == maxBufferCount) {
        buffers.remove().release();
      }
      buffers.add(Unpooled.directBuffer(bufferBytes));
    }
    return buffers.getLast().retain().clear();
  }
}
