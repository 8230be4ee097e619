package io.balticrelay.node.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.LimitedExecutor;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DefaultSubscriptionTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LimitedExecutor executor = new LimitedExecutor(tasks::add, 1);
  private final DefaultSubscription subscription =
      new DefaultSubscription(
          this::readOneMessage,
          Cursor.START,
          executor,
          executor::submitTask,
          new ApplicationFutures(null, tasks::add),
          closed -> {});
  private long lastOffset = 1;
  private int readCount;

  @Test
  void readAtTheEndOfTheStreamWaitsForADelivery() {
    CompletableFuture<List<Message>> next = readAfter(readFirstMessage());

    assertThat(readCount).isEqualTo(1);

    deliverMessage();
    runTasks();

    assertThat(next).isCompletedWithValue(List.of(createMessage(2)));
  }

  @Test
  void deliveryBetweenTwoReadsIsNotMissed() {
    Cursor cursor = readFirstMessage();
    deliverMessage();

    assertThat(readAfter(cursor)).isCompletedWithValue(List.of(createMessage(2)));
  }

  @Test
  void remainingMessageNeedsNoDelivery() {
    lastOffset = 2;

    assertThat(readAfter(readFirstMessage())).isCompletedWithValue(List.of(createMessage(2)));
  }

  @Test
  void readFromAnEarlierCursorNeedsNoDelivery() {
    readFirstMessage();

    assertThat(readAfter(Cursor.START)).isCompletedWithValue(List.of(createMessage(1)));
  }

  @Test
  void readOfAvailableMessagesCompletesAtTheEndOfTheStream() {
    CompletableFuture<List<Message>> available = subscription.readAvailable(readFirstMessage());
    runTasks();

    assertThat(available).isCompletedWithValue(List.of());
  }

  private Cursor readFirstMessage() {
    assertThat(readAfter(Cursor.START)).isCompletedWithValue(List.of(createMessage(1)));
    return createMessage(1).cursor();
  }

  private CompletableFuture<List<Message>> readAfter(Cursor cursor) {
    CompletableFuture<List<Message>> batch = subscription.readNext(cursor);
    runTasks();
    return batch;
  }

  private void deliverMessage() {
    lastOffset++;
    subscription.onDelivery();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private MessageSource.Batch readOneMessage(
      Cursor cursor, int maxCount, int maxPayloadBytes, boolean includesBackfill) {
    readCount++;
    if (cursor.offset() == lastOffset) {
      return new MessageSource.Batch(List.of(), cursor, MessageSource.Remainder.NONE);
    }
    Message message = createMessage(cursor.offset() + 1);
    return new MessageSource.Batch(
        List.of(message),
        message.cursor(),
        message.offset() < lastOffset
            ? MessageSource.Remainder.AVAILABLE
            : MessageSource.Remainder.NONE);
  }

  private static Message createMessage(long offset) {
    return new Message(
        new Cursor(offset, 1),
        new MessageId(new MemberId(1), offset),
        offset,
        ByteBuffer.allocate(0),
        "",
        offset,
        null,
        false,
        null,
        false);
  }
}
