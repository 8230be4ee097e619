package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.LongSupplier;

/**
 * Lets all channels of a thread read into the same buffers. Netty's pool does not keep large
 * buffers that are rarely needed, so it would allocate and clear one for each packet.
 */
final class ReusedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Must exceed the batch size below which a UDP socket pauses its reads. */
  private static final int MAX_READS_PER_TURN = 64;

  /**
   * Each turn of the event loop also runs all due timers. After a slow turn the socket is therefore
   * drained, so that no timer takes a packet that waits in it for lost.
   */
  private static final int MAX_READS_AFTER_SLOW_TURN = 2048;

  private static final long SLOW_TURN_NANOS = 100_000_000;

  private final BufferRing ring;
  private final boolean isEpoll;
  private final LongSupplier nanoClock;

  /** Epoll delivers each packet before the next read; NIO delivers none until the turn's end. */
  ReusedReadBuffer(boolean isEpoll, LongSupplier nanoClock) {
    super(MAX_READS_PER_TURN);
    this.isEpoll = isEpoll;
    this.nanoClock = nanoClock;
    ring = new BufferRing(BUFFER_BYTES, isEpoll ? 1 : MAX_READS_PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private long turnStartNanos = nanoClock.getAsLong();

      @Override
      public void reset(ChannelConfig config) {
        long nowNanos = nanoClock.getAsLong();
        boolean isAfterSlowTurn = isEpoll && nowNanos - turnStartNanos > SLOW_TURN_NANOS;
        turnStartNanos = nowNanos;
        maxMessagesPerRead(isAfterSlowTurn ? MAX_READS_AFTER_SLOW_TURN : MAX_READS_PER_TURN);
        super.reset(config);
      }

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
