package io.balticrelay.node.internal.execution;

import io.balticrelay.node.internal.runtime.CallbackExecutor;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A future that the application holds. The node first decides its outcome, which runs no callback.
 * A task that does nothing else then completes the future, so a callback may block or call the
 * node.
 *
 * <p>The node and the application, by a cancellation or a timeout, compete for the outcome, and the
 * first wins. So a call that has won it knows that its caller gets the result.
 */
public class ApplicationFuture<T> extends GuardedFuture<T> {
  private final ApplicationFutures owner;
  private final Executor executor;
  private final AtomicReference<@Nullable Outcome<T>> outcome = new AtomicReference<>();

  /** Must be complete before this future succeeds. */
  private final @Nullable ApplicationFuture<?> predecessor;

  /** Whether a callback gets the failure inside a {@link CompletionException}. */
  private final boolean wrapsFailure;

  private volatile boolean isScheduled;
  private volatile boolean isAwaited;

  private enum State {
    /** The application has completed the future. */
    ABANDONED,
    /** The node is applying the call's effect, and then decides the outcome. */
    CLAIMED,
    DECIDED
  }

  private record Outcome<T>(State state, @Nullable T value, @Nullable Throwable failure) {}

  public ApplicationFuture(
      ApplicationFutures owner, @Nullable ApplicationFuture<?> predecessor, boolean wrapsFailure) {
    super(owner.scheduler, null);
    this.owner = owner;
    this.executor =
        owner.executor instanceof CallbackExecutor callbacks
            ? callbacks.selectExecutor()
            : owner.executor;
    this.predecessor = predecessor;
    this.wrapsFailure = wrapsFailure;
  }

  /** Returns false if the outcome was decided, claimed or abandoned before. */
  public boolean decideOutcome(@Nullable T value, @Nullable Throwable failure) {
    return outcome.compareAndSet(null, new Outcome<>(State.DECIDED, value, failure));
  }

  /**
   * Reserves the outcome before an effect that cannot be undone. After a success, neither the
   * application nor the node's close can end this future, and {@link #publishOutcome} must follow.
   */
  public boolean claimOutcome() {
    return outcome.compareAndSet(null, new Outcome<>(State.CLAIMED, null, null));
  }

  /** Decides an open or claimed outcome, and schedules the completion. */
  public void publishOutcome(@Nullable T value, @Nullable Throwable failure) {
    Outcome<T> decided = new Outcome<>(State.DECIDED, value, failure);
    outcome.updateAndGet(
        current -> current == null || current.state() == State.CLAIMED ? decided : current);
    scheduleCompletion();
  }

  /** Returns whether the application has ended this future before the node decided its outcome. */
  public boolean isAbandoned() {
    return getState() == State.ABANDONED;
  }

  private @Nullable State getState() {
    Outcome<T> current = outcome.get();
    return current == null ? null : current.state();
  }

  /** Completes this future in a task of its own, if its outcome is decided. */
  public void scheduleCompletion() {
    isScheduled = true;
    if (isAwaited) {
      CallbackExecutor.AwaitedTask task = this::runCompletion;
      executor.execute(task);
    } else {
      executor.execute(this::runCompletion);
    }
  }

  /**
   * Schedules a queued completion again, with priority. The later of the two tasks does nothing.
   */
  @Override
  void onAwaited() {
    if (isAwaited || isDone()) {
      return;
    }
    // First, or this future's task would be repeated forever ahead of the predecessor's.
    if (predecessor != null) {
      predecessor.onAwaited();
    }
    isAwaited = true;
    if (isScheduled) {
      scheduleCompletion();
    }
  }

  /** Completes this future on the calling thread, which thereby runs the application's code. */
  public void runCompletion() {
    Outcome<T> decided = outcome.get();
    if (decided == null || decided.state() != State.DECIDED) {
      return;
    }
    if (decided.failure() == null && predecessor != null && !predecessor.isDone()) {
      // A callback on the predecessor would have to wait for the application's callbacks.
      predecessor.scheduleCompletion();
      scheduleCompletion();
      return;
    }
    if (decided.failure() == null) {
      super.complete(decided.value());
    } else {
      Throwable failure = decided.failure();
      Throwable cause =
          failure instanceof CompletionException && failure.getCause() != null
              ? failure.getCause()
              : failure;
      super.completeExceptionally(wrapsFailure ? new CompletionException(cause) : cause);
    }
    owner.removeFuture(this);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    return abandonOutcome() && super.cancel(mayInterruptIfRunning);
  }

  /** Also the means of {@code completeOnTimeout}. */
  @Override
  public boolean complete(@Nullable T value) {
    return abandonOutcome() && super.complete(value);
  }

  /** Also the means of {@code orTimeout}. */
  @Override
  public boolean completeExceptionally(Throwable failure) {
    Objects.requireNonNull(failure, "failure");
    return abandonOutcome() && super.completeExceptionally(failure);
  }

  /**
   * Precedes a completion by the application. That comes too late once the outcome is decided, even
   * if its task has yet to run.
   *
   * @return false if the outcome is claimed
   */
  private boolean abandonOutcome() {
    if (outcome.compareAndSet(null, new Outcome<>(State.ABANDONED, null, null))) {
      owner.removeFuture(this);
      return true;
    } else if (getState() == State.CLAIMED) {
      return false;
    }
    if (predecessor == null || predecessor.isDone()) {
      runCompletion();
    }
    return true;
  }
}
