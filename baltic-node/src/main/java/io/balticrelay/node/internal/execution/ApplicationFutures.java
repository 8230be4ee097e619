package io.balticrelay.node.internal.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;

/**
 * Separates a node's internal futures, whose continuations are steps of the node, from those that
 * it returns. Every public method passes its result through here. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // The callbacks handle both outcomes.
final class ApplicationFutures {
  final EventLoopScheduler scheduler;

  /** Never makes a task wait for another. */
  final Executor executor;

  private final Set<ApplicationFuture<?>> pendingFutures = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  public ApplicationFutures(EventLoopScheduler scheduler, Executor executor) {
    this.scheduler = scheduler;
    this.executor = executor;
  }

  /**
   * Returns the application's copy of {@code source}. Cancelling it stops no step of the node. Its
   * callbacks get a failure inside a {@code CompletionException}.
   */
  public <T> ApplicationFuture<T> publishResult(CompletableFuture<T> source) {
    return publishFuture(source, /* wrapsFailure= */ true);
  }

  /** Returns a future that the caller ends with {@link ApplicationFuture#publishOutcome}. */
  public <T> ApplicationFuture<T> createFuture() {
    ApplicationFuture<T> future = new ApplicationFuture<>(this, null, /* wrapsFailure= */ true);
    addFuture(future);
    return future;
  }

  /** Like {@link #publishResult}, but its callbacks get the failure without a wrapper. */
  public <T> ApplicationFuture<T> publishCall(CompletableFuture<T> source) {
    return publishFuture(source, /* wrapsFailure= */ false);
  }

  private <T> ApplicationFuture<T> publishFuture(
      CompletableFuture<T> source, boolean wrapsFailure) {
    ApplicationFuture<T> future = new ApplicationFuture<>(this, null, wrapsFailure);
    addFuture(future);
    source.whenComplete(
        (value, failure) -> {
          if (future.decideOutcome(value, failure)) {
            future.scheduleCompletion();
          }
        });
    return future;
  }

  /**
   * Like {@link #publishResult}, for a wait that the application's cancellation or timeout ends.
   */
  public <T> CompletableFuture<T> publishWait(CompletableFuture<T> source, boolean wrapsFailure) {
    CompletableFuture<T> future = publishFuture(source, wrapsFailure);
    future.whenComplete((value, failure) -> source.cancel(false));
    return future;
  }

  /** Publishes both stages of a post. {@code saved} may be decided first, but completes second. */
  public <T> CompletableFuture<T> publishWaitAfter(
      CompletableFuture<?> stored,
      ApplicationFuture<?> publishedStored,
      CompletableFuture<T> saved) {
    ApplicationFuture<T> future =
        new ApplicationFuture<>(this, publishedStored, /* wrapsFailure= */ true);
    addFuture(future);
    saved.whenComplete(
        (value, failure) -> {
          future.decideOutcome(value, failure);
          stored.whenComplete((ignoredValue, ignoredFailure) -> future.scheduleCompletion());
        });
    future.whenComplete((value, failure) -> saved.cancel(false));
    return future;
  }

  /** Makes {@link #close} fail {@code future}. */
  public void addFuture(ApplicationFuture<?> future) {
    pendingFutures.add(future);
    if (isClosed) {
      future.decideOutcome(null, ProtocolCalls.createClosedException());
      future.runCompletion();
    }
  }

  void removeFuture(ApplicationFuture<?> future) {
    pendingFutures.remove(future);
  }

  /**
   * Fails every undecided future, now and later, with {@code CLOSED}.
   *
   * @return a latch that opens when the present ones are complete, and their callbacks have
   *     returned
   */
  public CountDownLatch close() {
    isClosed = true;
    List<ApplicationFuture<?>> futures = new ArrayList<>(pendingFutures);
    futures.removeIf(CompletableFuture::isDone);
    CountDownLatch completionLatch = new CountDownLatch(futures.size());
    futures.forEach(future -> future.decideOutcome(null, ProtocolCalls.createClosedException()));
    for (ApplicationFuture<?> future : futures) {
      executor.execute(
          () -> {
            future.runCompletion();
            completionLatch.countDown();
          });
    }
    return completionLatch;
  }
}
