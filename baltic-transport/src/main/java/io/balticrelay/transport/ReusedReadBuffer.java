package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Lets all channels of a thread read into the same buffers. Netty's pool does not keep large
 * buffers that are rarely needed, so it would allocate and clear one for each packet.
 */
final class ReusedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Must exceed the batch size below which a UDP socket pauses its reads. */
  private static final int MAX_READS_PER_TURN = 64;

  private final BufferRing ring;

  /** Epoll delivers each packet before the next read; NIO delivers none until the turn's end. */
  ReusedReadBuffer(boolean isEpoll) {
    super(MAX_READS_PER_TURN);
    ring = new BufferRing(BUFFER_BYTES, isEpoll ? 1 : MAX_READS_PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BUFFER_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return ring.allocateBuffer();
      }
    };
  }
}
