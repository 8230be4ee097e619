import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.HistoryQuery;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Posts after each of many history reads that it does not wait for, and once more at the end. */
public final class HistoryReadBurst {
  private static final int READ_COUNT = 5_000;

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).start();
    ClientSupport.waitUntilCaughtUp(node);
    node.postAll(ClientSupport.CHANNEL, Collections.nCopies(500, new byte[1_000]))
        .last()
        .saved()
        .join();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    List<CompletableFuture<?>> posts = new ArrayList<>();
    for (int index = 0; index < READ_COUNT; index++) {
      // A stage of the node's future would retain the page; the future of allOf does not.
      CompletableFuture<?> read =
          CompletableFuture.allOf(
              node.readHistory(ClientSupport.CHANNEL, HistoryQuery.NEWEST.withLimit(200)));
      reads.add(read);
      if (ClientSupport.IS_CONTROL) {
        read.join();
      }
      if (index % 50 == 0) {
        posts.add(node.postMessage(ClientSupport.CHANNEL, "during".getBytes(UTF_8)).saved());
        ClientSupport.sleepMillis(1);
      }
    }
    ClientSupport.pollCondition(() -> reads.stream().allMatch(CompletableFuture::isDone), 30);
    CompletableFuture<?> laterPost =
        node.postMessage(ClientSupport.CHANNEL, "later".getBytes(UTF_8)).saved();
    ClientSupport.printValue("laterPostOutcome", ClientSupport.awaitOutcome(laterPost, 20));
    ClientSupport.printValue("readCount", countSuccesses(reads));
    ClientSupport.printValue("savedCount", countSuccesses(posts));
    ClientSupport.printValue(
        "peakThreadCount", ManagementFactory.getThreadMXBean().getPeakThreadCount());
    Runtime.getRuntime().halt(0);
  }

  private static long countSuccesses(List<CompletableFuture<?>> futures) {
    return futures.stream()
        .filter(future -> future.isDone() && !future.isCompletedExceptionally())
        .count();
  }
}
