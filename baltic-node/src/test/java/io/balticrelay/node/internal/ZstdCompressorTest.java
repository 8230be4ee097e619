package io.balticrelay.node.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdCompressorTest {
  private final ZstdCompressor compressor = new ZstdCompressor();

  private static List<MessageRange> createRanges(int postCount, IntFunction<byte[]> payloads) {
    List<Post> posts = new ArrayList<>();
    for (int index = 0; index < postCount; index++) {
      posts.add(new Post(index, ByteBuffer.wrap(payloads.apply(index))));
    }
    return List.of(
        new MessageRange(
            new MemberId(7), 2, Hash.ZERO, null, posts, new byte[Credential.SIGNATURE_BYTES]));
  }

  @Test
  void restoresCompressedText() {
    List<MessageRange> ranges =
        createRanges(
            100,
            index ->
                ("{\"unit\":" + index + ",\"state\":\"ready\"}").getBytes(StandardCharsets.UTF_8));

    RangeCompressor.Block block = compressor.compressRanges(ranges);

    assertThat(block.getBytes().remaining()).isLessThan(ranges.get(0).getPayloadBytes() / 3);
    assertThat(compressor.decompressRanges(block).get(0).posts()).isEqualTo(ranges.get(0).posts());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 6, 100, 1024})
  void leavesRandomPayloadsUncompressed(int payloadBytes) {
    Random random = new Random(payloadBytes);
    for (int trial = 0; trial < 100; trial++) {
      List<MessageRange> ranges =
          createRanges(
              100,
              index -> {
                byte[] payload = new byte[payloadBytes];
                random.nextBytes(payload);
                return payload;
              });
      assertThat(compressor.compressRanges(ranges)).isNull();
    }
  }

  @Test
  void rejectsBlockThatExpandsBeyondTheFrameLimit() {
    ByteBuffer compressed = ByteBuffer.wrap(Zstd.compress(new byte[Frame.MAX_BYTES + 1]));

    assertThatThrownBy(() -> compressor.decompressRanges(() -> compressed))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("decompressedBytes");
  }

  @Test
  void rejectsEveryTruncatedBlock() {
    ByteBuffer compressed =
        compressor.compressRanges(createRanges(10, index -> new byte[100])).getBytes();

    for (int length = 0; length < compressed.remaining(); length++) {
      ByteBuffer prefix = compressed.slice(0, length);
      assertThatThrownBy(() -> compressor.decompressRanges(() -> prefix))
          .isInstanceOf(MalformedDataException.class);
    }
  }
}
