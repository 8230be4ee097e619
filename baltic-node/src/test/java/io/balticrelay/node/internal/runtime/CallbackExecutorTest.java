package io.balticrelay.node.internal.runtime;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class CallbackExecutorTest {
  private final AtomicInteger threadCount = new AtomicInteger();
  private volatile boolean isAtThreadLimit;

  private final ThreadFactory threadFactory =
      task -> {
        if (isAtThreadLimit) {
          throw new OutOfMemoryError("unable to create native thread");
        }
        threadCount.incrementAndGet();
        Thread thread = new Thread(task);
        thread.setDaemon(true);
        return thread;
      };

  private final CallbackExecutor executor = new CallbackExecutor(threadFactory);

  @Test
  void tasksThatShareALockDoNotEachTakeAThread() throws InterruptedException {
    int taskCount = 2_000;
    Object lock = new Object();
    CountDownLatch remaining = new CountDownLatch(taskCount);
    for (int index = 0; index < taskCount; index++) {
      executor.execute(
          () -> {
            synchronized (lock) {
              LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            remaining.countDown();
          });
    }

    assertThat(remaining.await(60, TimeUnit.SECONDS)).isTrue();
    // A stall of the machine adds a few threads. 500 would need stalls of 20 s in all.
    assertThat(threadCount.get()).isLessThan(500);
  }

  @Test
  void taskRunsBehindManyThatWaitForIt() {
    CompletableFuture<Void> last = new CompletableFuture<>();
    AtomicInteger startedCount = new AtomicInteger();

    for (int index = 0; index < 101; index++) {
      executor.execute(
          () -> {
            if (startedCount.incrementAndGet() == 101) {
              last.complete(null);
            }
            last.join();
          });
    }

    awaitResult(last);
    assertThat(threadCount.get()).isGreaterThan(100);
  }

  @Test
  void taskDoesNotWaitUntilEveryEarlierBlockingTaskHasAThread() {
    CompletableFuture<Integer> last = new CompletableFuture<>();
    AtomicInteger startedCount = new AtomicInteger();
    for (int index = 0; index < 300; index++) {
      executor.execute(
          () -> {
            startedCount.incrementAndGet();
            last.join();
          });
    }

    executor.execute(() -> last.complete(startedCount.get()));

    // 250 workers would need a stall of 7 s in the loop above.
    assertThat(awaitResult(last)).isLessThan(250);
  }

  @Test
  void losesNoTaskAtTheThreadLimit() {
    CompletableFuture<Integer> first = new CompletableFuture<>();
    isAtThreadLimit = true;
    executor.execute(() -> first.complete(1));
    isAtThreadLimit = false;

    executor.execute(() -> {});

    assertThat(awaitResult(first)).isOne();
  }
}
