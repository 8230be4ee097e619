import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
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
        List<Long> sequences = new CopyOnWriteArrayList<>();
        try (Subscription subscription = node.subscribe(pattern, Cursor.START)) {
          for (int index = 0; index < POST_COUNT; index++) {
            for (int pollCount = 0; pollCount < 2 && !ClientSupport.IS_CONTROL; pollCount++) {
              pollMessages(pattern, subscription, sequences, 100);
            }
            node.postMessage(pattern, new byte[1]).saved().join();
            ClientSupport.sleepMillis(300);
            pollMessages(pattern, subscription, sequences, 2_000);
          }
        }
        ClientSupport.printValue("sequences", sequences);
      }
    }
  }

  private static void pollMessages(
      String pattern, Subscription subscription, List<Long> sequences, int timeoutMillis)
      throws Exception {
    try {
      switch (pattern) {
        case "consumer-get" ->
            subscription
                .readNext()
                .thenAccept(messages -> sequences.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "consumer-chain-timeout" ->
            subscription
                .readNext()
                .thenAccept(messages -> sequences.addAll(decodeMessages(messages)))
                .exceptionally(failure -> null)
                .orTimeout(timeoutMillis, MILLISECONDS)
                .join();
        case "accept-either" ->
            subscription
                .readNext()
                .acceptEither(
                    new CompletableFuture<>(),
                    messages -> sequences.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "when-complete" ->
            subscription
                .readNext()
                .whenComplete((messages, failure) -> sequences.addAll(decodeMessages(messages)))
                .get(timeoutMillis, MILLISECONDS);
        case "composed-function" ->
            sequences.addAll(
                CompletableFuture.completedFuture(subscription)
                    .thenCompose(Subscription::readNext)
                    .thenApply(PollingReads::decodeMessages)
                    .get(timeoutMillis, MILLISECONDS));
        case "either-argument" ->
            sequences.addAll(
                new CompletableFuture<List<Message>>()
                    .applyToEither(subscription.readNext(), PollingReads::decodeMessages)
                    .get(timeoutMillis, MILLISECONDS));
        case "all-of-stage" -> {
          CompletableFuture<List<Long>> stage =
              subscription.readNext().thenApply(PollingReads::decodeMessages);
          CompletableFuture.allOf(stage).get(timeoutMillis, MILLISECONDS);
          sequences.addAll(stage.join());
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

  private static List<Long> decodeMessages(List<Message> messages) {
    return messages.stream().map(Message::sequence).toList();
  }
}
