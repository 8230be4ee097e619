package io.balticrelay.node.internal.execution;

import io.balticrelay.node.BalticException;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes calls to the protocol thread. Every future completes, at the latest when the node closes.
 * Its continuations run on that thread and must not block, so the application gets only a copy from
 * {@link ApplicationFutures}.
 */
public final class ProtocolCalls {
  private final Executor protocolExecutor;
  private final Set<Promise<?>> pendingPromises = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  public ProtocolCalls(Executor protocolExecutor) {
    this.protocolExecutor = protocolExecutor;
  }

  public static BalticException createClosedException() {
    return new BalticException(BalticException.Reason.CLOSED, "the node is closed");
  }

  /** Android 10 lacks {@code CompletableFuture.failedFuture}. */
  public static <T> CompletableFuture<T> createFailedFuture(Throwable failure) {
    CompletableFuture<T> future = new CompletableFuture<>();
    future.completeExceptionally(failure);
    return future;
  }

  /** Returns the result of {@code call}, which runs on the protocol thread. */
  public <T> CompletableFuture<T> supplyResult(Supplier<T> call) {
    return supplyResult(Runnable::run, call);
  }

  /** Like {@link #submitCall(Executor, Consumer)}, for a call that returns its result. */
  public <T> CompletableFuture<T> supplyResult(Executor gate, Supplier<T> call) {
    return submitCall(gate, promise -> promise.setResult(call.get()));
  }

  public CompletableFuture<Void> runCall(Runnable call) {
    return runCall(Runnable::run, call);
  }

  public CompletableFuture<Void> runCall(Executor gate, Runnable call) {
    return submitCall(
        gate,
        promise -> {
          call.run();
          promise.setResult(null);
        });
  }

  /** Runs {@code call} on the protocol thread. It completes the promise then or later. */
  public <T> CompletableFuture<T> submitCall(Consumer<Promise<T>> call) {
    return submitCall(Runnable::run, call);
  }

  /** Passes the call to {@code gate} on the protocol thread, which runs it there then or later. */
  public <T> CompletableFuture<T> submitCall(Executor gate, Consumer<Promise<T>> call) {
    Promise<T> promise = new Promise<>();
    pendingPromises.add(promise);
    if (isClosed) {
      pendingPromises.remove(promise);
      return createFailedFuture(createClosedException());
    }
    Runnable task =
        () -> {
          try {
            call.accept(promise);
          } catch (RuntimeException e) {
            promise.setFailure(e);
          }
        };
    protocolExecutor.execute(() -> gate.execute(task));
    return promise.future;
  }

  /** Fails all pending and later calls. */
  public void close() {
    isClosed = true;
    for (Promise<?> promise : new ArrayList<>(pendingPromises)) {
      if (pendingPromises.remove(promise)) {
        promise.future.completeExceptionally(createClosedException());
      }
    }
  }

  /** The writing end of a call's future. */
  public final class Promise<T> {
    private final CompletableFuture<T> future = new CompletableFuture<>();

    public void setResult(@Nullable T value) {
      if (pendingPromises.remove(this)) {
        future.complete(value);
      }
    }

    /**
     * Runs {@code cleanup} on the protocol thread if the caller cancels the future or times it out.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    public // The callback has no result.
    void onAbandoned(Runnable cleanup) {
      future.whenComplete(
          (value, failure) -> {
            if (pendingPromises.remove(this)) {
              protocolExecutor.execute(cleanup);
            }
          });
    }

    public void setFailure(Throwable failure) {
      if (pendingPromises.remove(this)) {
        future.completeExceptionally(failure);
      }
    }
  }
}
