package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.workload.AccessLink;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkQueueTest {
  private static final int PACKET_BYTES = 1000;
  private static final double ONE_PACKET_PER_MILLISECOND = 1e6;

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final List<DatagramPacket> released = new ArrayList<>();
  private LinkQueue queue;

  @BeforeEach
  void createQueue() {
    clock.freezeTime();
    queue = new LinkQueue(clock.eventLoop(), released::add, () -> {});
  }

  private boolean offerPacket(double bytesPerSecond, double delayMillis) {
    DatagramPacket packet = new DatagramPacket(Unpooled.EMPTY_BUFFER, new InetSocketAddress(1));
    return queue.offerPacket(packet, PACKET_BYTES, bytesPerSecond, delayMillis);
  }

  private void advanceMillis(int millis) {
    clock.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    clock.runScheduledPendingTasks();
  }

  @Test
  void dropsWhatExceedsOneHundredMillisecondsAndReleasesTheRestAtTheRate() {
    int acceptedCount = 0;
    for (int index = 0; index < 500; index++) {
      acceptedCount += offerPacket(ONE_PACKET_PER_MILLISECOND, 25) ? 1 : 0;
    }

    assertThat(acceptedCount).isEqualTo(101);
    advanceMillis(25);
    assertThat(released).isEmpty();
    advanceMillis(50);
    assertThat(released).hasSizeBetween(48, 52); // Half a tick either way.
    advanceMillis(54);
    assertThat(released).hasSize(101);
  }

  @Test
  void releasesPacketWithShorterDelayFirst() {
    offerPacket(AccessLink.NO_CAP, 300);
    offerPacket(AccessLink.NO_CAP, 20);

    advanceMillis(21);
    assertThat(released).hasSize(1);
    advanceMillis(280);
    assertThat(released).hasSize(2);
  }

  @Test
  void passesPacketsOfIdealLinkAtOnce() {
    offerPacket(AccessLink.NO_CAP, 0);

    assertThat(released).hasSize(1);
  }
}
