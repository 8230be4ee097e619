import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Posts offline, then connects. The callback of each saved post takes 2 ms under one lock. */
public final class CallbackThreads {
  private static final int POST_COUNT = 5_000;
  private static final Object DATABASE_LOCK = new Object();

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).start();
    ClientSupport.waitUntilCaughtUp(node);
    node.disconnect().join();
    CountDownLatch savedLatch = new CountDownLatch(POST_COUNT);
    for (int index = 0; index < POST_COUNT; index++) {
      node.postMessage(ClientSupport.CHANNEL, ("reading " + index).getBytes(UTF_8))
          .saved()
          .thenRun(() -> recordSavedPost(savedLatch));
    }
    node.connect().join();
    savedLatch.await(30, TimeUnit.SECONDS);
    ClientSupport.printValue("callbackCount", POST_COUNT - savedLatch.getCount());
    ClientSupport.printValue(
        "peakThreadCount", ManagementFactory.getThreadMXBean().getPeakThreadCount());
    ClientSupport.sleepMillis(3_000);
    ClientSupport.printValue("statusOutcome", ClientSupport.awaitOutcome(node.getStatus(), 10));
    Runtime.getRuntime().halt(0);
  }

  private static void recordSavedPost(CountDownLatch savedLatch) {
    if (!ClientSupport.IS_CONTROL) {
      synchronized (DATABASE_LOCK) {
        ClientSupport.sleepMillis(2);
      }
    }
    savedLatch.countDown();
  }
}
