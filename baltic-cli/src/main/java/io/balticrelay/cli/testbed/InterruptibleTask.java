package io.balticrelay.cli.testbed;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.concurrent.CompletableFuture;

/** A command's work, which cleans up when its thread is interrupted. */
interface InterruptibleTask {
  int INTERRUPTED_EXIT_CODE = 130;

  /** Returns the exit code. */
  int run() throws IOException, InterruptedException;

  /** Runs {@code task}. Ctrl-C and SIGTERM interrupt it, and the JVM waits for its clean-up. */
  static int runUntilShutdown(InterruptibleTask task) throws IOException {
    Thread taskThread = Thread.currentThread();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable interruption =
        () -> {
          if (!completion.isDone()) {
            taskThread.interrupt();
            completion.join();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(interruption));
    try {
      return task.run();
    } catch (InterruptedException | ClosedByInterruptException e) {
      return INTERRUPTED_EXIT_CODE;
    } finally {
      completion.complete(null);
    }
  }
}
