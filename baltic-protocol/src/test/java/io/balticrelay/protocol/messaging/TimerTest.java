package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.context.Timer;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TimerTest {
  /** A real clock can advance between the caller's computation of the delay and the call. */
  @Test
  void delayBeyondTheLargestTimeSuppressesNoDeadline() {
    VirtualScheduler scheduler = new VirtualScheduler();
    AtomicInteger runCount = new AtomicInteger();
    Timer timer = new Timer(scheduler, runCount::incrementAndGet);
    timer.scheduleWithin(10);
    long delayMillis = Long.MAX_VALUE - scheduler.getTimeMillis();
    scheduler.advanceTime(1);

    timer.scheduleWithin(delayMillis);
    scheduler.advanceTime(8);
    assertThat(runCount).hasValue(0);
    scheduler.advanceTime(1);
    assertThat(runCount).hasValue(1);
  }
}
