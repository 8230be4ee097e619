package io.balticrelay.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageHeaderTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private static byte[] encodeRange(List<Post> posts) {
    return WireWriter.encodeValue(
        new MessageRange(new MemberId(1), 2, Hash.ZERO, null, posts, new byte[64])::writeTo);
  }

  @Test
  void rangeKeepsAnyMixOfHeadersAndFormats() {
    Random random = new Random(1);
    for (int run = 0; run < 500; run++) {
      List<Post> posts = new ArrayList<>();
      for (int count = random.nextInt(10); count >= 0; count--) {
        List<Dependency> dependencies =
            random
                .longs(random.nextInt(12), 0, 5)
                .mapToObj(
                    id -> new Dependency(new ChannelId(id), drawClock(random), random.nextInt()))
                .toList();
        ByteString extension = ByteString.copyFrom(new byte[random.nextInt(3)]);
        MessageHeader header =
            new MessageHeader(
                drawClock(random), drawClock(random), dependencies, random.nextInt(3), extension);
        posts.add(
            new Post(
                random.nextLong(),
                random.nextInt(4) == 0 ? null : header,
                ByteBuffer.allocate(count)));
      }

      MessageRange decoded =
          WireReader.decodeValue(ByteBuffer.wrap(encodeRange(posts)), MessageRange::readFrom);

      assertThat(decoded.posts()).isEqualTo(posts);
    }
  }

  @Test
  void emptyFrontierIsEncodedOnceAndKeepsOtherFields() {
    MessageHeader plain = new MessageHeader(NOW_MILLIS, 7, List.of());
    MessageHeader first = completeFrontier(plain);
    MessageHeader keyed = completeFrontier(HeaderExtension.createKeyHeader(5));

    // Field 13, is_frontier_complete, with the value true.
    assertThat(first)
        .isEqualTo(new MessageHeader(NOW_MILLIS, 7, List.of(), 0, ByteString.fromHex("6801")));
    assertThat(completeFrontier(first).extension()).isSameAs(first.extension());
    assertThat(HeaderExtension.isFrontierComplete(keyed)).isTrue();
    assertThat(HeaderExtension.getKeyHash(keyed)).isEqualTo(5);
    assertThat(HeaderExtension.setFrontier(first, List.of(), List.of(), false)).isEqualTo(plain);
  }

  @Test
  void emptySaveStateReplacesTheEarlierOne() {
    Dependency unsaved = new Dependency(new ChannelId(1), 2, 3);
    MessageHeader plain = new MessageHeader(NOW_MILLIS, 7, List.of(unsaved));

    for (ByteString saveState :
        List.of(
            HeaderExtension.encodeSaveState(List.of(unsaved), 1, Map.of()),
            HeaderExtension.encodeSaveState(List.of(), 1, Map.of(unsaved.channel(), 1L)))) {
      MessageHeader header = HeaderExtension.setSaveState(plain, saveState);

      assertThat(header).isNotEqualTo(plain);
      assertThat(HeaderExtension.setSaveState(header, ByteString.EMPTY)).isEqualTo(plain);
    }
  }

  private static MessageHeader completeFrontier(MessageHeader header) {
    return HeaderExtension.setFrontier(
        HeaderExtension.setSaveState(
            header, HeaderExtension.encodeSaveState(List.of(), 0, Map.of())),
        List.of(),
        List.of(),
        true);
  }

  private static long drawClock(Random random) {
    return MessageHeader.MAX_CLOCK >>> random.nextInt(54);
  }

  @Test
  void usualHeaderInARangeTakesElevenBytesOrFewer() {
    List<Post> posts = new ArrayList<>();
    for (int index = 1; index <= 100; index++) {
      long timeMillis = NOW_MILLIS + 60_000L * index;
      List<Dependency> dependencies =
          List.of(new Dependency(new ChannelId(index % 2), index, index));
      posts.add(
          new Post(
              index,
              new MessageHeader(timeMillis, timeMillis, dependencies),
              ByteBuffer.allocate(0)));
    }

    int plainBytes = encodeRange(posts.stream().map(post -> post.withHeader(null)).toList()).length;

    assertThat(encodeRange(posts).length - plainBytes).isLessThan(10 * posts.size());
  }
}
