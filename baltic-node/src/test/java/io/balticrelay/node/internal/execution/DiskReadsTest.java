package io.balticrelay.node.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DiskReadsTest {
  @Test
  void queuedReadsAndQueriesHoldNoThreads() {
    List<Runnable> workers = new ArrayList<>();
    DiskReads reads = new DiskReads(workers::add, new StoreMonitor(null));
    List<CompletableFuture<?>> results = new ArrayList<>();

    for (int index = 0; index < 100; index++) {
      results.add(reads.submitTask(() -> {}));
      results.add(CompletableFuture.runAsync(() -> {}, reads.getExecutor()));
      results.add(reads.supplyResult(() -> 1));
    }

    assertThat(workers.size()).isEqualTo(8);
    workers.forEach(Runnable::run);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }
}
