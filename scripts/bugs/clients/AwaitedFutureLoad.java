import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.HistoryQuery;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Threads wait for history pages with a slow stage, while a post's callback is due. */
public final class AwaitedFutureLoad {
  private static final int THREAD_COUNT = 64;
  private static final int STAGE_MILLIS = 5;
  private static final int CALLBACK_TIMEOUT_SECONDS = 30;

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).start();
    ClientSupport.waitUntilCaughtUp(node);
    node.postMessage(ClientSupport.CHANNEL, "first".getBytes(UTF_8)).saved().join();
    AtomicLong pageCount = new AtomicLong();
    for (int index = 0; index < THREAD_COUNT; index++) {
      new Thread(() -> servePages(node, pageCount)).start();
    }
    ClientSupport.sleepMillis(3_000);
    CountDownLatch savedLatch = new CountDownLatch(1);
    long startNanos = System.nanoTime();
    node.postMessage(ClientSupport.CHANNEL, "second".getBytes(UTF_8))
        .saved()
        .thenRun(savedLatch::countDown);
    boolean hasRun = savedLatch.await(CALLBACK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    ClientSupport.printValue("hasRun", hasRun);
    ClientSupport.printValue(
        "elapsedMillis", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    ClientSupport.printValue("pageCount", pageCount.get());
    Runtime.getRuntime().halt(0);
  }

  private static void servePages(BalticNode node, AtomicLong pageCount) {
    while (true) {
      if (ClientSupport.IS_CONTROL) {
        node.readHistory(ClientSupport.CHANNEL, HistoryQuery.NEWEST).join();
        ClientSupport.sleepMillis(STAGE_MILLIS);
      } else {
        node.readHistory(ClientSupport.CHANNEL, HistoryQuery.NEWEST)
            .thenAccept(page -> ClientSupport.sleepMillis(STAGE_MILLIS))
            .join();
      }
      pageCount.incrementAndGet();
    }
  }
}
