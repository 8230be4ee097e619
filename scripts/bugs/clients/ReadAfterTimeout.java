import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lets a read time out, and prints the outcome of the next one. The third argument is the case. */
public final class ReadAfterTimeout {
  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).start();
        Subscription subscription = node.subscribe(ClientSupport.CHANNEL, Cursor.START)) {
      ClientSupport.waitUntilCaughtUp(node);
      boolean usesAnyOf = arguments[2].equals("anyOf");
      CompletableFuture<?> read = subscription.readNext();
      CompletableFuture<Void> shutdown = new CompletableFuture<>();
      try {
        (usesAnyOf ? CompletableFuture.anyOf(read, shutdown) : read).get(1, TimeUnit.SECONDS);
      } catch (TimeoutException e) {
        if (ClientSupport.IS_CONTROL) {
          read.cancel(false);
        }
      }
      if (usesAnyOf) {
        node.postMessage(ClientSupport.CHANNEL, new byte[1]).saved().join();
        node.awaitMessageCount(ClientSupport.CHANNEL, 1).join();
        ClientSupport.sleepMillis(500);
      }
      ClientSupport.printValue(
          "outcome",
          ClientSupport.awaitOutcome(
              usesAnyOf ? subscription.readNext() : subscription.readAvailable(), 5));
    }
  }
}
