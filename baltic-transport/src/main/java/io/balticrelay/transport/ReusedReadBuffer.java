package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Lets all channels of a thread read into one buffer. Netty's pool does not keep large buffers that
 * are rarely needed, so it would allocate and clear one for each packet.
 */
final class ReusedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READS_PER_TURN = 64;

  private final FastThreadLocal<ByteBuf> buffers =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(BUFFER_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  ReusedReadBuffer() {
    super(MAX_READS_PER_TURN);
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
        if (buffers.get().refCnt() > 1) {
          buffers.remove(); // A handler still holds the last packet.
        }
        return buffers.get().retain().clear();
      }
    };
  }
}
