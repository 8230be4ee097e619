package io.balticrelay.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that refuses a wait on the protocol thread, which would stop the node for good. */
class GuardedFuture<T> extends CompletableFuture<T> {
  private final EventLoopScheduler scheduler;

  GuardedFuture(EventLoopScheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkThread();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkThread();
    return super.get(timeout, unit);
  }

  @Override
  public T join() {
    checkThread();
    return super.join();
  }

  /** Creates the future of each dependent stage. Android calls it only from version 12. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>(scheduler);
  }

  private void checkThread() {
    if (!isDone() && scheduler.isProtocolThread()) {
      throw new IllegalStateException(
          "a NodeListener or Digest runs on the protocol thread, and must not wait for a future of"
              + " the node; add a callback to the future instead");
    }
  }
}
