package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AckDelayTest {
  private static final int FULL_PACKET_BYTES = 1350;
  private static final int ROUND_TRIP_MILLIS = 64;

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private int timeoutCount;
  private final AckDelay ackDelay = new AckDelay(clock.eventLoop(), () -> timeoutCount++);

  @BeforeEach
  void freezeTime() {
    clock.freezeTime();
  }

  private void recordFullPackets(int packetCount) {
    for (int index = 0; index < packetCount; index++) {
      ackDelay.recordPacket(FULL_PACKET_BYTES, ROUND_TRIP_MILLIS);
    }
  }

  private void advanceMillis(int millis) {
    clock.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    clock.runScheduledPendingTasks();
  }

  @Test
  void waitsForAnEighthOfTheRoundTripAfterFullPackets() {
    recordFullPackets(3);

    assertThat(ackDelay.tryWait()).isTrue();
    advanceMillis(7);
    assertThat(timeoutCount).isZero();
    advanceMillis(1);
    assertThat(timeoutCount).isOne();
    assertThat(ackDelay.tryWait()).isFalse();
  }

  @Test
  void smallPacketEndsTheWait() {
    recordFullPackets(3);
    ackDelay.recordPacket(60, ROUND_TRIP_MILLIS);

    assertThat(ackDelay.tryWait()).isFalse();
  }

  @Test
  void sustainedDownloadWaitsTwiceAsLongDespiteFramesToSend() {
    recordFullPackets(2_000);
    ackDelay.endWait();

    assertThat(ackDelay.tryWait()).isTrue();
    advanceMillis(15);
    assertThat(timeoutCount).isZero();
    advanceMillis(1);
    assertThat(ackDelay.tryWait()).isFalse();
  }

  @Test
  void pauseEndsTheSustainedDownload() {
    recordFullPackets(2_000);
    advanceMillis(51);
    recordFullPackets(1);
    ackDelay.endWait();

    assertThat(ackDelay.tryWait()).isFalse();
  }
}
