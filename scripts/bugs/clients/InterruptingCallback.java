import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import java.util.concurrent.CompletableFuture;

/** Reads two batches. The callback of the first restores the interrupt flag of its thread. */
public final class InterruptingCallback {
  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).setOffline(true).start();
        Subscription subscription = node.subscribe(ClientSupport.CHANNEL, Cursor.START)) {
      subscription.setMaxBatchBytes(0);
      Thread mainThread = Thread.currentThread();
      CompletableFuture<String> outcome =
          subscription
              .readNext(Cursor.START)
              .thenCompose(
                  messages -> {
                    if (!ClientSupport.IS_CONTROL && Thread.currentThread() != mainThread) {
                      Thread.currentThread().interrupt();
                    }
                    return subscription.readNext(messages.get(messages.size() - 1).cursor());
                  })
              .handle((messages, failure) -> failure == null ? "completed" : failure.toString());
      ClientSupport.pollCondition(outcome::isDone, 20);
      ClientSupport.printValue("outcome", outcome.getNow("pending"));
      ClientSupport.printValue("failureCount", node.getStatus().join().storage().failureCount());
    }
  }
}
