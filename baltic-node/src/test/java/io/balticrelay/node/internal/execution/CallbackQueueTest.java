package io.balticrelay.node.internal.execution;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.runtime.CallbackExecutor;
import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The backlog of one kind of callback does not delay another kind. */
final class CallbackQueueTest {
  private static final int BACKLOG_COUNT = 500;

  private final DefaultEventLoop eventLoop = new DefaultEventLoop();
  private final CompletableFuture<Void> workerStart = new CompletableFuture<>();
  private final CallbackExecutor executor = new CallbackExecutor(this::createWorker);

  @AfterEach
  void closeEventLoop() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void ordinaryTaskRunsWhileAwaitedTasksNeverEnd() {
    CompletableFuture<Boolean> ordinaryResult = new CompletableFuture<>();
    CallbackExecutor.AwaitedTask repeatingTask =
        new CallbackExecutor.AwaitedTask() {
          @Override
          public void run() {
            if (!ordinaryResult.isDone()) {
              executor.execute(this);
            }
          }
        };
    for (int index = 0; index < 10 * BACKLOG_COUNT; index++) {
      executor.execute(repeatingTask);
    }
    executor.execute(() -> ordinaryResult.complete(true));

    workerStart.complete(null);

    try {
      assertThat(awaitResult(ordinaryResult)).isTrue();
    } finally {
      ordinaryResult.complete(false);
    }
  }

  @Test
  void futureThatACallbackCreatesDoesNotWaitForTheQueuedCallbacks() {
    ApplicationFutures futures =
        new ApplicationFutures(
            new EventLoopScheduler(eventLoop, () -> 0, new NodeEnvironment()), executor);
    AtomicInteger runningCount = new AtomicInteger();
    AtomicInteger maxRunningCount = new AtomicInteger();
    List<CompletableFuture<Void>> callbacks = new ArrayList<>();
    for (int index = 0; index < BACKLOG_COUNT; index++) {
      callbacks.add(
          publishValue(futures)
              .thenRun(
                  () -> {
                    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                    CompletableFuture.allOf(
                            publishValue(futures).thenCompose(value -> publishValue(futures)))
                        .join();
                    runningCount.decrementAndGet();
                  }));
    }

    workerStart.complete(null);

    // A wait on each callback would mark it as awaited.
    awaitResult(CompletableFuture.allOf(callbacks.toArray(new CompletableFuture<?>[0])));
    assertThat(maxRunningCount.get()).isLessThan(BACKLOG_COUNT);
  }

  private static CompletableFuture<Integer> publishValue(ApplicationFutures futures) {
    return futures.publishResult(CompletableFuture.completedFuture(1));
  }

  /** The workers start once the backlog is queued. */
  private Thread createWorker(Runnable worker) {
    Thread thread =
        new Thread(
            () -> {
              workerStart.join();
              worker.run();
            });
    thread.setDaemon(true);
    return thread;
  }
}
