import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Reads through composed futures, and prints each received message as CHANNEL/OFFSET. Messages
 * arrive between the first read and the second. The third argument is the case.
 */
public final class ComposedReads {
  private static final String OTHER_CHANNEL = "yard";
  private static final int TIMEOUT_MILLIS = 500;
  private static final int READ_COUNT = 8;

  private static final ProcessedMessages RECEIVED = new ProcessedMessages();

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node =
            ClientSupport.createBuilder(arguments).addChannel(OTHER_CHANNEL).start();
        Subscription first = node.subscribe(ClientSupport.CHANNEL, Cursor.START);
        Subscription second = node.subscribe(OTHER_CHANNEL, Cursor.START)) {
      ClientSupport.waitUntilCaughtUp(node);
      for (int index = 0; index < READ_COUNT; index++) {
        boolean shouldPost = index == 0 || index == READ_COUNT / 2;
        Runnable work = shouldPost ? () -> postMessages(node) : () -> {};
        switch (arguments[2]) {
          case "select" -> readEither(first, second, work);
          case "timer" -> readWithTimer(first, work);
          case "stage" -> readWithStageTimeout(first, work);
          case "poll" -> readAfterPoll(first, work);
          default -> throw new IllegalArgumentException("unknown case " + arguments[2]);
        }
      }
      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::offset));
    }
  }

  private static void postMessages(BalticNode node) {
    node.postMessage(ClientSupport.CHANNEL, new byte[1]).saved().join();
    node.postMessage(OTHER_CHANNEL, new byte[1]).saved().join();
    ClientSupport.sleepMillis(TIMEOUT_MILLIS);
  }

  private static void readEither(Subscription first, Subscription second, Runnable work)
      throws Exception {
    if (ClientSupport.IS_CONTROL) {
      awaitMessages(readFirstChannel(first));
      awaitMessages(readOtherChannel(second));
    } else {
      awaitMessages(CompletableFuture.anyOf(readFirstChannel(first), readOtherChannel(second)));
    }
    work.run();
  }

  private static void readWithTimer(Subscription subscription, Runnable work) throws Exception {
    CompletableFuture<List<Message>> timer = new CompletableFuture<>();
    if (!ClientSupport.IS_CONTROL) {
      timer.completeOnTimeout(List.of(), TIMEOUT_MILLIS / 2, MILLISECONDS);
    }
    awaitMessages(CompletableFuture.anyOf(readFirstChannel(subscription), timer));
    work.run();
  }

  private static void readWithStageTimeout(Subscription subscription, Runnable work) {
    CompletableFuture<List<Message>> read = readFirstChannel(subscription);
    CompletableFuture<Void> stage = read.thenAccept(ComposedReads::recordMessages);
    (ClientSupport.IS_CONTROL ? read : stage).orTimeout(TIMEOUT_MILLIS, MILLISECONDS);
    stage.exceptionally(failure -> null).join();
    work.run();
  }

  private static void readAfterPoll(Subscription subscription, Runnable work) throws Exception {
    CompletableFuture<List<Message>> read = readFirstChannel(subscription);
    boolean hasMessages = awaitMessages(read);
    work.run();
    if (!hasMessages) {
      CompletableFuture<Void> shutdown = new CompletableFuture<>();
      awaitMessages(ClientSupport.IS_CONTROL ? read : CompletableFuture.anyOf(read, shutdown));
    }
  }

  private static CompletableFuture<List<Message>> readFirstChannel(Subscription subscription) {
    return subscription.readNext(RECEIVED.getCursor(ClientSupport.CHANNEL));
  }

  private static CompletableFuture<List<Message>> readOtherChannel(Subscription subscription) {
    return subscription.readNext(RECEIVED.getCursor(OTHER_CHANNEL));
  }

  /** Returns false after a timeout. */
  private static boolean awaitMessages(CompletableFuture<?> future)
      throws InterruptedException, ExecutionException {
    try {
      recordMessages((List<?>) future.get(TIMEOUT_MILLIS, MILLISECONDS));
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  private static void recordMessages(List<?> messages) {
    RECEIVED.addAll(messages.stream().map(Message.class::cast).toList());
  }
}
