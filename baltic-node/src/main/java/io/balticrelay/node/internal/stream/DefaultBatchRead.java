package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BatchRead;
import io.balticrelay.node.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A {@link BatchRead} that advances the cursor of a {@link DefaultSubscription}. */
final class DefaultBatchRead extends BatchRead {
  private final DefaultSubscription subscription;
  private final CompletableFuture<List<Message>> result;

  /** Whether the batch has advanced the subscription's cursor. Guarded by the subscription. */
  boolean isTaken;

  DefaultBatchRead(DefaultSubscription subscription, CompletableFuture<List<Message>> result) {
    this.subscription = subscription;
    this.result = result;
  }

  @Override
  public List<Message> join() {
    return subscription.takeBatch(this, result.join());
  }

  @Override
  public List<Message> resultNow() {
    if (!hasSucceeded()) {
      throw new IllegalStateException("the read has not completed with a batch");
    }
    return join();
  }

  @Override
  public List<Message> get() throws InterruptedException, ExecutionException {
    return subscription.takeBatch(this, result.get());
  }

  @Override
  public List<Message> get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    return subscription.takeBatch(this, result.get(timeout, unit));
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return result.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean isCancelled() {
    return result.isCancelled();
  }

  @Override
  public boolean isDone() {
    return result.isDone();
  }

  boolean hasMessages() {
    return hasSucceeded() && !result.join().isEmpty();
  }

  private boolean hasSucceeded() {
    return result.isDone() && !result.isCompletedExceptionally();
  }
}
