package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReusedReadBufferTest {
  @Test
  void reusesAllBuffersOfAnNioTurn() {
    ReusedReadBuffer allocator = new ReusedReadBuffer(/* isEpoll= */ false);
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
    List<ByteBuf> buffers = allocateBuffers(new ReusedReadBuffer(isEpoll), 100);

    for (int index = 0; index < buffers.size(); index++) {
      assertThat(buffers.get(index).readInt()).isEqualTo(index);
    }
    assertThat(buffers.get(0).release()).as("an evicted buffer is freed").isTrue();
  }

  private static List<ByteBuf> allocateBuffers(ReusedReadBuffer allocator, int count) {
    List<ByteBuf> buffers = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      buffers.add(allocator.newHandle().allocate(ByteBufAllocator.DEFAULT).writeInt(index));
    }
    return buffers;
  }
}
