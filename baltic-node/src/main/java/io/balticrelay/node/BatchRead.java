package io.balticrelay.node;

import java.lang.ref.WeakReference;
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

  private final StageState state = new StageState();
  private final EventLoopScheduler scheduler;
  private volatile @Nullable Thread completingThread;
  private volatile @Nullable OfferedMessages offeredMessages;

  BatchRead(ApplicationFutures owner) {
    super(owner, null, /* wrapsFailure= */ false);
    scheduler = owner.scheduler;
  }

  /** Decides the outcome, without completing this future. */
  void offerMessages(OfferedMessages result) {
    offeredMessages = result;
    decideOutcome(result, null);
  }

  @Override
  void runCompletion() {
    if (isDone()) {
      super.runCompletion();
      return;
    }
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
   * Returns another offer of the batch, which may have reached only a future that nobody waits for.
   * Returns null if the application has taken it, or calls from a callback of such a future.
   */
  @Nullable OfferedMessages repeatOffer() {
    StageState function = StageState.getRunningFunction();
    if (function != null) {
      // A function that reads again has processed its input.
      function.isRetrieved = true;
    }
    OfferedMessages messages = offeredMessages;
    boolean isReceivingCallback =
        Thread.currentThread().equals(completingThread) && !state.hasSkippedConsumer();
    return messages == null || isBatchTaken() || isReceivingCallback
        ? null
        : messages.repeatOffer();
  }

  private boolean isBatchTaken() {
    OfferedMessages messages = offeredMessages;
    return isTaken || (messages != null && messages.isAccessed()) || state.hasDeliveringChild();
  }

  /** Returns whether a wait has timed out, and no thread, callback or future is waiting now. */
  boolean isUnobserved() {
    return isMissed() && getNumberOfDependents() == 0;
  }

  /** Returns whether the application has missed this read's batch. */
  boolean isMissed() {
    return isAbandoned && !isBatchTaken();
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
    return new ReadStage<>(scheduler, new WeakReference<>(this), state);
  }

  @Override
  StageState getStageState() {
    return state;
  }

  private List<Message> takeBatch(List<Message> messages) {
    isTaken = true;
    return messages;
  }
}
