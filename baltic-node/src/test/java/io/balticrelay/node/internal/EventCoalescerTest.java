package io.balticrelay.node.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.protocol.identity.ChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class EventCoalescerTest {
  private static final int DELAY_MILLIS = 60_000;
  private static final ChannelId FIRST = ChannelId.fromName("first");
  private static final ChannelId SECOND = ChannelId.fromName("second");

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final AtomicLong clockNanos = new AtomicLong();
  private final List<ChannelId> events = new ArrayList<>();
  private final EventCoalescer coalescer =
      new EventCoalescer(
          new EventLoopScheduler(loop.eventLoop(), clockNanos::get, new NodeEnvironment()),
          DELAY_MILLIS,
          events::add);

  @Test
  void eachBurstYieldsOneEventForEachChannel() {
    for (int index = 0; index < 72; index++) {
      coalescer.addEvent(FIRST);
    }
    coalescer.addEvent(SECOND);
    runTimers();
    assertThat(events).containsExactlyInAnyOrder(FIRST, SECOND);

    events.clear();
    coalescer.addEvent(FIRST);
    runTimers();
    assertThat(events).containsExactly(FIRST);
  }

  private void runTimers() {
    clockNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(DELAY_MILLIS));
    loop.advanceTimeBy(DELAY_MILLIS + 1, TimeUnit.MILLISECONDS);
    loop.runScheduledPendingTasks();
    loop.runPendingTasks();
  }
}
