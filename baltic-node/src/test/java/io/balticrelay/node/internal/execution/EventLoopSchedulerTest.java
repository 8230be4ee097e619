package io.balticrelay.node.internal.execution;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.runtime.NodeThreads;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EventLoopSchedulerTest {
  @Test
  void timerWaitsWhileTheMonotonicClockIsStopped() throws Exception {
    try (NodeThreads threads = new NodeThreads(1, 1)) {
      EventLoop eventLoop = threads.selectEventLoop();
      AtomicLong clockNanos = new AtomicLong();
      EventLoopScheduler scheduler =
          new EventLoopScheduler(eventLoop, clockNanos::get, new NodeEnvironment());
      CompletableFuture<Long> fireTime = new CompletableFuture<>();
      eventLoop
          .submit(() -> scheduler.schedule(5, () -> fireTime.complete(scheduler.getTimeMillis())))
          .get();

      eventLoop.schedule(() -> clockNanos.set(5_000_000), 50, TimeUnit.MILLISECONDS).get();

      assertThat(awaitResult(fireTime)).isEqualTo(5);
    }
  }
}
