package io.balticrelay.node;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A direct or indirect dependent of a {@link BatchRead}. It records a timeout or cancellation,
 * after which its callback or its result may be skipped.
 */
final class ReadStage<T> extends GuardedFuture<T> {
  private final EventLoopScheduler scheduler;
  private final WeakReference<BatchRead> read;
  private final Chain chain;

  /** Whether this stage has completed without the batch, so that its callback never gets it. */
  private volatile boolean isEnded;

  /** The state that a direct dependent of the read shares with all stages that depend on it. */
  private static final class Chain {
    volatile boolean hasEndedStage;

    /** Whether a {@code get} has timed out, and no result has been retrieved since. */
    volatile boolean isTimedOut;
  }

  ReadStage(EventLoopScheduler scheduler, BatchRead read) {
    this(scheduler, new WeakReference<>(read), new Chain());
  }

  private ReadStage(EventLoopScheduler scheduler, WeakReference<BatchRead> read, Chain chain) {
    super(scheduler, read);
    this.scheduler = scheduler;
    this.read = read;
    this.chain = chain;
  }

  void markEnded() {
    isEnded = true;
    chain.hasEndedStage = true;
  }

  /** Returns whether the application may have stopped waiting for this stage's chain. */
  boolean isAbandoned() {
    return chain.hasEndedStage || chain.isTimedOut;
  }

  /** Returns whether this stage passes the batch to nothing but an abandoned result. */
  boolean isDiscarding() {
    return isAbandoned() && (isEnded || getStageKind() == StageKind.FUNCTION);
  }

  /** Returns whether this stage's function gets the batch. */
  boolean hasRunFunction() {
    return !isEnded && getStageKind() == StageKind.FUNCTION;
  }

  /** Marks the chain for good if this stage's callback may get another future's result. */
  @Override
  void setStageKind(StageKind kind) {
    super.setStageKind(kind);
    if (kind == StageKind.EITHER) {
      chain.hasEndedStage = true;
    }
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    ReadStage<U> stage = new ReadStage<>(scheduler, read, chain);
    BatchRead source = read.get();
    if (source != null) {
      source.addStage(stage);
    }
    return stage;
  }

  private void endIfIncomplete() {
    if (!isDone()) {
      markEnded();
    }
  }

  @Override
  public boolean complete(T value) {
    endIfIncomplete();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    endIfIncomplete();
    return super.completeExceptionally(failure);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    endIfIncomplete();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return retrieveResult(super.get());
    } catch (InterruptedException e) {
      chain.isTimedOut = true;
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return retrieveResult(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException e) {
      chain.isTimedOut = true;
      throw e;
    }
  }

  @Override
  public T join() {
    return retrieveResult(super.join());
  }

  @Override
  public T getNow(T valueIfAbsent) {
    return isDone() ? join() : valueIfAbsent;
  }

  private T retrieveResult(T result) {
    chain.isTimedOut = false;
    return result;
  }
}
