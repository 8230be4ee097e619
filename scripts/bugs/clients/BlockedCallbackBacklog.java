import io.balticrelay.node.BalticNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Times a call through {@code allOf} after an outage, while each post's callback blocks. */
public final class BlockedCallbackBacklog {
  private static final int POST_COUNT = 600;
  private static final int BLOCK_MILLIS = ClientSupport.IS_CONTROL ? 0 : 60_000;

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).setOffline(true).start();
    for (int index = 0; index < POST_COUNT; index++) {
      node.postMessage(ClientSupport.CHANNEL, new byte[10])
          .saved()
          .thenRun(() -> ClientSupport.sleepMillis(BLOCK_MILLIS));
    }
    node.postMessage(ClientSupport.CHANNEL, new byte[10]).stored().join();
    node.connect().join();
    node.postMessage(ClientSupport.CHANNEL, new byte[10]).saved().join();
    long startNanos = System.nanoTime();
    CompletableFuture.allOf(node.getStatus()).join();
    ClientSupport.printValue(
        "delayMillis", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    System.exit(0);
  }
}
