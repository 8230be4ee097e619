package io.balticrelay.node.internal.execution;

import io.balticrelay.node.internal.runtime.CallbackExecutor;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A future that the application holds. The node first decides its outcome, which runs no callback.
 * A task that does nothing else then completes the future, so a callback may block or call the
 * node.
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

  private record Outcome<T>(@Nullable T value, @Nullable Throwable failure) {}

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

  /** Returns false if the outcome was decided before. */
  public boolean decideOutcome(@Nullable T value, @Nullable Throwable failure) {
    return outcome.compareAndSet(null, new Outcome<>(value, failure));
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
    if (decided == null) {
      return;
    }
    if (decided.failure() == null && predecessor != null && !predecessor.isDone()) {
      // A callback on the predecessor would have to wait for the application's callbacks.
      predecessor.scheduleCompletion();
      scheduleCompletion();
      return;
    }
    if (decided.failure() == null) {
      complete(decided.value());
    } else {
      Throwable failure = decided.failure();
      Throwable cause =
          failure instanceof CompletionException && failure.getCause() != null
              ? failure.getCause()
              : failure;
      completeExceptionally(wrapsFailure ? new CompletionException(cause) : cause);
    }
    owner.removeFuture(this);
  }

  /** Comes too late once the outcome is decided, even if its task has yet to run. */
  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    if (predecessor == null || predecessor.isDone()) {
      runCompletion();
    }
    return super.cancel(mayInterruptIfRunning);
  }
}
