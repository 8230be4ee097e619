package io.balticrelay.testbed.simulator.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A conservative parallel discrete-event engine. Time advances in windows no longer than the
 * lookahead, the least delay between two loops. No event of a window can affect another loop within
 * that window, so the loops run in any order and on any thread with the same result.
 */
public final class Engine implements AutoCloseable {
  private static final int MAX_PARTITION_COUNT = 128;
  private static final int MIN_PARTITION_SIZE = 16;

  private final List<EventLoop> loops = new ArrayList<>();
  private final int partitionSize;
  private final int threadCount;
  private final ExecutorService executor;
  private final AtomicInteger nextPartitionStart = new AtomicInteger();
  private final ConcurrentSkipListMap<Integer, SimulationException> failures =
      new ConcurrentSkipListMap<>();

  /** For each loop, the time of its first event, in its queue or in its inbox. */
  private final AtomicLongArray wakeTimes;

  private long timeMicros;
  private long lookaheadMicros = 1;
  private boolean isInWindow;

  public Engine(int loopCount, long startTimeMicros, int threadCount) {
    long[] noEvents = new long[loopCount];
    Arrays.fill(noEvents, Long.MAX_VALUE);
    this.wakeTimes = new AtomicLongArray(noEvents);
    this.partitionSize = Math.max(MIN_PARTITION_SIZE, (loopCount - 1) / MAX_PARTITION_COUNT + 1);
    this.timeMicros = startTimeMicros;
    this.threadCount = threadCount;
    this.executor = Executors.newCachedThreadPool();
  }

  /** Returns the size of a partition: consecutive loops that run on one thread at a time. */
  public int getPartitionSize() {
    return partitionSize;
  }

  /** Creates the next of the {@code loopCount} loops. */
  public EventLoop createLoop(String name) {
    EventLoop loop = new EventLoop(this, loops.size(), name);
    loops.add(loop);
    return loop;
  }

  /** Returns the start of the current window; between windows, the time that all loops reached. */
  public long getTimeMicros() {
    return timeMicros;
  }

  /** Sets the least delay of an event from one loop to another, between two windows. */
  public void setLookaheadMicros(long lookaheadMicros) {
    this.lookaheadMicros = lookaheadMicros;
  }

  /**
   * Runs all events before {@code endMicros}.
   *
   * @param afterWindow runs on the calling thread after each window
   * @throws SimulationException if an event throws
   */
  public void runUntil(long endMicros, Runnable afterWindow) {
    for (long start = findFirstWakeTime(); start < endMicros; start = findFirstWakeTime()) {
      timeMicros = start;
      long windowEndMicros = Math.min(endMicros, start + lookaheadMicros);
      runWindow(windowEndMicros);
      timeMicros = windowEndMicros;
      afterWindow.run();
    }
    timeMicros = Math.max(timeMicros, endMicros);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  long getLookaheadMicros() {
    return lookaheadMicros;
  }

  boolean isInWindow() {
    return isInWindow;
  }

  void lowerWakeTime(int loopIndex, long wakeTimeMicros) {
    long current = wakeTimes.get(loopIndex);
    while (wakeTimeMicros < current
        && !wakeTimes.compareAndSet(loopIndex, current, wakeTimeMicros)) {
      current = wakeTimes.get(loopIndex);
    }
  }

  private long findFirstWakeTime() {
    long first = Long.MAX_VALUE;
    for (int index = 0; index < loops.size(); index++) {
      first = Math.min(first, wakeTimes.getPlain(index));
    }
    return first;
  }

  private void runWindow(long endMicros) {
    isInWindow = true;
    nextPartitionStart.set(0);
    CompletableFuture<?>[] workers = new CompletableFuture<?>[threadCount - 1];
    Arrays.setAll(
        workers, i -> CompletableFuture.runAsync(() -> runPartitions(endMicros), executor));
    runPartitions(endMicros);
    CompletableFuture.allOf(workers).join();
    isInWindow = false;
    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
  }

  private void runPartitions(long endMicros) {
    int start;
    while ((start = nextPartitionStart.getAndAdd(partitionSize)) < loops.size()) {
      for (int index = start; index < Math.min(start + partitionSize, loops.size()); index++) {
        if (wakeTimes.get(index) < endMicros) {
          runLoop(index, endMicros);
        }
      }
    }
  }

  private void runLoop(int index, long endMicros) {
    // The reset precedes the draining of the inbox, so a concurrent sender's wake time is kept.
    wakeTimes.set(index, Long.MAX_VALUE);
    try {
      lowerWakeTime(index, loops.get(index).runUntil(endMicros));
    } catch (SimulationException e) {
      failures.put(index, e);
    }
  }
}
