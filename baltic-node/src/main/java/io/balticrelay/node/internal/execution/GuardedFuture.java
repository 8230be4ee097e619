package io.balticrelay.node.internal.execution;

import java.lang.ref.WeakReference;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A future that refuses a wait on the protocol thread, which would stop the node permanently. */
class GuardedFuture<T> extends CompletableFuture<T> {
  private final EventLoopScheduler scheduler;

  /**
   * The future that this stage depends on, or null if the node itself completes this one. The node
   * holds it while it is pending. After that a stage must not retain its result.
   */
  private final @Nullable WeakReference<? extends GuardedFuture<?>> root;

  GuardedFuture(
      EventLoopScheduler scheduler, @Nullable WeakReference<? extends GuardedFuture<?>> root) {
    this.scheduler = scheduler;
    this.root = root;
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    prepareWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    prepareWait();
    return super.get(timeout, unit);
  }

  @Override
  public T join() {
    prepareWait();
    return super.join();
  }

  /** Creates the future of each dependent stage. Android calls it only from version 12. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>(scheduler, root == null ? new WeakReference<>(this) : root);
  }

  /** Reports that a thread is about to wait for this future. */
  void onAwaited() {
    GuardedFuture<?> rootFuture = root == null ? null : root.get();
    if (rootFuture != null) {
      rootFuture.onAwaited();
    }
  }

  private void prepareWait() {
    if (isDone()) {
      return;
    }
    if (scheduler.isProtocolThread()) {
      throw new IllegalStateException(
          "a NodeListener or Digest runs on the protocol thread, and must not wait for a future of"
              + " the node; add a callback to the future instead");
    }
    onAwaited();
  }
}
