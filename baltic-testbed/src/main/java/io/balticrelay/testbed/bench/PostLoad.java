package io.balticrelay.testbed.bench;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Closed-loop posting through any interface. Every post waits until it is saved. */
final class PostLoad {
  private static final int CONCURRENT_POST_COUNT = 16;

  private PostLoad() {}

  /**
   * Adds the latency of {@code postCount} sequential posts, and the rate of as many concurrent
   * ones.
   */
  static void measurePosts(
      Measurements measurements, int postCount, Supplier<CompletableFuture<?>> poster) {
    // The first post also waits for the links.
    BenchNodes.awaitResult(poster.get());
    double[] latenciesMillis = new double[postCount];
    for (int index = 0; index < postCount; index++) {
      long startNanos = System.nanoTime();
      BenchNodes.awaitResult(poster.get());
      latenciesMillis[index] = 1e3 * Measurements.getSecondsSince(startNanos);
    }
    Arrays.sort(latenciesMillis);
    long startNanos = System.nanoTime();
    Deque<CompletableFuture<?>> pendingPosts = new ArrayDeque<>();
    for (int index = 0; index < postCount; index++) {
      if (pendingPosts.size() == CONCURRENT_POST_COUNT) {
        BenchNodes.awaitResult(pendingPosts.remove());
      }
      pendingPosts.add(poster.get());
    }
    pendingPosts.forEach(BenchNodes::awaitResult);
    measurements
        .addDecimal("saveP50Millis", latenciesMillis[postCount / 2])
        .addDecimal("saveP99Millis", latenciesMillis[(int) (postCount * 0.99)])
        .addRate("postsPerSecond", postCount, Measurements.getSecondsSince(startNanos));
  }
}
