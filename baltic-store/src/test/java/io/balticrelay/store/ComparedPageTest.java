package io.balticrelay.store;

import static io.balticrelay.store.TestMessage.CAROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.store.record.StoredMessage;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComparedPageTest extends SmallStoreFixture {
  @Test
  void reportsNoCandidateAsStoredThatAnEvictionRemovesFromThePage() {
    List<TestMessage> feed = TestMessage.createTimedFeed(CAROL, 20);
    store.appendSingly(feed.subList(0, 10));
    long middlePosition = store.getLog().getAppendPosition();
    store.appendSingly(feed.subList(10, 20));
    assertThat(store.syncStore()).isNull();
    List<StoredMessage> messages = store.getReader().readHistory(null, 99, 99_999).messages();
    List<StoredMessage> oldestFirst =
        new AbstractList<>() {
          @Override
          public StoredMessage get(int index) {
            if (index == size() - 1) {
              store.pruneBefore(middlePosition);
            }
            return messages.get(size() - 1 - index);
          }

          @Override
          public int size() {
            return messages.size();
          }
        };

    ChannelReader.ComparedPage compared =
        store.getReader().compareHistory(null, 99, 99_999, oldestFirst);

    List<Long> pagedIds = compared.page().messages().stream().map(StoredMessage::postId).toList();
    assertThat(pagedIds).hasSizeBetween(10, 19);
    assertThat(compared.deliveredCandidates())
        .extracting(StoredMessage::postId)
        .containsExactlyInAnyOrderElementsOf(pagedIds);
  }
}
