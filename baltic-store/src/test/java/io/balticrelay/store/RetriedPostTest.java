package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A keyed post of release 0.1.0, and its retry, which has another id. */
class RetriedPostTest extends SmallStoreFixture {
  private final TestMessage original = TestMessage.create(CAROL, null, 77, 20);

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void deliversOnlyFirstCopy(boolean isForked, boolean isRetryFirst) throws IOException {
    TestMessage retry =
        TestMessage.create(
            CAROL, isForked ? null : original, createRetry(original.post().payload()));
    TestMessage first = isRetryFirst ? retry : original;
    TestMessage second = isRetryFirst ? original : retry;
    store.appendSingly(List.of(first));
    store.restartStore();

    store.appendSingly(List.of(second));

    ChannelReader reader = store.getReader();
    assertThat(reader.read(0, 9, 999))
        .extracting(StoredMessage::postId)
        .containsExactly(first.post().id());
    assertThat(reader.readHistory(null, 9, 999).messages())
        .extracting(StoredMessage::postId)
        .containsExactly(first.post().id());
    assertThat(Collections.max(reader.findOffsets(CAROL, 1, second.post().getTag()))).isEqualTo(1);
  }

  @Test
  void deliversAnotherPayloadWithSameKey() {
    store.appendSingly(
        List.of(
            original, TestMessage.create(CAROL, original, createRetry(ByteBuffer.allocate(3)))));

    assertThat(store.getReader().read(0, 9, 999)).hasSize(2);
  }

  @Test
  void deliversOnlyOriginalIfRetryIsInSameRange() {
    store.appendChain(
        List.of(
            original, TestMessage.create(CAROL, original, createRetry(original.post().payload()))));

    assertThat(store.syncStore()).isNull();
    assertThat(store.getReader().read(0, 9, 999)).hasSize(1);
  }

  private Post createRetry(ByteBuffer payload) {
    long keyHash = original.post().id();
    MessageHeader header =
        new MessageHeader(5, 5, List.of(), 0, HeaderExtension.createKeyHeader(keyHash).extension());
    return new Post(new Post(keyHash, payload).getRetryId(), header, payload);
  }
}
