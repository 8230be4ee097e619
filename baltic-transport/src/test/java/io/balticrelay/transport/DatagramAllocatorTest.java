package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatagramAllocatorTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 1536, 1537, 65_536})
  void reusesBuffersButNoneThatIsHeld(int byteCount) {
    DatagramAllocator allocator = new DatagramAllocator();
    Random random = new Random(1);
    Set<ByteBuf> distinctBuffers = Collections.newSetFromMap(new IdentityHashMap<>());
    List<ByteBuf> heldSlices = new ArrayList<>();
    List<Integer> expectedValues = new ArrayList<>();

    for (int value = 0; value < 2000; value++) {
      ByteBuf buffer = allocator.directBuffer(byteCount);
      assertThat(buffer.writableBytes()).isGreaterThanOrEqualTo(byteCount);
      distinctBuffers.add(buffer);
      heldSlices.add(buffer.writeInt(value).readRetainedSlice(Integer.BYTES));
      expectedValues.add(value);
      buffer.release();
      if (heldSlices.size() > 8) {
        int index = random.nextInt(2);
        assertThat(heldSlices.get(index).readInt()).isEqualTo(expectedValues.remove(index));
        heldSlices.remove(index).release();
      }
    }

    assertThat(distinctBuffers.size()).isLessThan(32);
  }
}
