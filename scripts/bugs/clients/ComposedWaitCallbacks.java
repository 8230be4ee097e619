import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Posts offline, then connects. The callback of each saved post waits for two composed calls. */
public final class ComposedWaitCallbacks {
  private static final int POST_COUNT = 1_000;

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).start();
    ClientSupport.waitUntilCaughtUp(node);
    node.disconnect().join();
    CountDownLatch startLatch = new CountDownLatch(1);
    CountDownLatch endLatch = new CountDownLatch(POST_COUNT);
    for (int index = 0; index < POST_COUNT; index++) {
      node.postMessage(ClientSupport.CHANNEL, ("reading " + index).getBytes(UTF_8))
          .saved()
          .thenRun(
              () -> {
                startLatch.countDown();
                if (!ClientSupport.IS_CONTROL) {
                  node.getStatus().thenCompose(status -> node.getStatus()).join();
                }
                endLatch.countDown();
              });
    }
    ClientSupport.sleepMillis(2_000);
    node.connect().join();
    startLatch.await();
    long startNanos = System.nanoTime();
    long maxStatusMillis = 0;
    do {
      long requestNanos = System.nanoTime();
      node.getStatus().join();
      maxStatusMillis = Math.max(maxStatusMillis, getElapsedMillis(requestNanos));
    } while (!endLatch.await(100, TimeUnit.MILLISECONDS));
    ClientSupport.printValue("callbackMillis", getElapsedMillis(startNanos));
    ClientSupport.printValue("maxStatusMillis", maxStatusMillis);
    ClientSupport.printValue(
        "peakThreadCount", ManagementFactory.getThreadMXBean().getPeakThreadCount());
    Runtime.getRuntime().halt(0);
  }

  private static long getElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
