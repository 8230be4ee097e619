package io.balticrelay.node.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.execution.LimitedExecutor;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadThrottleTest implements Scheduler {
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private boolean isCatchingUp = true;
  private boolean isCpuLimited = true;
  private int readCount;
  private boolean isReadPending;
  private final ReadThrottle throttle =
      new ReadThrottle(
          new ReadThrottle.Environment(
              new LimitedExecutor(Runnable::run, 1),
              Runnable::run,
              this,
              () -> isCatchingUp,
              () -> isCpuLimited));

  @Test
  void limitsReplayToOneReadInEachIntervalUntilCatchUpEnds() {
    assertThat(countImmediateReads(false)).isEqualTo(1);
    timers.remove().run();
    assertThat(readCount).isEqualTo(2);
    assertThat(countImmediateReads(false)).isZero();

    isCatchingUp = false;
    timers.remove().run();

    assertThat(countImmediateReads(false)).isEqualTo(10);
    assertThat(timers).isEmpty();
  }

  @Test
  void delaysNoBacklogOfNewMessages() {
    assertThat(countImmediateReads(true)).isEqualTo(10);
  }

  @Test
  void delaysNothingWithEnoughCpuTime() {
    isCpuLimited = false;

    assertThat(countImmediateReads(false)).isEqualTo(10);
  }

  @Test
  void stopsDelayingDeviceThatDoesNotCatchUp() {
    countImmediateReads(false);
    for (int count = 0; count < ReadThrottle.MAX_INTERVAL_COUNT; count++) {
      assertThat(countImmediateReads(false)).isZero();
      timers.remove().run();
    }

    assertThat(countImmediateReads(false)).isEqualTo(10);
  }

  /** Submits up to ten reads, each after the previous one, and returns how many have run. */
  private int countImmediateReads(boolean hasNewBacklog) {
    int initialCount = readCount;
    while (!isReadPending && readCount < initialCount + 10) {
      isReadPending = true;
      throttle.submitRead(
          () -> {
            readCount++;
            isReadPending = false;
            throttle.onRead(hasNewBacklog);
            return null;
          });
    }
    return readCount - initialCount;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }

  @Override
  public long getWallTimeMillis() {
    return 0;
  }

  @Override
  public Cancellable schedule(long delayMillis, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }
}
