import io.balticrelay.node.BalticNode;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps a complete stage of each of many history reads, and prints the growth of the heap. */
public final class HistoryStages {
  private static final int READ_COUNT = 1_000;

  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).start()) {
      ClientSupport.waitUntilCaughtUp(node);
      List<byte[]> payloads = Collections.nCopies(200, new byte[1_000]);
      node.postAll(ClientSupport.CHANNEL, payloads).last().saved().join();
      long startBytes = measureHeapBytes();
      List<CompletableFuture<Integer>> stages = new ArrayList<>();
      for (int index = 0; index < READ_COUNT; index++) {
        CompletableFuture<History> read =
            node.readHistory(ClientSupport.CHANNEL, HistoryQuery.NEWEST.withLimit(200));
        History page = read.join();
        CompletableFuture<History> source =
            ClientSupport.IS_CONTROL ? CompletableFuture.completedFuture(page) : read;
        stages.add(source.thenApply(history -> history.messages().size()));
      }
      ClientSupport.printValue("growthMebibytes", (measureHeapBytes() - startBytes) >> 20);
      ClientSupport.printValue("stageCount", stages.size());
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
