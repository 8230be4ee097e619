package io.balticrelay.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * One read of a {@link Subscription}. It records whether the application has stopped waiting for it
 * without taking its batch, so that the next read can return that batch.
 */
final class BatchRead extends ApplicationFuture<List<Message>> {
  private volatile boolean isAbandoned;
  private volatile boolean isTaken;

  BatchRead(ApplicationFutures owner) {
    super(owner, null, /* wrapsFailure= */ false);
  }

  /** Returns whether {@code messages} has completed this read, and no default value has. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasResult(List<Message> messages) {
    return !isCompletedExceptionally() && super.getNow(List.of()) == messages;
  }

  /** Returns whether the application has missed this read's batch. */
  boolean isMissed() {
    return isAbandoned && !isTaken;
  }

  /** Reports that the subscription returns this read again. */
  void onRepeated() {
    isAbandoned = false;
  }

  @Override
  public List<Message> get() throws InterruptedException, ExecutionException {
    isAbandoned = true;
    return takeBatch(super.get());
  }

  @Override
  public List<Message> get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    isAbandoned = true;
    return takeBatch(super.get(timeout, unit));
  }

  @Override
  public List<Message> join() {
    return takeBatch(super.join());
  }

  @Override
  public List<Message> getNow(List<Message> valueIfAbsent) {
    isAbandoned = true;
    return isDone() ? join() : valueIfAbsent;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    isAbandoned = true;
    return super.cancel(mayInterruptIfRunning);
  }

  /** A callback takes the batch. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    isTaken = true;
    return super.newIncompleteFuture();
  }

  private List<Message> takeBatch(List<Message> messages) {
    isTaken = true;
    return messages;
  }
}
