package io.balticrelay.testbed.fleet.child;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs tasks on a shared pool, one at a time and in submission order. Thread-safe. */
public final class SerialExecutor {
  private final Executor pool;
  private final Consumer<Exception> failureHandler;
  private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

  public SerialExecutor(Executor pool, Consumer<Exception> failureHandler) {
    this.pool = pool;
    this.failureHandler = failureHandler;
  }

  public synchronized void submitTask(Task task) {
    lastTask = lastTask.thenRunAsync(() -> runTask(task), pool);
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  /** A task that may block. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }
}
