import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Lets a read time out, and prints the outcome of the next one. The third argument is the case. */
public final class ReadAfterTimeout {
  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).start();
        Subscription subscription = node.subscribe(ClientSupport.CHANNEL, Cursor.START)) {
      ClientSupport.waitUntilCaughtUp(node);
      boolean usesAnyOf = arguments[2].equals("anyOf");
      CompletableFuture<?> read = subscription.readNext(Cursor.START);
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
              usesAnyOf ? subscription.readNext(Cursor.START) : readAvailable(subscription), 5));
    }
  }

  /** Reads with a cursor, and then repeats the scenario with the blocking reads. */
  private static CompletableFuture<?> readAvailable(Subscription subscription) {
    return subscription
        .readAvailable(Cursor.START)
        .thenRunAsync(
            () -> {
              try {
                subscription.readNext().get(1, TimeUnit.SECONDS);
              } catch (TimeoutException e) {
                subscription.readAvailable().join();
              } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException(e);
              }
            });
  }
}
