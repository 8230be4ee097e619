package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LossShaperTest {
  private static final int TICKS_PER_SECOND = 100;
  private static final int PACKETS_PER_TICK = 20;
  private static final int OFFERED_PACKETS_PER_SECOND = TICKS_PER_SECOND * PACKETS_PER_TICK;

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final List<ByteBuf> packets = new ArrayList<>();
  private long sentCount;
  private long deliveredCount;
  private long lostCount;
  private int remainingTickCapacity;
  private final LossShaper shaper =
      new LossShaper(clock.eventLoop(), () -> lostCount, this::passThroughPolicer);

  @BeforeEach
  void freezeClock() {
    clock.freezeTime();
  }

  private void passThroughPolicer(ByteBuf packet) {
    sentCount++;
    if (remainingTickCapacity > 0) {
      remainingTickCapacity--;
      deliveredCount++;
    } else {
      lostCount++;
    }
    packet.release();
  }

  /** Offers packets to a path that delivers {@code tickCapacity}, and returns the number sent. */
  private long offerPackets(double seconds, int tickCapacity) {
    long startCount = sentCount;
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      remainingTickCapacity = tickCapacity;
      clock.advanceTimeBy(1000 / TICKS_PER_SECOND, TimeUnit.MILLISECONDS);
      clock.runScheduledPendingTasks();
      for (int index = 0; index < PACKETS_PER_TICK; index++) {
        ByteBuf packet = Unpooled.wrappedBuffer(new byte[1350]);
        packets.add(packet);
        long previousSentCount = sentCount;
        shaper.sendPacket(packet);
        if (packet.refCnt() == 0 && sentCount == previousSentCount) {
          lostCount++; // QUIC counts the queue's drops too.
        }
      }
    }
    return sentCount - startCount;
  }

  @Test
  void moderateLossIsNotLimited() {
    assertThat(offerPackets(5, PACKETS_PER_TICK * 6 / 10))
        .isEqualTo(5L * OFFERED_PACKETS_PER_SECOND);
  }

  @Test
  void oneIntervalOfTotalLossIsNotLimited() {
    offerPackets(0.5, 0);

    assertThat(offerPackets(2, PACKETS_PER_TICK)).isEqualTo(2L * OFFERED_PACKETS_PER_SECOND);
  }

  @Test
  void sustainedHeavyLossLimitsTheRateToLittleAboveTheCapacity() {
    int capacityPerSecond = 2 * TICKS_PER_SECOND;
    offerPackets(3, 2);
    long startDeliveredCount = deliveredCount;

    assertThat(offerPackets(10, 2)).isLessThan(13L * capacityPerSecond);
    assertThat(deliveredCount - startDeliveredCount).isGreaterThan(9L * capacityPerSecond);
  }

  @Test
  void limitEndsAfterTheLossHasEnded() {
    offerPackets(3, 2);
    offerPackets(10, Integer.MAX_VALUE);

    assertThat(offerPackets(1, PACKETS_PER_TICK)).isEqualTo(OFFERED_PACKETS_PER_SECOND);
  }

  @Test
  void removingTheLimitSendsTheQueuedPackets() {
    offerPackets(3, 2);
    long previousSentCount = sentCount;

    shaper.removeLimit();

    assertThat(sentCount).isGreaterThan(previousSentCount);
    assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
  }
}
