package io.balticrelay.cli.http;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the batches of all streams in turn, one for each iteration of the event loop. Netty runs
 * ordinary tasks for up to a second before it polls its sockets again, and busy streams always have
 * one, so new connections and requests would wait a second for each step.
 */
final class BatchScheduler implements Executor {
  private final EventLoop eventLoop;

  /** The first is scheduled or running. Confined to the event loop. */
  private final Deque<Runnable> batches = new ArrayDeque<>();

  BatchScheduler(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  @Override
  public void execute(Runnable batch) {
    eventLoop.execute(
        () -> {
          batches.add(batch);
          if (batches.size() == 1) {
            runFirstBatch();
          }
        });
  }

  /** The batch leaves the queue in a scheduled task, which runs only after the next poll. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
  private void runFirstBatch() {
    eventLoop.schedule(
        () -> {
          batches.removeFirst();
          if (!batches.isEmpty()) {
            runFirstBatch();
          }
        },
        0,
        TimeUnit.NANOSECONDS);
    batches.getFirst().run();
  }
}
