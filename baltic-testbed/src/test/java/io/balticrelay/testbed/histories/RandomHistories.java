package io.balticrelay.testbed.histories;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The program behind {@code scripts/run_histories.sh}. */
final class RandomHistories {
  /** In real time. Only an endless loop or a deadlock takes this long. */
  private static final int SEED_TIMEOUT_SECONDS = 120;

  private RandomHistories() {}

  /** Takes a seed, to trace its history, or the first seed, a seed count and a thread count. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    long firstSeed = Long.parseLong(arguments[0]);
    boolean hasPassed =
        arguments.length == 1
            ? RandomHistory.runHistory(firstSeed, System.out).violations().isEmpty()
            : runSeeds(
                firstSeed,
                Integer.parseInt(arguments[1]),
                arguments.length > 2
                    ? Integer.parseInt(arguments[2])
                    : Runtime.getRuntime().availableProcessors());
    System.exit(hasPassed ? 0 : 1);
  }

  private static boolean runSeeds(long firstSeed, int seedCount, int threadCount)
      throws InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    List<Future<RandomHistory.Result>> futures = new ArrayList<>();
    for (int index = 0; index < seedCount; index++) {
      long seed = firstSeed + index;
      futures.add(executor.submit(() -> RandomHistory.runHistory(seed, null)));
    }
    List<RandomHistory.Result> results = new ArrayList<>();
    Map<String, Integer> seedCounts = new TreeMap<>();
    for (int index = 0; index < seedCount; index++) {
      Map<String, String> violations;
      try {
        results.add(futures.get(index).get(SEED_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        violations = results.get(results.size() - 1).violations();
      } catch (ExecutionException | TimeoutException e) {
        violations = Map.of("unfinished", e.toString());
      }
      for (Map.Entry<String, String> violation : violations.entrySet()) {
        seedCounts.merge(violation.getKey(), 1, Integer::sum);
        System.out.printf(
            "seed %d: %s %s%n", firstSeed + index, violation.getKey(), violation.getValue());
      }
    }
    System.out.printf(
        "%d of %d seeds pass: %d posts, %d saved, %d deliveries, %d pruned errors, %d excused until forget-backlog; seeds by violation: %s%n",
        results.stream().filter(result -> result.violations().isEmpty()).count(),
        seedCount,
        results.stream().mapToLong(RandomHistory.Result::postCount).sum(),
        results.stream().mapToLong(RandomHistory.Result::savedCount).sum(),
        results.stream().mapToLong(RandomHistory.Result::deliveryCount).sum(),
        results.stream().mapToLong(RandomHistory.Result::prunedErrorCount).sum(),
        results.stream().mapToLong(RandomHistory.Result::forgottenBacklogExcuseCount).sum(),
        seedCounts);
    return seedCounts.isEmpty();
  }
}
