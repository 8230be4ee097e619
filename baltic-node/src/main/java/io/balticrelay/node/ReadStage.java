package io.balticrelay.node;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * A direct or indirect dependent of a {@link BatchRead}. It records a timeout or cancellation,
 * after which its callback or its result may be skipped.
 */
final class ReadStage<T> extends GuardedFuture<T> {
  private final EventLoopScheduler scheduler;
  private final WeakReference<BatchRead> read;
  private volatile StageState state;

  ReadStage(EventLoopScheduler scheduler, WeakReference<BatchRead> read, StageState parent) {
    super(scheduler, read);
    this.scheduler = scheduler;
    this.read = read;
    state = parent.addChild(StageState.Kind.OTHER, /* isEither= */ false);
  }

  @Override
  StageState getStageState() {
    return state;
  }

  void replaceState(StageState newState) {
    state.removeFromParent();
    newState.setStage(this);
    state = newState;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReadStage<>(scheduler, read, state);
  }

  /** Sets the flag first, because {@code completion} runs callbacks that may read again. */
  private boolean endStage(BooleanSupplier completion) {
    if (isDone() || state.isEnded) {
      return completion.getAsBoolean();
    }
    state.isEnded = true;
    boolean isCompleted = completion.getAsBoolean();
    state.isEnded = isCompleted;
    return isCompleted;
  }

  @Override
  public boolean complete(T value) {
    return endStage(() -> super.complete(value));
  }

  @Override
  public boolean completeExceptionally(Throwable failure) {
    return endStage(() -> super.completeExceptionally(failure));
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return endStage(() -> super.cancel(mayInterruptIfRunning));
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return retrieveResult(super.get());
    } catch (InterruptedException e) {
      state.isTimedOut = true;
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return retrieveResult(super.get(timeout, unit));
    } catch (InterruptedException | TimeoutException e) {
      state.isTimedOut = true;
      throw e;
    }
  }

  @Override
  public T join() {
    return retrieveResult(super.join());
  }

  @Override
  public T getNow(T valueIfAbsent) {
    if (isDone()) {
      return join();
    }
    state.isTimedOut = true;
    return valueIfAbsent;
  }

  private T retrieveResult(T result) {
    state.isRetrieved = true;
    return result;
  }
}
