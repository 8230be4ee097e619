package io.balticrelay.node.internal.execution;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.internal.runtime.CallbackExecutor;
import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A future that a thread waits for completes before the queued ones. */
@SuppressWarnings("FutureReturnValueIgnored") // completedNames records the outcomes.
final class AwaitedFutureTest {
  private final DefaultEventLoop eventLoop = new DefaultEventLoop();
  private final CompletableFuture<Void> workerStart = new CompletableFuture<>();
  private final AtomicBoolean hasWorker = new AtomicBoolean();
  private final List<String> completedNames = new ArrayList<>();
  private final ApplicationFutures futures =
      new ApplicationFutures(
          new EventLoopScheduler(eventLoop, () -> 0, new NodeEnvironment()),
          new CallbackExecutor(this::createSingleWorker));

  @AfterEach
  void closeEventLoop() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAwaitedFutureCompletesFirst(boolean isDecidedBeforeWait) {
    recordCompletion(futures.publishResult(CompletableFuture.completedFuture(1)), "queued");
    CompletableFuture<Integer> source = new CompletableFuture<>();
    CompletableFuture<?> stage = recordCompletion(futures.publishResult(source), "awaited");

    if (isDecidedBeforeWait) {
      source.complete(2);
    }
    waitUntilTimeout(stage);
    source.complete(2);
    runQueuedTasks();

    assertThat(completedNames).containsExactly("awaited", "queued");
  }

  @Test
  void anAwaitedFutureStillCompletesAfterItsPredecessor() {
    recordCompletion(futures.publishResult(CompletableFuture.completedFuture(1)), "queued");
    CompletableFuture<Integer> source = CompletableFuture.completedFuture(2);
    ApplicationFuture<Integer> stored = futures.publishResult(source);
    CompletableFuture<Integer> saved = futures.publishWaitAfter(source, stored, source);
    recordCompletion(stored, "stored");
    recordCompletion(saved, "saved");

    waitUntilTimeout(saved);
    runQueuedTasks();

    assertThat(completedNames).containsExactly("stored", "saved", "queued");
  }

  private CompletableFuture<?> recordCompletion(CompletableFuture<?> future, String name) {
    return future.thenRun(() -> completedNames.add(name));
  }

  /** One worker makes the order of tasks deterministic. It waits for {@link #runQueuedTasks}. */
  private Thread createSingleWorker(Runnable worker) {
    if (hasWorker.getAndSet(true)) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    Thread thread =
        new Thread(
            () -> {
              workerStart.join();
              worker.run();
            });
    thread.setDaemon(true);
    return thread;
  }

  private void runQueuedTasks() {
    CompletableFuture<Void> lastTask = CompletableFuture.runAsync(() -> {}, futures.executor);
    workerStart.complete(null);
    awaitResult(lastTask);
  }

  private static void waitUntilTimeout(CompletableFuture<?> future) {
    assertThatThrownBy(() -> future.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
  }
}
