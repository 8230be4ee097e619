package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReusedReadBufferTest {
  @Test
  void reusesAllBuffersOfAnNioTurn() {
    ReusedReadBuffer allocator = new ReusedReadBuffer(/* isEpoll= */ false, () -> 0);
    List<ByteBuf> firstTurn = allocateBuffers(allocator, allocator.maxMessagesPerRead());
    firstTurn.forEach(ByteBuf::release);

    List<ByteBuf> secondTurn = allocateBuffers(allocator, firstTurn.size());

    for (int index = 0; index < firstTurn.size(); index++) {
      assertThat(secondTurn.get(index)).isSameAs(firstTurn.get(index));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverOverwritesBufferThatHandlerHolds(boolean isEpoll) {
    List<ByteBuf> buffers = allocateBuffers(new ReusedReadBuffer(isEpoll, () -> 0), 100);

    for (int index = 0; index < buffers.size(); index++) {
      assertThat(buffers.get(index).readInt()).isEqualTo(index);
    }
    assertThat(buffers.get(0).release()).as("an evicted buffer is freed").isTrue();
  }

  @Test
  void drainsTheSocketOnlyAfterASlowTurn() {
    AtomicLong nanos = new AtomicLong();
    ExtendedHandle handle = new ReusedReadBuffer(/* isEpoll= */ true, nanos::get).newHandle();

    nanos.addAndGet(1_000_000_000);
    assertThat(countReads(handle)).isEqualTo(2048);
    nanos.addAndGet(10_000_000);
    assertThat(countReads(handle)).isEqualTo(64);
  }

  /** Returns the reads of one turn on a socket that is never empty. */
  private static int countReads(ExtendedHandle handle) {
    handle.reset(new EmbeddedChannel().config());
    int readCount = 0;
    do {
      handle.lastBytesRead(1);
      handle.incMessagesRead(1);
      readCount++;
    } while (handle.continueReading(() -> true));
    return readCount;
  }

  private static List<ByteBuf> allocateBuffers(ReusedReadBuffer allocator, int count) {
    List<ByteBuf> buffers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      buffers.add(allocator.newHandle().allocate(ByteBufAllocator.DEFAULT).writeInt(index));
    }
    return buffers;
  }
}
