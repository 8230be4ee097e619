package io.balticrelay.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One read of a {@link Subscription}. It records whether the application has stopped waiting for it
 * without taking its batch, so that the next read can return that batch.
 */
final class BatchRead extends ApplicationFuture<List<Message>> {
  private volatile boolean isAbandoned;
  private volatile boolean isTaken;

  /** Whether another future, such as that of {@code anyOf}, has depended on the completion. */
  private volatile boolean isRelayed;

  private volatile @Nullable Thread completingThread;
  private volatile @Nullable OfferedMessages offeredMessages;

  BatchRead(ApplicationFutures owner) {
    super(owner, null, /* wrapsFailure= */ false);
  }

  /** Decides the outcome, without completing this future. */
  void offerMessages(List<Message> messages) {
    OfferedMessages result = new OfferedMessages(messages);
    offeredMessages = result;
    decideOutcome(result, null);
  }

  @Override
  void runCompletion() {
    if (isDone()) {
      super.runCompletion();
      return;
    }
    isRelayed |= getNumberOfDependents() > 0;
    completingThread = Thread.currentThread();
    super.runCompletion();
    completingThread = null;
  }

  /** Returns whether the offered messages have completed this read, and no default value has. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasOfferedResult() {
    return !isCompletedExceptionally() && super.getNow(List.of()) == offeredMessages;
  }

  /**
   * Withdraws a batch that has reached only another future, whose wait may have timed out. Returns
   * false if the application has taken or accessed it, or calls from a callback of that future.
   */
  boolean tryWithdrawBatch() {
    OfferedMessages messages = offeredMessages;
    return isRelayed
        && !isTaken
        && !Thread.currentThread().equals(completingThread)
        && messages != null
        && messages.tryWithdraw();
  }

  /** Returns whether a wait has timed out, and no thread, callback or future is waiting now. */
  boolean isUnobserved() {
    return isMissed() && getNumberOfDependents() == 0;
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
