package io.balticrelay.protocol.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeResultTest {
  private static final MemberId AUTHOR = new MemberId(1);
  private static final int MAX_BYTES = 64 * 1024;

  @Test
  void limitCountsHeaders() {
    List<Dependency> dependencies =
        IntStream.range(0, 500)
            .mapToObj(index -> new Dependency(ChannelId.fromName("job" + index), 1, index))
            .toList();
    Post post = new Post(1, new MessageHeader(1, 1, dependencies), ByteBuffer.allocate(20));
    RangeQuery query = new RangeQuery(new FeedPosition(AUTHOR, 1_000, Hash.ZERO), 2, 1_000);

    List<MessageRange> ranges =
        RangeResult.collectResults(List.of(query), MAX_BYTES, next -> createResult(next, post))
            .get(0)
            .ranges();

    int rangeBytes = WireWriter.countBytes(ranges.get(0)::writeTo);
    assertThat(ranges.size() * rangeBytes).isBetween(MAX_BYTES, MAX_BYTES + rangeBytes);
  }

  private static RangeResult createResult(RangeQuery query, Post post) {
    MessageRange range =
        new MessageRange(
            AUTHOR, query.firstSequence(), Hash.ZERO, null, List.of(post), new byte[64]);
    return new RangeResult(ReadStatus.OK, List.of(range));
  }
}
