import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * Posts twice in each of two channels, and prints what a polled {@code acceptEither} of both reads
 * receives. Two polls time out before each post, except in the control.
 */
public final class EitherPolls {
  private static final ProcessedMessages RECEIVED = new ProcessedMessages();

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node =
            ClientSupport.createBuilder(arguments).addChannel("jobs").addChannel("chat").start();
        Subscription first = node.subscribe("jobs", Cursor.START);
        Subscription second = node.subscribe("chat", Cursor.START)) {
      for (String channel : List.of("jobs", "chat", "jobs", "chat")) {
        for (int pollCount = 0; pollCount < 2 && !ClientSupport.IS_CONTROL; pollCount++) {
          pollMessages(first, second, 100);
        }
        node.postMessage(channel, new byte[1]).saved().join();
        ClientSupport.sleepMillis(300);
        pollMessages(first, second, 2_000);
      }
      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::sequence));
    }
  }

  private static void pollMessages(Subscription first, Subscription second, int timeoutMillis)
      throws Exception {
    try {
      first
          .readNext(RECEIVED.getCursor("jobs"))
          .acceptEither(second.readNext(RECEIVED.getCursor("chat")), RECEIVED::addAll)
          .get(timeoutMillis, MILLISECONDS);
    } catch (TimeoutException e) {
      // The caller polls again.
    }
  }
}
