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
 * Reads through a first stage of {@code readNext} until a line arrives on standard input, and
 * prints each received message as CHANNEL/OFFSET. The third argument is the case.
 */
public final class EitherReads {
  private static final String OTHER_CHANNEL = "yard";
  private static final int WORK_MILLIS = 300;

  private static final ProcessedMessages RECEIVED = new ProcessedMessages();

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node =
            ClientSupport.createBuilder(arguments).addChannel(OTHER_CHANNEL).start();
        Subscription first = node.subscribe(ClientSupport.CHANNEL, Cursor.START);
        Subscription second = node.subscribe(OTHER_CHANNEL, Cursor.START)) {
      ClientSupport.waitUntilCaughtUp(node);
      Thread reader =
          new Thread(
              () -> {
                while (true) {
                  switch (arguments[2]) {
                    case "either" -> readEither(first, second);
                    case "decode" -> pollDecoded(first);
                    default -> throw new IllegalArgumentException("unknown case " + arguments[2]);
                  }
                }
              });
      reader.setDaemon(true);
      reader.start();
      ClientSupport.printValue("ready", true);
      ClientSupport.readCommand();
      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::offset));
    }
  }

  @SuppressWarnings("unchecked")
  private static void readEither(Subscription first, Subscription second) {
    if (ClientSupport.IS_CONTROL) {
      CompletableFuture.anyOf(readFirstChannel(first), readOtherChannel(second))
          .thenAccept(messages -> storeMessages((List<Message>) messages))
          .join();
    } else {
      readFirstChannel(first).acceptEither(readOtherChannel(second), EitherReads::storeMessages).join();
    }
  }

  private static void pollDecoded(Subscription subscription) {
    try {
      RECEIVED.addAll(
          ClientSupport.IS_CONTROL
              ? decodeMessages(subscription.readNext().get(50, MILLISECONDS))
              : readFirstChannel(subscription)
                  .thenApply(EitherReads::decodeMessages)
                  .get(50, MILLISECONDS));
    } catch (TimeoutException e) {
      ClientSupport.sleepMillis(WORK_MILLIS);
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  private static CompletableFuture<List<Message>> readFirstChannel(Subscription subscription) {
    return subscription.readNext(RECEIVED.getCursor(ClientSupport.CHANNEL));
  }

  private static CompletableFuture<List<Message>> readOtherChannel(Subscription subscription) {
    return subscription.readNext(RECEIVED.getCursor(OTHER_CHANNEL));
  }

  /** Takes as long as a slow database write. */
  private static void storeMessages(List<Message> messages) {
    RECEIVED.addAll(decodeMessages(messages));
    ClientSupport.sleepMillis(WORK_MILLIS);
  }

  private static List<Message> decodeMessages(List<Message> messages) {
    return messages.stream().toList();
  }
}
