package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets all channels of a thread read into the same buffers. Netty's pool does not keep large
 * buffers that are rarely needed, so it would allocate and clear one for each packet.
 */
final class ReusedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Must exceed the batch size below which a UDP socket pauses its reads. */
  private static final int MAX_READS_PER_TURN = 64;

  private final int maxBufferCount;
  private final FastThreadLocal<List<ByteBuf>> threadBuffers =
      new FastThreadLocal<>() {
        @Override
        protected List<ByteBuf> initialValue() {
          return new ArrayList<>();
        }

        @Override
        protected void onRemoval(List<ByteBuf> buffers) {
          buffers.forEach(ByteBuf::release);
        }
      };

  /** Epoll delivers each packet before the next read; NIO delivers none until the turn's end. */
  ReusedReadBuffer(boolean isEpoll) {
    super(MAX_READS_PER_TURN);
    maxBufferCount = isEpoll ? 1 : MAX_READS_PER_TURN;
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
        return getFreeBuffer().retain().clear();
      }
    };
  }

  private ByteBuf getFreeBuffer() {
    List<ByteBuf> buffers = threadBuffers.get();
    for (int index = 0; index < buffers.size(); index++) {
      if (buffers.get(index).refCnt() == 1) {
        return buffers.get(index);
      }
    }
    if (buffers.size() == maxBufferCount) {
      buffers.remove(0).release(); // Handlers still hold all of them.
    }
    ByteBuf buffer = Unpooled.directBuffer(BUFFER_BYTES);
    buffers.add(buffer);
    return buffer;
  }
}
