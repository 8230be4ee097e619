package io.balticrelay.node.internal.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class LimitedExecutorTest {
  private final Queue<Runnable> workers = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private boolean isAtThreadLimit;

  private final Executor threads =
      worker -> {
        if (isAtThreadLimit) {
          throw new OutOfMemoryError("unable to create native thread");
        }
        workers.add(worker);
      };
  private final LimitedExecutor executor = new LimitedExecutor(threads, 1);

  @Test
  void queuedTaskRunsDuringAContinuation() {
    executor.submitTask(
        () ->
            () -> {
              workers.remove().run();
              events.add("continuation");
            });
    executor.execute(() -> events.add("queued"));

    workers.remove().run();

    assertThat(events).containsExactly("queued", "continuation");
  }

  @Test
  void losesNoQueuedTaskAtTheThreadLimit() {
    executor.submitTask(() -> () -> events.add("continuation"));
    isAtThreadLimit = true;
    executor.execute(() -> events.add("queued"));

    workers.remove().run();

    assertThat(events).containsExactly("continuation", "queued");
  }

  @Test
  void refusesATaskThatNoWorkerWouldRun() {
    isAtThreadLimit = true;
    assertThatThrownBy(() -> executor.execute(() -> events.add("refused")))
        .isInstanceOf(OutOfMemoryError.class);
    isAtThreadLimit = false;
    executor.execute(() -> events.add("accepted"));

    workers.remove().run();

    assertThat(events).containsExactly("accepted");
  }

  @Test
  void replacesAWorkerWhoseTaskThrows() {
    executor.execute(
        () -> {
          throw new IllegalStateException("task failure");
        });
    executor.execute(() -> events.add("queued"));

    assertThatThrownBy(workers.remove()::run).hasMessage("task failure");
    workers.remove().run();

    assertThat(events).containsExactly("queued");
  }
}
