package io.balticrelay.node.internal.execution;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the application's writes that have yet to reach the store. Thread-safe. */
public final class PendingWrites {
  private final AtomicLong count = new AtomicLong();
  private final Map<Object, CompletableFuture<?>> futures = new ConcurrentHashMap<>();

  /** Counts {@code writeCount} writes until the first run of the returned task. */
  public Runnable addWrites(int writeCount) {
    AtomicInteger remainingCount = new AtomicInteger(writeCount);
    count.addAndGet(writeCount);
    return () -> count.addAndGet(-remainingCount.getAndSet(0));
  }

  /** Counts one write until {@code write} completes, and returns the same future. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback has no result.
  public <T> CompletableFuture<T> trackWrite(CompletableFuture<T> write) {
    Object key = new Object();
    futures.put(key, write);
    write.whenComplete((result, failure) -> futures.remove(key));
    return write;
  }

  public long getCount() {
    // A blocking callback of the application may delay the removal of a completed future.
    return count.get() + futures.values().stream().filter(future -> !future.isDone()).count();
  }
}
