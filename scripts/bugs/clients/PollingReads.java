import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/**
 * For each command, a read pattern, posts three messages and prints the sequence numbers that the
 * pattern receives. Two polls time out before each post, except in the control.
 */
public final class PollingReads {
  private static final int POST_COUNT = 3;

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).start()) {
      for (String pattern; (pattern = ClientSupport.readCommand()) != null; ) {
        node.followChannel(pattern).join();
        ProcessedMessages processed = new ProcessedMessages();
        try (Subscription subscription = node.subscribe(pattern, Cursor.START)) {
          for (int index = 0; index < POST_COUNT; index++) {
            for (int pollCount = 0; pollCount < 2 && !ClientSupport.IS_CONTROL; pollCount++) {
              pollMessages(pattern, subscription, processed, 100);
            }
            node.postMessage(pattern, new byte[1]).saved().join();
            ClientSupport.sleepMillis(300);
            pollMessages(pattern, subscription, processed, 2_000);
          }
        }
        ClientSupport.printValue("sequences", processed.listNumbers(Message::sequence));
      }
    }
  }

  private static void pollMessages(
      String pattern, Subscription subscription, ProcessedMessages processed, int timeoutMillis)
      throws Exception {
    Cursor cursor = processed.getCursor(pattern);
    try {
      switch (pattern) {
        case "consumer-get" ->
            subscription
                .readNext(cursor)
                .thenAccept(messages -> processed.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "consumer-chain-timeout" ->
            subscription
                .readNext(cursor)
                .thenAccept(messages -> processed.addAll(decodeMessages(messages)))
                .exceptionally(failure -> null)
                .orTimeout(timeoutMillis, MILLISECONDS)
                .join();
        case "accept-either" ->
            subscription
                .readNext(cursor)
                .acceptEither(
                    new CompletableFuture<>(),
                    messages -> processed.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "when-complete" ->
            subscription
                .readNext(cursor)
                .whenComplete((messages, failure) -> processed.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "composed-function" ->
            processed.addAll(
                CompletableFuture.completedFuture(subscription)
                    .thenCompose(source -> source.readNext(cursor))
                    .thenApply(PollingReads::decodeMessages)
                    .get(timeoutMillis, MILLISECONDS));
        case "either-argument" ->
            processed.addAll(
                new CompletableFuture<List<Message>>()
                    .applyToEither(subscription.readNext(cursor), PollingReads::decodeMessages)
                    .get(timeoutMillis, MILLISECONDS));
        case "all-of-stage" -> {
          CompletableFuture<List<Message>> stage =
              subscription.readNext(cursor).thenApply(PollingReads::decodeMessages);
          CompletableFuture.allOf(stage).get(timeoutMillis, MILLISECONDS);
          processed.addAll(stage.join());
        }
        default -> throw new IllegalArgumentException("unknown pattern " + pattern);
      }
    } catch (TimeoutException e) {
      // The caller polls again.
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TimeoutException)) {
        throw e;
      }
    }
  }

  private static List<Message> decodeMessages(List<Message> messages) {
    return messages.stream().toList();
  }
}
