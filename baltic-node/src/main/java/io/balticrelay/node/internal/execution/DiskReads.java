package io.balticrelay.node.internal.execution;

import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the application's reads: a few at a time, which bounds their buffers. Thread-safe. */
public final class DiskReads {
  private static final int MAX_CONCURRENT_READ_COUNT = 4;
  private static final int CLOSE_TIMEOUT_SECONDS = 5;

  private final LimitedExecutor readExecutor;
  private final LimitedExecutor queryExecutor;
  private final StoreMonitor monitor;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_READ_COUNT, true);
  private volatile boolean isClosed;

  public DiskReads(Executor executor, StoreMonitor monitor) {
    this.readExecutor = new LimitedExecutor(executor, MAX_CONCURRENT_READ_COUNT);
    this.queryExecutor = new LimitedExecutor(executor, MAX_CONCURRENT_READ_COUNT);
    this.monitor = monitor;
  }

  public LimitedExecutor getExecutor() {
    return readExecutor;
  }

  public CompletableFuture<Void> submitTask(Runnable task) {
    return submitRead(
            () ->
                runRead(
                    () -> {
                      task.run();
                      return true;
                    }))
        .thenAccept(done -> {});
  }

  /** Queues a {@code task} that calls {@link #runRead}. It holds no thread while it is queued. */
  public <T> CompletableFuture<T> submitRead(Supplier<T> task) {
    return supplyAsync(task, readExecutor);
  }

  /** Runs {@code task} on a thread that may block. It does not wait for the reads. */
  public <T> CompletableFuture<T> supplyResult(Supplier<T> task) {
    return supplyAsync(task, queryExecutor);
  }

  private static <T> CompletableFuture<T> supplyAsync(Supplier<T> task, Executor executor) {
    try {
      return CompletableFuture.supplyAsync(task, executor);
    } catch (RejectedExecutionException e) {
      return ProtocolCalls.createFailedFuture(ProtocolCalls.createClosedException());
    }
  }

  /** Runs {@code read} on the calling thread, and records its failure. */
  public <T> T runRead(Supplier<T> read) {
    permits.acquireUninterruptibly();
    try {
      if (isClosed) {
        throw ProtocolCalls.createClosedException();
      }
      return read.get();
    } catch (StoreException e) {
      // The store reports a damaged index itself, and a rebuild at the opening is no failure.
      if (!ChannelReader.isIndexDamage(e)) {
        monitor.recordFailure(e);
      }
      throw e;
    } finally {
      permits.release();
    }
  }

  /**
   * Refuses later reads and tasks, and waits for the running ones, which use the data directory.
   */
  public void close() throws InterruptedException {
    isClosed = true;
    if (permits.tryAcquire(MAX_CONCURRENT_READ_COUNT, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      permits.release(MAX_CONCURRENT_READ_COUNT);
    }
  }
}
