package io.balticrelay.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.Zstd;
import io.balticrelay.testbed.workload.generator.GeneratorOptions;
import io.balticrelay.testbed.workload.generator.WorkloadGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PayloadsTest {
  @Property(tries = 200, seed = "1")
  void matchesOnlyUnchangedBytes(
      @ForAll PayloadKind kind,
      @ForAll long postId,
      @ForAll @IntRange(min = 1, max = 100) int size,
      @ForAll @IntRange int position) {
    byte[] payload = kind.createPayload(postId, size);
    assertThat(kind.matchesPayload(postId, ByteBuffer.wrap(payload))).isTrue();
    payload[position % size] ^= 1;
    assertThat(kind.matchesPayload(postId, ByteBuffer.wrap(payload))).isFalse();
  }

  @Property(tries = 200, seed = "1")
  void recoversTheMessageFromItsPostId(
      @ForAll long seed, @ForAll @IntRange int channel, @ForAll @IntRange int index) {
    PostIds ids = new PostIds(seed);
    assertThat(ids.getChannel(ids.getPostId(channel, index))).isEqualTo(channel);
    assertThat(ids.getMessageIndex(ids.getPostId(channel, index))).isEqualTo(index);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1_024, 60_000})
  void textIsJson(int size) throws IOException {
    assertThat(new ObjectMapper().readTree(PayloadKind.TEXT.createPayload(7, size)).has("text"))
        .isTrue();
  }

  /** The bounds keep a workload from flattering compression. */
  @ParameterizedTest
  @ValueSource(strings = {"steady", "field"})
  void textCompressesNoBetterThanRealMessages(String name) {
    ChannelMessages messages =
        WorkloadGenerator.generateWorkload(name, GeneratorOptions.of(20, 1)).getMessages(0);
    List<byte[]> payloads =
        IntStream.range(0, 8_000)
            .mapToObj(
                index ->
                    PayloadKind.TEXT.createPayload(
                        messages.getPostId(index), messages.getSize(index)))
            .toList();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    payloads.forEach(output::writeBytes);
    byte[] whole = output.toByteArray();
    int blockBytes = 128 * 1_024;
    List<byte[]> blocks =
        IntStream.range(0, whole.length / blockBytes)
            .mapToObj(
                index -> Arrays.copyOfRange(whole, index * blockBytes, (index + 1) * blockBytes))
            .toList();

    assertThat(computeRatio(payloads)).isLessThanOrEqualTo(1.6);
    assertThat(computeRatio(blocks)).isBetween(3.3, 3.6);
    assertThat(computeRatio(List.of(whole))).isLessThanOrEqualTo(4);
  }

  private static double computeRatio(List<byte[]> blocks) {
    return (double) blocks.stream().mapToInt(block -> block.length).sum()
        / blocks.stream().mapToInt(block -> Zstd.compress(block, 3).length).sum();
  }
}
