package io.balticrelay.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PayloadsTest {
  @Property(tries = 200, seed = "1")
  void matchesOnlyUnchangedBytes(
      @ForAll long postId,
      @ForAll @IntRange(min = 1, max = 100) int size,
      @ForAll @IntRange int position) {
    byte[] payload = Payloads.createPayload(postId, size);
    assertThat(Payloads.matchesPayload(postId, ByteBuffer.wrap(payload))).isTrue();
    payload[position % size] ^= 1;
    assertThat(Payloads.matchesPayload(postId, ByteBuffer.wrap(payload))).isFalse();
  }

  @Property(tries = 200, seed = "1")
  void recoversTheMessageFromItsPostId(
      @ForAll long seed, @ForAll @IntRange int channel, @ForAll @IntRange int index) {
    PostIds ids = new PostIds(seed);
    assertThat(ids.getChannel(ids.getPostId(channel, index))).isEqualTo(channel);
    assertThat(ids.getMessageIndex(ids.getPostId(channel, index))).isEqualTo(index);
  }
}
